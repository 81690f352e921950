import re

from hearthline.cli.demo import ATTACKERS, UNFINISHED_REPLAY_NOTE
from tests.support.live_pool import run_command


def test_demo_lowers_the_loss_and_pays_no_attacker(tmp_path):
    result = run_command("demo", "--model", "tiny", "--rounds", 2, TMPDIR=str(tmp_path))
    assert "round 2: final" in result.stderr
    rounds, workers, validators = result.stdout.split("Reward by kind")
    first_loss, second_loss = map(float, re.findall(r"^ +\d +([\d.]+)", rounds, re.MULTILINE))
    assert second_loss < first_loss
    rows = re.findall(r"^ +([a-z-]+) +\d+ +(\d+) +([\d,]+) +([\d,]+)", workers, re.M)
    rewards = {kind: reward for kind, _, reward, _ in rows}
    merged_and_vested = {kind: (count, amount) for kind, count, _, amount in rows}
    assert [merged_and_vested[kind] for kind in ATTACKERS] == [("0", "0")] * len(ATTACKERS)
    # Only a replay rejects a backdoor, and no round waits for a replay.
    pending_kinds = ["backdoor"] if UNFINISHED_REPLAY_NOTE in result.stdout else []
    assert [kind for kind in ATTACKERS if rewards[kind] != "0"] == pending_kinds
    assert rewards["honest"] != "0"
    assert re.search(r"^ +colluding +\d+ +\d+ +0 ", validators, re.M)
    assert not list(tmp_path.glob("hearthline*"))
