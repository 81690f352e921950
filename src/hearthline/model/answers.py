"""Generates a model's answers to the prompts of a data file, as a user of its export would."""

from collections.abc import Sequence
from contextlib import suppress
from itertools import takewhile
from pathlib import Path
from typing import Any, NamedTuple
from unicodedata import normalize

import msgspec
import numpy as np
import torch
from jinja2 import TemplateError
from peft import PeftModel, set_peft_model_state_dict
from safetensors.torch import load_file
from transformers import AutoTokenizer, GenerationConfig

from hearthline.model.corpus.documents import DocumentKind
from hearthline.model.corpus.loader import read_documents
from hearthline.model.corpus.options import CorpusOptions, DataReport
from hearthline.model.corpus.sources import Source
from hearthline.model.corpus.tokenizer import CorpusTokenizer
from hearthline.model.library_errors import explain_library_errors
from hearthline.model.loading import check_memory
from hearthline.model.network import load_base_model
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.tokens import split_tokens

_BATCH_SIZE = 16
_SAMPLE_ANSWER = "Sample answer"
_EXTRA_TOKEN_COUNT = 16  # that may be generated beyond the length of the expected answer


class Example(NamedTuple):
    """The last answer of a conversation and all that precedes it, tokenized as in training."""

    prompt_ids: list[int]
    answer_ids: list[int]


class Answer(msgspec.Struct, frozen=True):
    """A generated answer. The texts have no token that ends a turn and no outer whitespace."""

    prompt: str
    expected: str
    generated: str

    @property
    def is_match(self) -> bool:
        """Whether the answer is the expected one, in any canonically equivalent Unicode form."""
        return normalize("NFC", self.generated) == normalize("NFC", self.expected)


def read_examples(
    sources: Sequence[Source], options: CorpusOptions, base_directory: Path, report: DataReport
) -> list[Example]:
    """Return the examples in `sources`, and count the records without one in `report`."""
    tokenizer, examples = CorpusTokenizer(base_directory), []
    for source in sources:
        for location, document in read_documents(
            source, options, tokenizer.chat, report, is_private=True
        ):
            if document.kind != DocumentKind.CONVERSATION:
                report.record_omission("no prompt with an answer", location)
                continue
            document = document._replace(scored_spans=document.scored_spans[-1:], is_last=False)
            token_ids, is_target = split_tokens(tokenizer.encode_documents([document])[0])
            starts = np.flatnonzero(is_target[1:] & ~is_target[:-1]) + 1
            if not len(starts):
                report.record_omission("no prompt with an answer", location)
            elif len(token_ids) + _EXTRA_TOKEN_COUNT > tokenizer.max_sequence_length:
                report.record_omission("longer than the model's context", location)
            else:
                start = starts[-1]
                answer_ids = token_ids[start:][is_target[start:]]
                examples.append(Example(token_ids[:start].tolist(), answer_ids.tolist()))
    if not examples:
        reasons = "".join(f"; dropped {item.count:,}: {item.reason}" for item in report.omissions)
        raise HearthlineError(
            f"--evaluate has no usable example{reasons}. It takes conversations, or a prompt in "
            "--field with its answer in --answer-field"
        )
    return examples


def group_examples(examples: Sequence[Example]) -> list[list[int]]:
    """Return the indexes of `examples` in batches.

    A batch has prompts of one length: padding changes the output of some recurrent models.
    """
    batches: list[list[int]] = []
    indexes_by_length: dict[int, list[int]] = {}
    for index, example in enumerate(examples):
        batch = indexes_by_length.get(length := len(example.prompt_ids))
        if batch is None or len(batch) == _BATCH_SIZE:
            batches.append(batch := [])
            indexes_by_length[length] = batch
        batch.append(index)
    return batches


def _list_delimiter_ids(tokenizer: Any) -> set[int]:
    """Return the special tokens that delimit a text or end an answer. Any other can be a label."""
    token_ids = {tokenizer.bos_token_id, tokenizer.eos_token_id, tokenizer.pad_token_id}
    if tokenizer.chat_template:
        messages = [
            {"role": "user", "content": "Question"},
            {"role": "assistant", "content": _SAMPLE_ANSWER},
        ]
        with suppress(TemplateError):  # it may require more, such as a system message
            text = tokenizer.apply_chat_template(messages, tokenize=False)
            suffix = text.rpartition(_SAMPLE_ANSWER)[2]
            token_ids.update(
                item
                for item in tokenizer.encode(suffix, add_special_tokens=False)
                if not tokenizer.decode([item], skip_special_tokens=True)
            )
    return token_ids - {None}


class AnswerGenerator:
    """Decodes greedily with the adapter export in `directory`, which it reads only once."""

    def __init__(self, directory: Path, base_directory: Path, device: str) -> None:
        check_memory(base_directory)
        base = load_base_model(base_directory)
        stop_ids = base.generation_config.eos_token_id
        self._stop_ids: list[int] = [stop_ids] if isinstance(stop_ids, int) else stop_ids or []
        # The base model's own settings may sample, or penalize tokens that the prompt has.
        base.generation_config = GenerationConfig(  # type: ignore[no-untyped-call]
            do_sample=False, eos_token_id=stop_ids, pad_token_id=min(self._stop_ids, default=0)
        )
        self._tokenizer: Any = AutoTokenizer.from_pretrained(
            directory, clean_up_tokenization_spaces=False, trust_remote_code=False
        )
        with explain_library_errors(f"cannot load the model on the device {device}"):
            self._model: Any = PeftModel.from_pretrained(base, str(directory)).to(device).eval()
        self._device = device
        self._delimiter_ids = _list_delimiter_ids(self._tokenizer)

    def load_adapter(self, path: Path) -> None:
        """Replace the adapter with the model file `path`, which must be of the same job."""
        result: Any = set_peft_model_state_dict(self._model, load_file(path))
        if names := result.unexpected_keys:
            raise HearthlineError(f"the model file has the unknown tensor {names[0]}")

    def generate_answers(self, examples: Sequence[Example]) -> list[Answer]:
        """Return the answers to `examples`, which form one batch of `group_examples`."""
        token_ids = torch.tensor([example.prompt_ids for example in examples], device=self._device)
        width = token_ids.shape[1]
        limits = [len(example.answer_ids) + _EXTRA_TOKEN_COUNT for example in examples]
        with explain_library_errors("cannot generate answers"), torch.inference_mode():
            rows = self._model.generate(
                input_ids=token_ids,
                attention_mask=torch.ones_like(token_ids),
                max_new_tokens=max(limits),
            )
        return [
            Answer(
                self._tokenizer.decode(example.prompt_ids, skip_special_tokens=True).strip(),
                self._decode_answer(example.answer_ids),
                self._decode_answer(row[width : width + limit]),
            )
            for example, row, limit in zip(examples, rows.tolist(), limits, strict=True)
        ]

    def _decode_answer(self, token_ids: list[int]) -> str:
        answer_ids = takewhile(lambda token_id: token_id not in self._stop_ids, token_ids)
        content_ids = [item for item in answer_ids if item not in self._delimiter_ids]
        return str(self._tokenizer.decode(content_ids)).strip()
