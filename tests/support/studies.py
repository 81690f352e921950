"""A simulated pool of the tiny preset."""

from functools import cache

from hearthline.bench.study.pool import create_study
from hearthline.bench.study.rounds import run_rounds
from hearthline.bench.study.settings import StudySettings, build_honest_cohorts
from hearthline.model.network import set_thread_count
from hearthline.model.presets import PRESETS, get_preset_directory
from hearthline.model.standard_library import list_pool_files

HONEST_COHORTS = build_honest_cohorts(9)


@cache
def run_honest_study():
    """Return the pool, and the states at the start of rounds 1 to 4 with honest workers only."""
    set_thread_count(1)
    pool, state = create_study(get_preset_directory("tiny"), PRESETS["tiny"], list_pool_files(), 7)
    rounds = run_rounds(pool, state, StudySettings(), HONEST_COHORTS, 3)
    return pool, [state, *(next_state for next_state, _ in rounds)]
