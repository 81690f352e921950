"""Times the end of a round for one client: a hosted key or a probe."""

from functools import partial

from hearthline.bench.events import RoundFetch, StageSeen
from hearthline.bench.history import Recorder
from hearthline.bench.watcher import PoolWatcher
from hearthline.client.home import HomeClient
from hearthline.client.models import ModelFollower
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.records import Phase, RoundOpening, WorkerStatement


async def fetch_final_round(
    watcher: PoolWatcher,
    machine_index: int,
    home: HomeClient,
    models: ModelFollower | None,
    opening: RoundOpening,
    key: PublicKey,
) -> tuple[WorkerStatement, RoundFetch]:
    """Fetch the statement of `key` and, with `models`, the model, as the standard worker does."""
    measure_time_ms = partial(watcher.measure_time_ms, opening.round_number)
    first_home, start_ms = home.list_nodes()[0].name, measure_time_ms()
    mean_ms = model_ms = None
    if models is not None:
        await models.wait_for_mean(opening)
        mean_ms = measure_time_ms()
    statement = await home.wait_for_statement(opening.round_number, key)
    header, result_ms, is_model_downloaded = statement.header, measure_time_ms(), False
    assert header is not None
    if models is not None:
        download_count = models.download_count
        await models.fetch_adapter(header.model, header.step)
        model_ms = measure_time_ms()
        is_model_downloaded = models.download_count > download_count
    unextended_ms = header.deadlines.reveal_deadline_ms - header.extension_ms
    watcher.record_deadline(opening.round_number, unextended_ms)
    deadline_ms = watcher.get_deadline_ms(opening)
    homes = (first_home, home.list_nodes()[0].name)
    times_ms = (
        start_ms - deadline_ms,
        None if mean_ms is None else mean_ms - deadline_ms,
        result_ms - deadline_ms,
        None if model_ms is None else model_ms - deadline_ms,
    )
    return statement, RoundFetch(
        opening.round_number, machine_index, *homes, *times_ms, is_model_downloaded
    )


async def record_stages(watcher: PoolWatcher, recorder: Recorder, opening: RoundOpening) -> None:
    """Record each stage of the round as it begins, so that a stopped run has a timeline."""
    number, seen_stages = opening.round_number, set[str]()

    def record_new_stages() -> bool:
        status, is_final = watcher.status, watcher.has_reached(number, Phase.FINAL)
        outputs = [name for name in ("gradient", "mean", "recipe") if getattr(status, name)]
        stages = {Phase.FINAL.value} if is_final else {status.phase.value, *outputs}
        for stage in stages - seen_stages:
            seen_stages.add(stage)
            elapsed_ms = watcher.measure_since_deadline_ms(opening)
            recorder.record_event(StageSeen(number, stage, elapsed_ms))
        return is_final

    await watcher.wait_until(record_new_stages)
