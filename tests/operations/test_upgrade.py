"""The parameters that the upgrade of a version 2 pool changes."""

from hearthline.operations.upgrade import list_version_3_assignments
from hearthline.pool.config_editing import override_parameters
from hearthline.protocol.parameters import Parameters

# What `init` of release 0.2.0 writes on a machine that needs 1 s per evaluation of 64 sequences.
VERSION_2_DEFAULTS = [
    "evaluation_budget=25",
    "audit_tolerance=0.003",
    "evaluation_time_ms=3000",
    "shard_sequence_count=3136",
]


def test_default_pool_gets_the_defaults_of_a_new_pool():
    previous = override_parameters(Parameters(), VERSION_2_DEFAULTS)
    assert list_version_3_assignments(previous, 64) == [
        "scoring.evaluation_budget=32",
        "audit_tolerance=0.002",
        "replays_per_validator=2",
    ]


def test_chosen_audit_parameters_stay():
    chosen = ["evaluation_budget=50", "audit_tolerance=0.01", "replays_per_validator=5"]
    previous = override_parameters(Parameters(), VERSION_2_DEFAULTS + chosen)
    assert list_version_3_assignments(previous, 64) == ["scoring.evaluation_budget=64"]
