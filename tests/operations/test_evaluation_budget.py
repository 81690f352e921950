"""The `evaluation_budget` that `init` and `pool upgrade` choose."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from devtools.simulation.world import SPEC
from hearthline.operations.pay_defaults import fit_evaluation_budget
from hearthline.operations.risk import fit_committee_size
from hearthline.operations.upgrade import list_version_4_assignments
from hearthline.pool.config_editing import override_parameters
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import Stake
from hearthline.protocol.rounds.established import MAX_HELD_PERCENT
from hearthline.protocol.scoring.rules import compute_capacity


@pytest.mark.parametrize("batch_sequence_count", [16, 64])
def test_400_validators_admit_20000_workers_while_a_tenth_is_absent(batch_sequence_count):
    spec = replace(SPEC, batch_sequence_count=batch_sequence_count)
    parameters = fit_evaluation_budget(spec, fit_committee_size(Parameters(), 400), 400)
    assert compute_capacity(spec, parameters, 360) >= 20_000


@pytest.mark.parametrize(("worker_count", "change_count"), [(900, 0), (2000, 1)])
def test_upgrade_keeps_a_slot_for_every_worker(worker_count, change_count):
    headers = [SimpleNamespace(accepted_count=count) for count in (worker_count, 0)]
    stakes = [Stake(Parameters().minimum_stake, 1)] * 14
    assignments = list_version_4_assignments(SPEC, Parameters(), headers, stakes)
    capacity = compute_capacity(SPEC, override_parameters(Parameters(), assignments), 14)
    assert len(assignments) == change_count and capacity * MAX_HELD_PERCENT // 100 >= worker_count


@pytest.mark.parametrize("confirmed_count", [0, 3])
def test_upgrade_after_a_restore_counts_unconfirmed_stakes(confirmed_count):
    headers, stake = [SimpleNamespace(accepted_count=2000)], Stake(Parameters().minimum_stake, 1)
    stakes = [stake] * confirmed_count + [Stake(0, 1, 9, False, stake)] * (14 - confirmed_count)
    expected = list_version_4_assignments(SPEC, Parameters(), headers, [stake] * 14)
    assert list_version_4_assignments(SPEC, Parameters(), headers, stakes) == expected
