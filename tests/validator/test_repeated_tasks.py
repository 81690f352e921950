"""Tasks that a restarted attempt repeats under new IDs."""

from unittest.mock import AsyncMock, Mock

import numpy as np

from devtools.simulation import world
from hearthline.protocol.committees.tasks import EvaluationTask, GradientTask
from hearthline.validator.round import ValidatorRound
from tests.support.simulation import open_machine


async def test_repeated_tasks_cost_no_evaluations(tmp_path):
    context = Mock(directory=tmp_path, threads=Mock(executors=[]), model_losses={})
    context.job.model = world.SPEC
    gradients = [np.full(4, value, np.int16) for value in (1, 2)]
    context.threads.run_job = AsyncMock(side_effect=gradients)
    round_ = ValidatorRound(context, Mock(), open_machine().get_opening())
    round_._call_once = AsyncMock(return_value=(Mock(), None))
    round_.fetch_challenge, round_._compute_loss = AsyncMock(), AsyncMock(return_value=7)
    for first_id in (0, 10, 20):
        for index, gradient in enumerate(gradients):
            task = GradientTask(first_id + index, index, (0, index))
            assert (await round_.compute_upload(task) == gradient).all()
        assert await round_.compute_rows(EvaluationTask(first_id + 2)) == [(7,)]
    assert (context.threads.run_job.await_count, round_._compute_loss.await_count) == (2, 1)


async def test_evaluation_task_reuses_the_loss_that_was_measured_after_finality(tmp_path):
    opening = open_machine().get_opening()
    context = Mock(directory=tmp_path, model_losses={opening.model.digest: 7})
    context.job.model, context.threads.executors = world.SPEC, []
    assert await ValidatorRound(context, Mock(), opening).compute_rows(EvaluationTask(0)) == [(7,)]
    context.threads.run_job.assert_not_called()
