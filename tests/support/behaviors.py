"""A worker behavior that scenarios name by import path."""

from hearthline.bench.workers.behavior import HONEST, NOISE, load_behavior


def submit_mislabelled_updates(context):
    """Train honestly under an attacker's label, which the checker must flag once it is paid."""
    for submission in load_behavior(HONEST)(context):
        yield submission._replace(label=NOISE)
