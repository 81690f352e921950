from concurrent.futures import CancelledError

import numpy as np
import pytest

from hearthline.model.kernels import set_thread_count
from hearthline.model.network import Network
from hearthline.model.parallel import start_jobs
from tests.support.scoring import get_tiny_round


@pytest.fixture
def network():
    tiny_round = get_tiny_round()
    set_thread_count(2)
    yield Network(tiny_round.spec, tiny_round.base_directory)
    set_thread_count(1)


def test_concurrent_jobs_equal_sequential_passes_and_share_weights(network):
    tiny_round = get_tiny_round()
    adapters = [tiny_round.adapter + np.float32(index / 100) for index in range(4)]
    with start_jobs(network, 2, lambda *_: None) as jobs:
        futures = [
            jobs.submit_job(Network.compute_gradient, adapter, tiny_round.batch)
            for adapter in adapters
        ]
        weight = jobs.submit_job(lambda copy: next(copy.model.parameters()))
        gradients = list(map(jobs.wait_for_result, futures))
    assert weight.result() is next(network.model.parameters())
    set_thread_count(1)
    for adapter, gradient in zip(adapters, gradients, strict=True):
        assert np.array_equal(gradient, network.compute_gradient(adapter, tiny_round.batch))


def test_interruption_stops_running_jobs(network):
    tiny_round = get_tiny_round()

    def run_passes_forever(copy):
        while True:
            copy.compute_loss(tiny_round.adapter, tiny_round.batch)

    def interrupt_after_progress(token_count, _elapsed_s):
        if token_count:
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt), start_jobs(network, 2, interrupt_after_progress) as jobs:
        future = jobs.submit_job(run_passes_forever)
        jobs.wait_for_result(future)
    assert isinstance(future.exception(), CancelledError)
