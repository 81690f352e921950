"""When a storage node warms its connections to its peers."""

from types import SimpleNamespace

import pytest

from devtools.simulation.world import SPEC
from hearthline.protocol.records import Phase
from hearthline.storage import warmup


async def test_first_warmup_precedes_the_first_reveal_window(monkeypatch):
    phases, warmed_phases = 2 * [Phase.FINAL, Phase.COMMIT, Phase.REVEAL], []

    async def wait_for_status(predicate):
        while not predicate(SimpleNamespace(phase=phases[0])):
            phases.pop(0)

    async def record_warmup(peers, warmups):
        warmed_phases.append(phases[0])

    context = SimpleNamespace(
        spec=SPEC, is_member=True, peers=None, wait_for_status=wait_for_status
    )
    monkeypatch.setattr(warmup, "run_warmups", record_warmup)
    monkeypatch.setattr(warmup.ConnectionWarmer, "_list_warmups", lambda _: [])
    with pytest.raises(IndexError):  # after the last phase
        await warmup.ConnectionWarmer(context, None, None, None).warm_peers()
    assert warmed_phases == [Phase.COMMIT, Phase.REVEAL, Phase.REVEAL]
