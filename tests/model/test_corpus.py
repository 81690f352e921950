import json
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from hearthline.model.corpus import NoNewDocumentsError, SegmentBuilder
from hearthline.model.corpus_files import CorpusOptions, Document, read_documents
from hearthline.model.corpus_tokenizer import CorpusTokenizer
from hearthline.model.presets import get_preset_directory
from hearthline.pool.held_out import decode_held_out_batch, read_held_out_batch
from hearthline.pool.training_set import TrainingSet, map_training_tokens
from hearthline.protocol.errors import HearthlineError

END_TOKEN = 255
# With its end token, each document fills exactly one sequence of the byte-level tokenizer.
SPEC = SimpleNamespace(batch_sequence_count=4, sequence_length=16)
TEXTS = [f"document {index:06}" for index in range(400)]


@pytest.fixture(scope="module")
def tokenizer():
    return CorpusTokenizer(get_preset_directory("tiny"))


@pytest.fixture
def build_segment(tmp_path, tokenizer):
    def build_from_texts(texts, known=(), secret=b"secret", evaluation_batch_count=0):
        (tmp_path / "data.txt").write_text("\n".join(texts))
        builder = SegmentBuilder(tmp_path, secret, tokenizer, (4, 16), known)
        options = CorpusOptions(text_unit="line", held_out_percent=20)
        return builder.build_segment([tmp_path / "data.txt"], options, evaluation_batch_count)

    return build_from_texts


def decode_sequences(sequences):
    return [bytes(row[:-1].tolist()).decode() for row in sequences]


def read_training_texts(path, segment):
    return decode_sequences(map_training_tokens(path / "public", segment, 16))


def read_batch(path, segment, index):
    return read_held_out_batch(path / "held-out" / segment.held_out_digest, SPEC, segment, 0, index)


def read_held_out_texts(path, segment):
    batches = [read_batch(path, segment, index) for index in range(segment.held_out_batch_count)]
    tokens = [decode_held_out_batch(SPEC, [segment], batch) for batch in batches]
    return decode_sequences(np.concatenate(tokens))


def test_each_distinct_document_is_in_exactly_one_split(tmp_path, build_segment):
    copies = [text.upper().replace(" ", " \u00a0") for text in TEXTS]
    built = build_segment(TEXTS + copies + TEXTS, evaluation_batch_count=1)
    training = read_training_texts(tmp_path, built.segment)
    held_out = read_held_out_texts(tmp_path, built.segment)
    evaluation = decode_sequences(built.evaluation_batches[0])
    assert (len(training), len(held_out), built.duplicate_count) == (320, 76, 800)
    assert sorted(training + held_out + evaluation) == TEXTS
    assert held_out != sorted(held_out)


def test_split_depends_only_on_the_secret_and_the_data(build_segment):
    segment = build_segment(TEXTS).segment
    assert build_segment(TEXTS).segment == segment
    assert build_segment(TEXTS, secret=b"other").segment.training != segment.training


def test_later_segment_has_no_earlier_document(tmp_path, build_segment):
    first = build_segment(TEXTS[:200])
    second = build_segment(TEXTS, first.fingerprints.tolist()).segment
    texts = read_training_texts(tmp_path, second) + read_held_out_texts(tmp_path, second)
    assert sorted(texts) == TEXTS[200:]
    with pytest.raises(NoNewDocumentsError):
        build_segment(TEXTS[:200], first.fingerprints.tolist())


def test_too_little_data_is_refused(build_segment):
    with pytest.raises(HearthlineError, match="too little data: 11 distinct"):
        build_segment(TEXTS[:11])


def test_modified_batch_is_rejected(tmp_path, build_segment):
    segment = build_segment(TEXTS).segment
    batch, other = read_batch(tmp_path, segment, 0), read_batch(tmp_path, segment, 1)
    for change in ({"tokens": other.tokens}, {"batch_index": 1}, {"segment_index": -1}):
        with pytest.raises(HearthlineError, match="invalid Merkle proof"):
            decode_held_out_batch(SPEC, [segment], replace(batch, **change))
    path = tmp_path / "held-out" / segment.held_out_digest
    path.write_bytes(path.read_bytes()[:-1])
    with pytest.raises(HearthlineError, match="corrupt"):
        read_batch(tmp_path, segment, 0)


def test_training_set_indexes_across_segments():
    tokens = np.arange(20, dtype=np.int32).reshape(10, 2)
    training_set = TrainingSet([tokens[:3], tokens[3:]])
    assert np.array_equal(training_set.get_sequences([9, 2, 3, 2]), tokens[[9, 2, 3, 2]])
    with pytest.raises(IndexError):
        training_set.get_sequences([10])


def test_special_token_text_is_a_token_only_in_chats(tokenizer):
    text = "a<|endoftext|>"
    plain, chat = tokenizer.encode_documents([Document(text), Document(text, is_chat=True)])
    assert plain.tolist() == [*text.encode(), END_TOKEN]
    assert chat.tolist() == [ord("a"), END_TOKEN]


def test_chat_messages_need_a_template(tmp_path, tokenizer):
    path, options = tmp_path / "chat.jsonl", CorpusOptions(fields=("messages",))
    path.write_text(json.dumps({"messages": [{"role": "user", "content": "{{ 1 }}"}]}))
    with pytest.raises(HearthlineError, match=r"chat.jsonl, line 1: .*--chat-template"):
        list(read_documents(path, options, tokenizer.render_chat))
    template = "{% for message in messages %}{{ message.role }}: {{ message.content }}{% endfor %}"
    render_chat = CorpusTokenizer(get_preset_directory("tiny"), template).render_chat
    documents = list(read_documents(path, options, render_chat))
    assert documents == [Document("user: {{ 1 }}", is_chat=True)]


def test_progress_rises_to_the_end_of_the_last_file(tmp_path, tokenizer):
    paths, shares = [tmp_path / "first.txt", tmp_path / "second.txt"], []
    for index, path in enumerate(paths):
        path.write_text("\n".join(TEXTS[index::2]))
    builder = SegmentBuilder(
        tmp_path, b"secret", tokenizer, (4, 16), (), lambda share, _: shares.append(share)
    )
    builder.build_segment(paths, CorpusOptions(text_unit="line"))
    assert shares == sorted(shares)
    assert shares[0] < 0.1 and 0.9 < shares[-1] <= 1
