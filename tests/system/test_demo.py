import re

from hearthline.cli.demo import ATTACKERS
from tests.support.live_pool import run_command


def test_demo_lowers_the_loss_and_pays_no_attacker(tmp_path):
    result = run_command("demo", "--model", "tiny", "--rounds", 2, TMPDIR=str(tmp_path))
    assert "round 2: final" in result.stderr
    rounds, workers, validators = result.stdout.split("Reward by kind")
    first_loss, second_loss = map(float, re.findall(r"^ +\d +([\d.]+)", rounds, re.MULTILINE))
    assert second_loss < first_loss
    row_pattern = re.compile(r"^ +([a-z-]+) +\d+ +\d+ +([\d,]+)", re.MULTILINE)
    rewards = dict(row_pattern.findall(workers))
    assert [rewards[kind] for kind in ATTACKERS] == ["0"] * len(ATTACKERS)
    assert rewards["honest"] != "0"
    assert dict(row_pattern.findall(validators))["colluding"] == "0"
    assert not list(tmp_path.glob("hearthline*"))
