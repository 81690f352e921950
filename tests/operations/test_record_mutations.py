"""Every field and list of simulated records is mutated by an operator with one validator's key.

A mutation that changes someone's pay must be refused, unless docs/limits.md lists it as trusted.
"""

import copy
import re
from collections import Counter

import msgspec
import pytest
from msgspec.structs import replace

from devtools.simulation import world
from hearthline.operations.record_checks import LedgerHistory, StoredRecord, find_stored_problems
from hearthline.protocol.committees.messages import Report, SumClaim
from hearthline.protocol.crypto import Signed
from tests.operations.test_forged_certification import create_sampling_pool, run_round
from tests.operations.test_forged_records import WORKS, adapt_record
from tests.protocol.test_evidence import change_value
from tests.protocol.test_pay import create_study
from tests.support.committees import run_hostile_round
from tests.support.simulation import create_pool

# An honest round gives the same records if an answer is lost, or if a replacement answers too.
TRUSTED_MUTATIONS = re.compile(
    r"(omit|copy) body\.evidence\.(gradients|[a-z.]+\.reports)"
    r"|omit body\.evidence\.(confirmations|disputes)"
)


def run_audited_history():
    study = create_study(13, total_budget=10**12, replays_per_validator=6)
    for _ in range(4):
        study.run_round(WORKS)
    return study.pool, study.records


def run_sampled_history():
    pool = create_sampling_pool()
    return pool, [run_round(pool, colluders=pool.validator_keys[:count]) for count in (0, 2, 0)]


def run_hostile_history():
    pool = create_pool(14)
    return pool, [run_hostile_round(pool, name, 8) for name in ("lie_once", "lie_once")]


def iterate_values(value, path):
    """Yield the path and value of each field, and of the first and the last item of each list."""
    yield path, value
    if isinstance(value, msgspec.Struct):
        for name in value.__struct_fields__:
            yield from iterate_values(getattr(value, name), f"{path}.{name}")
    elif type(value) in (list, tuple) and value:
        for index in sorted({0, len(value) - 1}):
            yield from iterate_values(value[index], f"{path}.{index}")


def remove_indexes(path):
    return re.sub(r"\.\d+", "", path)


def sign_answers(value, pool_id, key):
    """Return `value` with each list of answers replaced by `key`'s answer to a new task."""
    if isinstance(value, Signed) and isinstance(value.body, Report | SumClaim):
        return world.sign_body(
            pool_id, key, replace(value.body, task_id=value.body.task_id + 10**6)
        )
    if isinstance(value, msgspec.Struct):
        fields = msgspec.structs.asdict(value).items()
        return replace(value, **{name: sign_answers(item, pool_id, key) for name, item in fields})
    if type(value) in (list, tuple):
        items = value[:1] if value and isinstance(value[0], Signed) else value
        return type(value)(sign_answers(item, pool_id, key) for item in items)
    return value


def iterate_replacements(value, earlier_value, pool_id, keys):
    """Yield the name and result of each mutation of `value`."""
    if isinstance(value, bool):
        yield "negate", not value
    elif type(value) is int:
        yield from (("increase", 2 * value + 1), ("clear", 0))
    elif type(value) in (list, tuple):
        build = type(value)
        if earlier_value:
            yield "reuse", build([*value, earlier_value[0]])
        if value:
            yield from (("omit", value[1:]), ("repeat", build([*value, value[0]])))
            signers = {item.key for item in value if isinstance(item, Signed)}
            other_keys = [key for key in keys if key not in signers]
            for key in other_keys[:1] + other_keys[-1:]:
                copied = sign_answers(value[0], pool_id, key)
                yield "copy" if signers else "invent", build([*value, copied])


def iterate_mutations(pool, records):
    """Yield the name and the path-and-value changes of each mutation of the last record."""
    earlier_body, body = (record.body for record in records[-2:])
    earlier_values = dict(iterate_values(earlier_body, "body"))
    for path, value in iterate_values(body, "body"):
        arguments = (earlier_values.get(path), pool.machine.pool_id, body.opening.validators)
        for name, replacement in iterate_replacements(value, *arguments):
            if replacement != value:
                yield f"{name} {remove_indexes(path)}", [(path, replacement)]
    # An audit consists of its result, its replays and its transfer.
    for audit in earlier_body.audits:
        key, shard = audit.target.shard.worker, audit.target.shard
        replays = tuple(item for item in earlier_body.evidence.audits if item.shard == shard)
        transfers = [item for item in earlier_body.transfers if item.key == key]
        changes = [
            ("body.audits", [*body.audits, audit]),
            ("body.evidence.audits", body.evidence.audits + replays),
        ]
        yield "reuse an audit without its transfer", changes
        yield "reuse an audit", [*changes, ("body.transfers", body.transfers + transfers)]


def sum_pay(body):
    """Return each key's amounts, by kind."""
    amounts = Counter()
    for item in body.updates:
        amounts.update({(item.commit.key, "reward"): item.reward})
        amounts.update({(item.commit.key, "deferred"): item.deferred_reward})
    for item in body.validators:
        amounts.update({(item.key, "reward"): item.reward, (item.key, "slashed"): item.slashed})
    for item in body.transfers:
        names = ("vested", "forfeited", "refunded", "released", "dropped")
        amounts.update({(item.key, name): getattr(item, name) for name in names})
    return +amounts


@pytest.mark.parametrize(
    "run_history", [run_audited_history, run_sampled_history, run_hostile_history]
)
def test_mutation_that_changes_pay_is_refused(run_history):
    pool, records = run_history()
    history, accepted_names, tested_count = LedgerHistory(), set(), 0
    for record in records[:-1]:
        previous = StoredRecord(msgspec.json.encode(record))
        assert history.add_round(previous) == []

    def is_accepted(record):
        stored = StoredRecord(msgspec.json.encode(record))
        problems = find_stored_problems(pool.genesis_json, stored, previous)
        return not (next(problems, None) or copy.deepcopy(history).add_round(stored))

    assert is_accepted(adapt_record(pool, records[-1]))
    for name, changes in iterate_mutations(pool, records):
        try:
            record = records[-1]
            for path, value in changes:
                record = change_value(record, path, lambda _, value=value: value)
            msgspec.json.decode(msgspec.json.encode(record), type=type(record))
            adapted = adapt_record(pool, record)
        except (ValueError, ArithmeticError):  # the record does not decode, or defines no pay
            continue
        for forged in (adapted, adapt_record(pool, record, adapts_pay=False)):
            if sum_pay(forged.body) != sum_pay(records[-1].body):
                tested_count += 1
                accepted_names.update([name] * is_accepted(forged))
    assert tested_count > 100
    assert sorted(name for name in accepted_names if not TRUSTED_MUTATIONS.fullmatch(name)) == []
