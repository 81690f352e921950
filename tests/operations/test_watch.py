"""`watch`, on an in-process substitute for a pool."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
import torch
from peft import PeftModel, get_peft_model_state_dict
from safetensors.torch import save_file
from transformers import AutoModelForCausalLM, AutoTokenizer

from hearthline.model import answers
from hearthline.model.answers import Answer, AnswerGenerator, Example
from hearthline.model.corpus.options import CorpusOptions
from hearthline.model.presets import get_preset_directory
from hearthline.operations.evaluation import ModelEvaluator
from hearthline.operations.user_commands import run_user_command
from hearthline.operations.watch import ModelFollower, PublishedModel
from hearthline.pool.files import write_to_store
from hearthline.protocol.arithmetic.tensors import encode_model
from hearthline.protocol.errors import ErrorCode, HearthlineError, RefusedError
from tests.operations.test_export import ServedPool, load_model
from tests.support.corpus import write_json_lines

TEMPLATE = "{% for item in messages %}{{ item.role }}:{{ item.content }}\n{% endfor %}"


class ScriptedPool:
    """Publishes one of `rounds`, each (round number, job number, model), per long poll."""

    def __init__(self, rounds, final_count):
        self.headers = [
            SimpleNamespace(round_number=number, job_number=job_number, model=model)
            for number, job_number, model in rounds
        ]
        self.final_count, self.outage_count = final_count, 0
        self.coordinator = self.storage = self
        self.info = SimpleNamespace(first_job=SimpleNamespace(number=1, initial_model="initial-1"))

    async def follow_status(self, status, coordinator):
        pass

    async def get_status(self, after_version=None):
        if self.outage_count:
            self.outage_count -= 1
            raise RefusedError(ErrorCode.UNAVAILABLE, "no coordinator answers")
        self.final_count += after_version is not None
        assert self.final_count <= len(self.headers)
        return SimpleNamespace(version=self.final_count)

    async def get_headers(self, first):
        return [item for item in self.headers[: self.final_count] if item.round_number >= first][:2]

    async def find_latest_round(self):
        return self.headers[self.final_count - 1].round_number if self.final_count else 0

    async def fetch_round_job(self, round_number):
        (number,) = (item.job_number for item in self.headers if item.round_number == round_number)
        return SimpleNamespace(number=number, initial_model=f"initial-{number}")


# Rounds 1, 3 and 7 change no model, and a restore skipped 4 and 5.
ROUNDS = [
    (1, 1, "initial-1"),
    (2, 1, "a"),
    (3, 1, "a"),
    (6, 1, "b"),
    (7, 2, "initial-2"),
    (8, 2, "c"),
]
MODELS = [(1, 0, "initial-1"), (1, 2, "a"), (1, 6, "b"), (2, 0, "initial-2"), (2, 8, "c")]


def describe_model(model):
    return model.job.number, model.round_number, model.blob


@pytest.mark.parametrize(
    ("first_round", "is_latest_only", "expected"),
    [
        (None, False, MODELS[-1:]),
        (0, False, MODELS),
        (4, False, MODELS[2:]),
        (0, True, [MODELS[0], MODELS[-1]]),
    ],
)
async def test_each_model_is_listed_once(first_round, is_latest_only, expected):
    follower = ModelFollower(ScriptedPool(ROUNDS, len(ROUNDS)), False, pytest.fail)
    models = follower.iterate_models(first_round, is_latest_only)
    assert [describe_model(model) async for model in models] == expected


async def test_follower_waits_for_rounds_and_jobs_and_outlasts_an_outage(monkeypatch):
    monkeypatch.setattr("hearthline.operations.watch._RETRY_INTERVAL_S", 0)
    pool, notes = ScriptedPool(ROUNDS, 0), []
    models = ModelFollower(pool, True, notes.append).iterate_models(None, False)
    for expected in MODELS:
        pool.outage_count = 2 * (expected[1] == 6)
        assert describe_model(await anext(models)) == expected
    await models.aclose()
    assert len(notes) == 2
    pool.outage_count = 1
    with pytest.raises(RefusedError):
        await anext(ModelFollower(pool, False, notes.append).iterate_models(None, False))


@pytest.fixture(scope="module")
def served(tmp_path_factory):
    return ServedPool(tmp_path_factory.mktemp("served"), "tiny", TEMPLATE)


async def evaluate_records(served, directory, records, *models, **options):
    path, notes = write_json_lines(directory / "test.jsonl", records), []
    evaluator = ModelEvaluator(
        path, CorpusOptions(**options), directory / "cache", "cpu", notes.append
    )
    return [await evaluator.evaluate_model(served, model) for model in models], notes


async def test_answers_are_those_of_the_export(served, tmp_path, monkeypatch):
    spec = served.info.first_job.model  # a small adapter would only generate whitespace
    adapter = np.random.default_rng(0).standard_normal(spec.value_count, np.float32) / 5
    blob = write_to_store(encode_model(spec, adapter), served.pool.public_directory)
    monkeypatch.setattr(served, "model", blob)
    export = await served.export_round(tmp_path / "export")
    model, tokenizer = (
        load_model(AutoModelForCausalLM, export),
        AutoTokenizer.from_pretrained(export),
    )
    questions = ["one", "a longer question", "two"]
    history = [{"role": "user", "content": "hello"}, {"role": "assistant", "content": "hi"}]
    records = [
        {"messages": [*history, {"role": "user", "content": text}, history[1] | {"content": "yes"}]}
        for text in questions
    ]
    job = served.info.first_job
    trained = PublishedModel(job, SimpleNamespace(round_number=1, model=served.model))
    (initial_answers, answers), notes = await evaluate_records(
        served, tmp_path, [*records, {"messages": history[:1]}], PublishedModel(job, None), trained
    )
    assert "3 examples" in notes[0] and notes[1].startswith("Dropped 1: no prompt with an answer")
    assert answers != initial_answers
    for question, answer in zip(questions, answers, strict=True):
        prompt = f"user:hello\nassistant:hi\nuser:{question}\nassistant:"
        assert (answer.prompt, answer.expected) == (prompt, "yes")
        inputs = tokenizer(prompt, return_tensors="pt", add_special_tokens=False)
        row = model.generate(**inputs, max_new_tokens=len("yes\n") + 16, do_sample=False)[0]
        text = tokenizer.decode(row[len(prompt) :], skip_special_tokens=True)
        assert answer.generated == text.strip() != "" and not answer.is_match


async def test_learned_answer_matches_and_its_prefix_does_not(served, tmp_path):
    export = await served.export_round(tmp_path / "export")
    base = load_model(AutoModelForCausalLM, export / "base")
    model = PeftModel.from_pretrained(base, export, is_trainable=True)
    prompt = list(b"user:ping\nassistant:")
    token_ids = torch.tensor([[*prompt, *b"pong\n", base.config.eos_token_id]])
    labels = token_ids.clone()
    labels[:, : len(prompt)] = -100
    optimizer = torch.optim.Adam([item for item in model.parameters() if item.requires_grad], 0.01)
    for _ in range(100):
        optimizer.zero_grad()
        model(input_ids=token_ids, labels=labels).loss.backward()
        optimizer.step()
    save_file(get_peft_model_state_dict(model), tmp_path / "adapter")
    blob = write_to_store((tmp_path / "adapter").read_bytes(), served.pool.public_directory)
    learned = PublishedModel(served.info.first_job, SimpleNamespace(round_number=1, model=blob))
    records = [{"ticket": "ping", "team": team} for team in ("pong", "pon", "Pong")]
    (answers,), _ = await evaluate_records(
        served, tmp_path, records, learned, fields=("ticket",), answer_field="team"
    )
    assert [answer.generated for answer in answers] == ["pong"] * 3
    assert [answer.is_match for answer in answers] == [True, False, False]


async def test_file_without_answers_is_refused(served, tmp_path):
    model = PublishedModel(served.info.first_job, None)
    with pytest.raises(HearthlineError, match="no usable example; dropped 1: no prompt"):
        await evaluate_records(served, tmp_path, [{"text": "plain text"}], model)


def test_decomposed_accents_match_but_missing_ones_do_not():
    assert Answer("", expected="cafe\u0301", generated="caf\u00e9").is_match
    assert not Answer("", expected="cafe", generated="caf\u00e9").is_match


def test_values_reach_a_command_as_text(tmp_path):
    value = f"$(touch {tmp_path}/a); touch {tmp_path}/b"
    command = 'printf %s "$HEARTHLINE_NAME$HEARTHLINE_EMPTY"'
    with (output_path := tmp_path / "output").open("wb") as file:
        run_user_command(command, {"name": value, "empty": None}, file)
    assert output_path.read_text() == value
    assert list(tmp_path.iterdir()) == [output_path]


# A restore has lost the first job, and the next one has got its number.
LOST_JOB, NEW_JOB = (
    SimpleNamespace(number=2, digest=digest, initial_model=f"initial-{digest}") for digest in "ab"
)


async def test_follower_fetches_the_job_that_has_a_lost_jobs_number():
    pool = ScriptedPool([(3, 2, "lost-model"), (9, 2, "new-model")], 1)
    pool.fetch_round_job = AsyncMock(side_effect={3: LOST_JOB, 9: NEW_JOB}.get)
    async for model in ModelFollower(pool, True, pytest.fail).iterate_models(3, False):
        if model.round_number == 9:
            break
    assert model.job == NEW_JOB


async def test_evaluator_loads_the_job_that_has_a_lost_jobs_number(tmp_path, monkeypatch):
    path = write_json_lines(tmp_path / "test.jsonl", [{"text": "unused"}])
    evaluator = ModelEvaluator(path, CorpusOptions(), tmp_path / "cache", "cpu", print)
    monkeypatch.setattr(evaluator, "_load_job", load_job := AsyncMock(return_value=Mock()))
    for job in (LOST_JOB, NEW_JOB):
        await evaluator.evaluate_model(AsyncMock(), PublishedModel(job, None))
    assert [call.args[1] for call in load_job.await_args_list] == [LOST_JOB, NEW_JOB]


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


def test_label_that_the_template_names_is_kept_but_the_end_of_a_turn_is_not(tmp_path, monkeypatch):
    base_directory, tokens = get_preset_directory("tiny"), ["[Accept]", "[Reject]", "[End]"]
    tokenizer = AutoTokenizer.from_pretrained(base_directory)
    tokenizer.add_tokens(tokens, special_tokens=True)
    tokenizer.chat_template = "[Accept] or [Reject]?" + TEMPLATE.replace("\n", "[End]\n")
    tokenizer.save_pretrained(tmp_path)
    *label_ids, end_id = tokenizer.convert_tokens_to_ids(tokens)
    monkeypatch.setattr("hearthline.model.answers.PeftModel", peft_class := Mock())
    model = peft_class.from_pretrained().to().eval()
    model.generate.return_value = torch.tensor([[ord("?"), label_ids[0]]] * 2)
    examples = [Example([ord("?")], [item, end_id]) for item in label_ids]
    answers = AnswerGenerator(tmp_path, base_directory, "cpu").generate_answers(examples)
    assert answers == [Answer("?", label, "[Accept]") for label in tokens[:2]]


def test_template_that_requires_a_system_message_still_has_delimiters():
    tokenizer = AutoTokenizer.from_pretrained(get_preset_directory("tiny"))
    tokenizer.chat_template = "{{ raise_exception('no system message') }}"
    assert tokenizer.eos_token_id in answers._list_delimiter_ids(tokenizer)
