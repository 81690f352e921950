"""Open bugs of `watch`, `export --push`, `restore` and `worker --check`."""

import json
import subprocess
from contextlib import suppress
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
import torch
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from transformers import AutoTokenizer

from hearthline.cli.output import ExitCode
from hearthline.client.sessions import create_session
from hearthline.model.answers import AnswerGenerator, Example
from hearthline.model.corpus.options import CorpusOptions
from hearthline.model.presets import get_preset_directory
from hearthline.operations.archive_search import ArchiveSearch
from hearthline.operations.evaluation import ModelEvaluator
from hearthline.operations.hub_push import prepare_repository, push_export
from hearthline.operations.watch import ModelFollower, PublishedModel
from hearthline.pool.object_store import ObjectStoreConfig
from hearthline.protocol.errors import HearthlineError
from tests.operations.test_watch import ScriptedPool
from tests.support.corpus import write_json_lines
from tests.support.live_pool import HEARTHLINE
from tests.support.mock_hub import serve_hub
from tests.support.object_store import CREDENTIALS

# A restore has lost the first job, and the next one has got its number.
LOST_JOB, NEW_JOB = (
    SimpleNamespace(number=2, digest=digest, initial_model=f"initial-{digest}") for digest in "ab"
)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="watch-ignores-special-token-labels")
def test_different_special_tokens_do_not_match(tmp_path, monkeypatch):
    base_directory, labels = get_preset_directory("tiny"), ["[Accept]", "[Reject]"]
    tokenizer = AutoTokenizer.from_pretrained(base_directory)
    tokenizer.add_tokens(labels, special_tokens=True)
    tokenizer.save_pretrained(tmp_path)
    label_ids, prompt_ids = tokenizer.convert_tokens_to_ids(labels), list(b"label:")
    peft_class = Mock()
    model = peft_class.from_pretrained().to().eval()
    model.generate.return_value = torch.tensor([[*prompt_ids, label_ids[0]]] * 2)
    monkeypatch.setattr("hearthline.model.answers.PeftModel", peft_class)
    generator = AnswerGenerator(tmp_path, base_directory, "cpu")
    answers = generator.generate_answers([Example(prompt_ids, [item]) for item in label_ids])
    assert [answer.is_match for answer in answers] == [True, False]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="watch-keeps-lost-job")
async def test_follower_fetches_the_job_that_has_a_lost_jobs_number():
    pool = ScriptedPool([(3, 2, "lost-model"), (9, 2, "new-model")], 1)
    pool.fetch_round_job = AsyncMock(side_effect={3: LOST_JOB, 9: NEW_JOB}.get)
    async for model in ModelFollower(pool, True, pytest.fail).iterate_models(3, False):
        if model.round_number == 9:
            break
    assert model.job == NEW_JOB


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="watch-keeps-lost-job")
async def test_evaluator_loads_the_job_that_has_a_lost_jobs_number(tmp_path, monkeypatch):
    path = write_json_lines(tmp_path / "test.jsonl", [{"text": "unused"}])
    evaluator = ModelEvaluator(path, CorpusOptions(), tmp_path / "cache", "cpu", print)
    monkeypatch.setattr(evaluator, "_load_job", load_job := AsyncMock(return_value=Mock()))
    for job in (LOST_JOB, NEW_JOB):
        await evaluator.evaluate_model(AsyncMock(), PublishedModel(job, None))
    assert [call.args[1] for call in load_job.await_args_list] == [LOST_JOB, NEW_JOB]


def push_adapter(directory):
    (directory / "adapter_config.json").write_text("{}")
    push_export(directory, prepare_repository("owner/model"), "Job 1, round 1")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="push-deletes-foreign-files")
def test_second_push_keeps_the_owners_files(tmp_path, monkeypatch):
    with serve_hub(monkeypatch) as hub:
        push_adapter(tmp_path)
        hub.files["eval_results.json"] = b"{}"
        push_adapter(tmp_path)
    assert "eval_results.json" in hub.files


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="push-to-public-repository")
def test_first_push_to_a_public_repository_is_refused_or_noted(
    tmp_path, monkeypatch, capsys, caplog
):
    with serve_hub(monkeypatch) as hub:
        answer_request = hub.answer_request

        def answer_as_public_repository(path, body):
            if path == "/api/repos/create":
                return 409, {"error": "the repository exists", "url": f"{hub.url}/owner/model"}
            status, value = answer_request(path, body)
            return status, value | {"private": False}

        hub.answer_request = answer_as_public_repository
        with suppress(HearthlineError):
            push_adapter(tmp_path)
    notes = "".join([*capsys.readouterr(), *caplog.messages])
    assert not hub.files or "is public" in notes


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="restore-lists-bucket-root")
async def test_denied_listing_of_the_bucket_asks_for_the_pool_id(monkeypatch):
    async def deny_request(request):
        return web.Response(status=403, text="<Error><Code>AccessDenied</Code></Error>")

    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    async with RawTestServer(deny_request) as server, create_session() as session:
        config = ObjectStoreConfig("bucket", f"http://127.0.0.1:{server.port}")
        with pytest.raises(HearthlineError) as raised:
            await ArchiveSearch(bytes(32), session).add_bucket(config, None)
    assert "pool id" in str(raised.value).lower().replace("_", " ")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="worker-check-ignores-processes")
def test_worker_check_counts_the_memory_of_all_processes(nodes, tmp_path):
    options = ["--check", "--json", "--processes=1024", f"--cache-directory={tmp_path / 'cache'}"]
    command = [*HEARTHLINE, "worker", nodes.urls[0], *options]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode in (0, ExitCode.CHECK_FAILED), result.stderr
    problems = json.loads(result.stdout)["problems"]
    assert any("memory" in problem for problem in problems), problems
