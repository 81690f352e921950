"""Each invalid submission gets a stable code and a cause, earns zero and harms nobody else."""

import asyncio

import pytest
from msgspec.structs import replace

from hearthline.protocol.crypto import sign_message
from hearthline.worker.connection import connect_pool
from tests.support.live_pool import derive_key, start_live_pool
from tests.support.scripted_round import ScriptedRound

# Worker name -> (error code, part of the message).
EXPECTED_REFUSALS = {
    "late-commit": ("commit_late", "commit deadline"),
    "unsigned-commit": ("malformed", "signature"),
    "forged-commit": ("bad_signature", "sign"),
    "other-pool-commit": ("bad_signature", "sign"),
    "oversized-commit": ("too_large", "bytes"),
    "future-commit": ("wrong_round", "has not opened"),
    "no-reservation": ("no_reservation", "slot"),
    "no-commit": ("no_commitment", "no commitment"),
    "early-reveal": ("reveal_early", "still accepts commits"),
    "late-reveal": ("reveal_late", "round 1"),
    "forged-reveal": ("bad_signature", "sign"),
    "wrong-salt-reveal": ("reveal_mismatch", "do not match the commitment"),
    "wrong-bytes-reveal": ("reveal_mismatch", "was committed"),
    "malformed-reveal": ("malformed", "safetensors header"),
    "truncated-reveal": ("malformed", "bytes, expected"),
    "oversized-reveal": ("too_large", "bytes, expected"),
}
REVEALING_NAMES = [name for name in EXPECTED_REFUSALS if name.endswith("reveal")]
HONEST_NAMES = ["honest", "second-commit"]


def sign_changed(round_, name, message, **changes):
    return sign_message(derive_key(name), round_.pool.pool_id, replace(message.body, **changes))


async def send_commits(round_):
    commits = {name: messages.commit for name, messages in round_.messages.items()}
    await asyncio.gather(*map(round_.send_commit, REVEALING_NAMES + HONEST_NAMES))
    unsigned, other_pool = commits["unsigned-commit"], "other-pool-commit"
    invalid_commits = {
        "unsigned-commit": {"body": unsigned.body, "key": unsigned.key},
        "forged-commit": replace(commits["forged-commit"], signature=commits["honest"].signature),
        other_pool: sign_message(derive_key(other_pool), "0" * 64, commits[other_pool].body),
        "oversized-commit": replace(commits["oversized-commit"], signature="0" * 100_000),
        "future-commit": sign_changed(round_, "future-commit", unsigned, round_number=2),
        "no-reservation": round_.sign_file("no-reservation", round_.files["honest"]).commit,
        "second-commit": round_.sign_file("second-commit", b"another update").commit,
    }
    await asyncio.gather(*map(round_.send_commit, invalid_commits, invalid_commits.values()))


async def send_reveals(round_):
    reveals = {name: round_.messages[name].reveal for name in [*REVEALING_NAMES, *HONEST_NAMES]}
    del reveals["early-reveal"], reveals["late-reveal"]
    wrong_salt = "wrong-salt-reveal"
    reveals |= {
        "no-commit": round_.messages["no-commit"].reveal,
        "forged-reveal": replace(reveals["forged-reveal"], signature="0" * 128),
        wrong_salt: sign_changed(round_, wrong_salt, reveals[wrong_salt], salt="0" * 64),
    }
    round_.files["wrong-bytes-reveal"] = round_.files["honest"]
    await asyncio.gather(*map(round_.send_reveal, reveals, reveals.values()))


async def run_round(live_pool):
    async with connect_pool(live_pool.urls) as connection:
        round_ = await ScriptedRound(live_pool, connection).prepare_training()
        for name in [*EXPECTED_REFUSALS, *HONEST_NAMES]:
            round_.add_worker(name)
        round_.files["malformed-reveal"] = round_.files["malformed-reveal"][::-1]
        round_.files["truncated-reveal"] = round_.files["truncated-reveal"][:-1]
        round_.files["oversized-reveal"] *= 100
        del round_.files["no-reservation"]
        await round_.open_round()
        await send_commits(round_)
        await round_.send_reveal("early-reveal")
        await connection.home.wait_for_commit_close(round_.number)
        await round_.send_commit("late-commit")
        await send_reveals(round_)
        await round_.wait_for_record()
        await round_.send_reveal("late-reveal")
        return round_


@pytest.fixture(scope="module")
def round_(tmp_path_factory):
    with start_live_pool(tmp_path_factory.mktemp("pool")) as live_pool:
        round_ = asyncio.run(run_round(live_pool))
        assert live_pool.get_exit_codes() == {}
    return round_


@pytest.mark.parametrize("name", EXPECTED_REFUSALS)
def test_invalid_submission_is_refused_and_earns_zero(round_, name):
    expected_code, expected_text = EXPECTED_REFUSALS[name]
    assert round_.refusals[name].code == expected_code
    assert expected_text in round_.refusals[name].message
    result = round_.get_result(name)
    if name in REVEALING_NAMES:
        assert (result.reward, result.weight, result.zero_reason) == (0, 0, "not_revealed")
    else:
        assert result is None


def test_second_commitment_is_refused_and_the_first_stands(round_):
    assert round_.refusals["second-commit"].code == "commit_conflict"
    assert round_.get_result("second-commit").reward > 0


def test_honest_workers_get_all_that_the_round_pays(round_):
    rewards = [round_.get_result(name).reward for name in HONEST_NAMES]
    assert round_.refusals["honest"] is None
    assert min(rewards) > 0
    assert sum(rewards) == round_.record.header.worker_reward
    assert round_.record.header.jury_count == 0
