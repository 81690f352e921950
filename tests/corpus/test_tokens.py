"""The stored token IDs are those of the model's tokenizer, and lost text is reported."""

import shutil
import string

import numpy as np
import pytest
import tokenizers
from transformers import AutoTokenizer, PreTrainedTokenizerFast

from hearthline.model.corpus.documents import Document
from hearthline.model.corpus.packing import join_rows, pack_rows
from hearthline.model.corpus.tokenizer import CorpusTokenizer
from hearthline.model.presets import get_preset_directory
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.tokens import UNSCORED_FLAG, split_tokens
from tests.support.corpus import SegmentStore, find_markers, generate_texts

SPECIAL_TOKENS = ["<unk>", "<s>", "</s>", "<turn>"]
UNKNOWN, BEGIN, END, TURN = range(4)
TEXTS = generate_texts(300)


def create_tokenizer(directory, template="<s> $A", unknown_token="<unk>"):
    """Save a tokenizer with one token per printable ASCII character."""
    vocabulary = {token: index for index, token in enumerate([*SPECIAL_TOKENS, *string.printable])}
    backend = tokenizers.Tokenizer(tokenizers.models.BPE(vocabulary, [], unk_token=unknown_token))
    backend.add_special_tokens(SPECIAL_TOKENS)
    backend.post_processor = tokenizers.processors.TemplateProcessing(
        single=template, special_tokens=list(vocabulary.items())[:4]
    )
    PreTrainedTokenizerFast(
        tokenizer_object=backend, bos_token="<s>", eos_token="</s>", unk_token=unknown_token
    ).save_pretrained(directory)
    shutil.copy(get_preset_directory("tiny") / "config.json", directory)
    return CorpusTokenizer(directory)


def create_store(path, **options):
    return SegmentStore(path / "pool", tokenizer=create_tokenizer(path / "model", **options))


def get_change_count(report, description):
    return sum(change.count for change in report.changes if description in change.reason)


@pytest.mark.parametrize("has_backend", [True, False])
def test_rendered_text_keeps_its_special_tokens_without_repeating_them(tmp_path, has_backend):
    tokenizer = create_tokenizer(tmp_path)
    if not has_backend:
        tokenizer._backend = None
    expected = [*AutoTokenizer.from_pretrained(tmp_path).encode("a<turn>b"), END]
    assert expected[::2] == [BEGIN, TURN, END]
    texts = ["a<turn>b", "<s>a<turn>b", "<s>a<turn>b</s>"]
    encoded = tokenizer.encode_documents(list(map(Document, texts)))
    assert [tokens.tolist() for tokens in encoded] == [expected] * 3


def test_text_with_special_tokens_is_counted(tmp_path):
    store = create_store(tmp_path)
    store.add_texts([*TEXTS, "a<turn>b", "a</s>b", "literal <unk>"])
    assert get_change_count(store.report, "special tokens") == 3
    assert not get_change_count(store.report, "drops or replaces")


@pytest.mark.parametrize(
    ("template", "prefix"),
    [("<s> $A", [BEGIN]), ("</s> $A", [END]), ("<turn> <s> $A </s>", [TURN, BEGIN])],
)
def test_every_sequence_starts_like_an_input_of_the_tokenizer(tmp_path, template, prefix):
    store = create_store(tmp_path, template=template)
    built = store.add_texts(TEXTS, plan={"evaluation_batch_count": 1})
    splits = store.read_training(built.segment), store.read_held_out(built.segment)
    rows = np.concatenate([*splits, *built.evaluation_batches])
    assert (rows[:, : len(prefix)] == prefix).all()
    # Every token is in a sequence, or counted as left out.
    row_count = len(rows) + get_change_count(store.report, "no whole batch")
    leftover_count = get_change_count(store.report, "no whole sequence")
    token_count = sum(len(prefix) + len(text) + 1 for text in TEXTS)
    assert row_count * (64 - len(prefix)) + leftover_count == token_count


def test_sequence_that_starts_a_document_has_one_begin_token():
    parts = [np.array(part, np.int32) for part in ([BEGIN, 5, 6, 7], [8, END, BEGIN, 9, END, 4])]
    rows = np.concatenate(list(pack_rows(parts, 4, [BEGIN], UNSCORED_FLAG)))
    assert rows.tolist() == [
        [BEGIN, 5, 6, UNSCORED_FLAG],
        [BEGIN, 7, 8, END],
        [BEGIN, 9, END, UNSCORED_FLAG],
    ]
    assert join_rows(rows[:2], [BEGIN]).tolist() == [5, 6, UNSCORED_FLAG, 7, 8, END]


def test_public_text_is_recognized_across_begin_tokens(tmp_path):
    store = create_store(tmp_path)
    store.sequence_length = 32  # no n-gram of characters fits between two begin tokens
    first = store.add_texts(TEXTS).segment
    second = store.add_texts([*(text[:-1] for text in TEXTS), *generate_texts(300, 1)]).segment
    characters = np.frombuffer(f"????{string.printable}".encode(), np.uint8)
    public, held_out = (
        find_markers(characters[split_tokens(rows)[0]])
        for rows in (store.read_training(first), store.read_held_out(second))
    )
    assert held_out and not held_out & public


@pytest.mark.parametrize("unknown_token", ["<unk>", None])
def test_text_that_the_tokenizer_loses_is_counted_dropped_or_refused(tmp_path, unknown_token):
    store = create_store(tmp_path, unknown_token=unknown_token)
    with pytest.raises(HearthlineError, match=r"in 300 of 300 new documents.* another --model"):
        store.add_texts([text.replace("a", "二").replace("b", "三") for text in TEXTS])
    store.add_texts([*TEXTS[2:], f"é{TEXTS[0]}é", f"{TEXTS[1]}ü", "二三四 a"])
    assert get_change_count(store.report, "drops or replaces") == 3
    assert not get_change_count(store.report, "special tokens")
    (omission,) = store.report.omissions
    assert omission.count == 1 and "unknown to the model's tokenizer" in omission.reason
