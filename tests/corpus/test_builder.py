import itertools
import random
import tempfile
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from hearthline.model.corpus import overlap
from hearthline.model.corpus.builder import NoNewDocumentsError
from hearthline.model.corpus.pool_text import PoolText
from hearthline.model.corpus.spool import PendingDocument, Spool
from hearthline.pool.held_out import decode_held_out_batch, read_held_out_batch
from hearthline.pool.segments import (
    mark_segment_withdrawn,
    read_segment_records,
    write_segment_record,
)
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.tokens import UNSCORED_FLAG, split_tokens
from tests.support.corpus import (
    CHAT_TEMPLATE,
    SegmentStore,
    build_chat,
    find_markers,
    generate_texts,
    load_documents,
    load_tokenizer,
    write_json_lines,
)

TEXTS, NEW_TEXTS = generate_texts(300), generate_texts(200, seed=1)


@pytest.fixture
def store(tmp_path):
    return SegmentStore(tmp_path)


def build_conversations(texts):
    return [{"messages": build_chat(text)} for text in texts]


def test_each_distinct_document_is_in_exactly_one_split(tmp_path):
    store = SegmentStore(tmp_path, sequence_length=16)
    texts = [f"document {index:06}" for index in range(400)]  # with its end token, one sequence
    copies = [text.upper().replace(" ", " \u00a0") for text in texts]
    built = store.add_texts(
        texts + copies + texts, plan={"evaluation_batch_count": 1}, held_out_percent=20
    )
    training, held_out, evaluation = (
        [bytes(row[:-1].tolist()).decode() for row in rows]
        for rows in (
            store.read_training(built.segment),
            store.read_held_out(built.segment),
            *built.evaluation_batches,
        )
    )
    assert (len(training), len(held_out), store.report.duplicate_count) == (320, 76, 800)
    assert sorted(training + held_out + evaluation) == texts
    assert held_out != sorted(held_out)


def test_split_depends_only_on_the_secret_and_the_data(tmp_path):
    first, second, third = (
        SegmentStore(tmp_path / str(index), secret=secret).add_texts(TEXTS).segment
        for index, secret in enumerate((b"secret", b"secret", b"other"))
    )
    assert first == second and first.training != third.training


@pytest.mark.parametrize(("forecast_batch_count", "expected_count"), [(0, 12), (20, 20), (99, 31)])
def test_held_out_share_follows_the_forecast_within_limits(
    store, forecast_batch_count, expected_count
):
    built = store.add_texts(TEXTS, plan={"forecast_batch_count": forecast_batch_count})
    assert built.segment.held_out_batch_count == expected_count


def test_too_little_data_is_refused(store):
    with pytest.raises(HearthlineError, match="too little data: 5 distinct"):
        store.add_texts(TEXTS[:5])


def test_each_conversation_is_whole_and_alone_in_its_sequence(store):
    records = [*build_conversations([*TEXTS, "long " * 200]), {"messages": build_chat("?")[:1]}]
    built = store.add_records(records, plan={"is_length_fixed": False})
    assert built.sequence_length == 144
    assert [(item.count, item.reason) for item in store.report.omissions] == [
        (1, "the conversation has no answer"),
        (1, "the conversation has over 144 tokens"),
    ]
    assert store.report.list_lines()[-1].endswith("[assistant]>>>yes<|endoftext|><<<")
    for row in (*store.read_training(built.segment), *store.read_held_out(built.segment)):
        token_ids, is_target = split_tokens(row)
        question = bytes(token_ids.tolist()).partition(b"\xff")[0]
        assert question.decode().removeprefix("[user]") in TEXTS
        assert bytes(token_ids[is_target].tolist()) == b"yes\xff"
    with pytest.raises(NoNewDocumentsError):
        store.add_records(records)


def test_conversations_are_refused_rather_than_cut(store):
    with pytest.raises(HearthlineError, match="do not fit in sequence_length 64"):
        store.add_records(build_conversations(TEXTS))


def test_token_without_an_embedding_is_refused_before_anything_is_written(store, monkeypatch):
    monkeypatch.setattr(load_tokenizer(CHAT_TEMPLATE), "embedding_count", 200)
    monkeypatch.setattr(load_tokenizer(CHAT_TEMPLATE), "_suffix", [])
    with pytest.raises(HearthlineError, match=r"line 301: .*token 228 .*only 200 embeddings"):
        store.add_texts([*TEXTS, "二"])
    assert [path.name for path in store.path.iterdir()] == ["data.jsonl"]


def test_near_duplicate_of_training_text_is_not_held_out(store):
    segment = store.add_texts([*TEXTS, *(f"{text} (copy)" for text in TEXTS[:60])]).segment
    assert not find_markers(store.read_held_out(segment)) & find_markers(
        store.read_training(segment)
    )


def test_conversation_is_a_duplicate_under_another_template(store):
    records = build_conversations(TEXTS)
    store.add_records(records, "[1 May]" + CHAT_TEMPLATE, plan={"is_length_fixed": False})
    with pytest.raises(NoNewDocumentsError):
        store.add_records(records, "[2 May]" + CHAT_TEMPLATE)
    assert store.report.duplicate_count == len(TEXTS)


REPETITIONS = {
    "equal": [{"text": text} for text in TEXTS],
    "another field": [{"text": f"Title\n\n{text}"} for text in TEXTS],
    "smaller unit": [{"text": text[:100]} for text in TEXTS],
    "larger unit": [
        {"text": "\n".join(TEXTS[start::30] + generate_texts(10, start + 2))} for start in range(30)
    ],
    "conversation": [{"text": build_chat(text)} for text in TEXTS],
}


@pytest.mark.parametrize("max_index_size", [2**25, 1000])
@pytest.mark.parametrize("name", REPETITIONS)
def test_addition_keeps_both_splits_apart(tmp_path, monkeypatch, name, max_index_size):
    monkeypatch.setattr(overlap, "_MAX_INDEX_SIZE", max_index_size)
    store = SegmentStore(tmp_path, sequence_length=512)
    first = store.add_texts(TEXTS).segment
    second = store.add_records(
        [*REPETITIONS[name], *({"text": text} for text in NEW_TEXTS)], held_out_percent=1
    ).segment
    assert not find_markers(store.read_held_out(first)) & find_markers(store.read_training(second))
    if max_index_size > 1000:  # a smaller index samples the comparison with public text
        assert not find_markers(store.read_held_out(second)) & find_markers(
            store.read_training(first)
        )
    published = find_markers([store.read_training(second).ravel()])
    assert sum(marker.startswith(b"#1x") for marker in published) > 0.75 * len(NEW_TEXTS)


def test_held_out_text_is_protected_without_a_matching_fingerprint(store):
    """Version 1 fingerprinted the rendered text, in which a template may have put the date."""
    first = store.add_texts([f"[1 May][user]{text}[assistant]yes" for text in TEXTS]).segment
    (record,) = read_segment_records(store.path, [first])
    write_segment_record(store.path, replace(record, format_version=1))
    template = "[2 May]" + CHAT_TEMPLATE.replace("<|endoftext|>", "")
    with pytest.raises(NoNewDocumentsError):
        store.add_records(build_conversations(TEXTS), template)
    second = store.add_records(build_conversations(TEXTS + NEW_TEXTS), template).segment
    assert "they are cut" in store.report.notes[0]
    published = store.read_training(second).tobytes()
    for row in store.read_held_out(first):  # 48 characters are the shortest protected passage
        assert not any(row[start : start + 48].tobytes() in published for start in range(17))


def test_withdrawn_documents_can_be_added_again_but_not_held_out(store):
    first = store.add_texts([*TEXTS, "bad"], held_out_percent=30).segment
    mark_segment_withdrawn(store.path, first, first.held_out_batch_count)
    second = store.add_texts(TEXTS).segment
    assert store.report.document_count == len(TEXTS)
    assert not find_markers(store.read_held_out(second)) & find_markers(store.read_training(first))


def test_disclosed_text_of_a_withdrawn_segment_is_not_held_out_again(store):
    first = store.add_texts(TEXTS, held_out_percent=30).segment
    mark_segment_withdrawn(store.path, first)
    with pytest.raises(HearthlineError, match="never public"):
        store.add_texts(TEXTS)
    mark_segment_withdrawn(store.path, first, first.held_out_batch_count - 10)
    second = store.add_texts(TEXTS, held_out_percent=10).segment
    held_out = store.read_held_out(second).tobytes()
    for row in store.read_held_out(first)[:40]:
        assert not any(row[start : start + 48].tobytes() in held_out for start in range(17))


def test_short_held_out_answer_is_not_published_inside_a_long_text(tmp_path):
    store, prompts = SegmentStore(tmp_path, sequence_length=512), generate_texts(300, 2, 70)
    records = [{"prompt": a, "completion": b} for a, b in zip(prompts, TEXTS, strict=True)]
    first = store.add_records(records).segment
    texts = ["\n".join(TEXTS[start::10]) for start in range(10)]
    second = store.add_texts([*texts, *NEW_TEXTS]).segment
    assert not find_markers(store.read_held_out(first)) & find_markers(store.read_training(second))


def test_modified_batch_is_rejected(store):
    segment, spec = (
        store.add_texts(TEXTS).segment,
        SimpleNamespace(batch_sequence_count=4, sequence_length=64),
    )
    path = store.path / "held-out" / segment.held_out_digest
    batch, other = (read_held_out_batch(path, spec, segment, 0, index) for index in (0, 1))
    assert np.array_equal(
        decode_held_out_batch(spec, [segment], batch), store.read_held_out(segment)[:4]
    )
    for change in ({"tokens": other.tokens}, {"batch_index": 1}, {"segment_index": -1}):
        with pytest.raises(HearthlineError, match="invalid Merkle proof"):
            decode_held_out_batch(spec, [segment], replace(batch, **change))
    path.write_bytes(path.read_bytes()[:-1])
    with pytest.raises(HearthlineError, match="corrupt"):
        read_held_out_batch(path, spec, segment, 0, 0)


@pytest.mark.parametrize(
    ("line_count", "separator"), [(400, "\n"), (400, " "), (250, " " * 40 + "\n")]
)
def test_variants_of_long_texts_are_duplicates(tmp_path, line_count, separator):
    texts = ["é\n".join(generate_texts(line_count, seed)) for seed in range(6)]
    variants = [text.upper().replace("É\n", f"E\u0301{separator}") for text in texts]
    store = SegmentStore(tmp_path / "texts")
    expected = store.add_texts(texts).segment
    assert SegmentStore(tmp_path / "both").add_texts(texts + variants).segment == expected
    with pytest.raises(NoNewDocumentsError):
        store.add_texts(variants)


def test_conversation_whose_stored_fingerprint_omits_its_reasoning_is_known(store):
    template = CHAT_TEMPLATE.replace("message.content", "message.plan ~ message.content")
    store.sequence_length = 256
    store.add_records(records := build_conversations(TEXTS), template)
    (record,) = read_segment_records(store.path, [])
    write_segment_record(store.path, replace(record, format_version=2))
    for item in records:
        item["messages"][1]["plan"] = "reasoning"
    store.add_records(records + build_conversations(NEW_TEXTS), template)
    assert store.report.duplicate_count == len(TEXTS)


@pytest.mark.parametrize("copy_count", [1, 2])
def test_public_answer_under_a_new_prompt_is_not_held_out(tmp_path, copy_count):
    store = SegmentStore(tmp_path, sequence_length=512)

    def add_answers(answers, seed):
        pairs = zip(generate_texts(len(answers), seed, 70), answers, strict=True)
        return store.add_records([{"prompt": a, "completion": b} for a, b in pairs])

    add_answers(TEXTS, 2)
    # Two answers are in neither split, since they filled no whole batch.
    with pytest.raises(HearthlineError, match=f"too little data: {2 * copy_count} distinct"):
        add_answers(TEXTS * copy_count, 3)


@pytest.mark.parametrize("role", ["text", "prompt", "same input"])
def test_answer_that_is_public_in_another_role_is_not_held_out(tmp_path, role):
    store, answers = SegmentStore(tmp_path, sequence_length=512), TEXTS + NEW_TEXTS
    public = [{"prompt": text, "completion": "yes"} for text in TEXTS]
    public = public if role == "prompt" else [{"text": text} for text in TEXTS]
    pairs = zip(generate_texts(len(answers), 2, 40), answers, strict=True)
    records = [{"messages": build_chat(*pair)} for pair in pairs]
    if role == "same input":
        (tmp_path / "more").mkdir()
        write_json_lines(tmp_path / "more" / "text.jsonl", public)
        first = second = store.add_records(records, other_paths=[tmp_path / "more"]).segment
    else:
        first, second = (store.add_records(items).segment for items in (public, records))
    markers = find_markers(store.read_held_out(second))
    assert len(markers) > 10 and not markers & find_markers(store.read_training(first))


def test_public_passage_is_removed_from_a_mostly_new_document(store):
    first = store.add_texts(TEXTS).segment
    texts = [f"{b} {a}" for a, b in zip(generate_texts(300, 2, 60), TEXTS, strict=True)]
    markers = find_markers(store.read_held_out(store.add_texts(texts).segment))
    assert len(markers) > 10 and not markers & find_markers(store.read_training(first))


def test_whole_conversations_are_found_in_the_stored_rows(tmp_path):
    """Records before release 0.5.0 do not say which documents were held out."""
    store, words = SegmentStore(tmp_path, 256), generate_texts(9, 2, 8)
    chats = [build_chat(a + b, c) for a, b, c in itertools.product(words, repeat=3)]
    segment = store.add_records([{"messages": chat} for chat in chats]).segment
    tokenizer, records = load_tokenizer(), read_segment_records(tmp_path, [])
    documents = [
        PendingDocument("", item, 0) for item in load_documents(tmp_path / "data.jsonl")[0]
    ]
    with tempfile.TemporaryFile() as file:
        text = PoolText(tmp_path, tokenizer, (4, 256), records, (), ())
        is_held_out, is_trained = text.find_stored_conversations(Spool(file, tokenizer, documents))
    assert is_held_out.sum() == 4 * segment.held_out_batch_count
    assert is_trained.sum() == segment.training_sequence_count
    assert not (is_held_out & is_trained).any()


def test_new_answers_that_consist_of_public_ngrams_are_added(tmp_path):
    store = SegmentStore(tmp_path, sequence_length=512)
    answers = [f"{index % 71:02} {'-' * 40} {index % 73:02}" for index in range(500)]
    pairs = zip(TEXTS + NEW_TEXTS, answers, strict=True)
    records = [{"prompt": prompt, "completion": answer} for prompt, answer in pairs]
    store.add_records(records[:300])
    store.add_records(records[300:])
    assert store.report.document_count > 190


def test_new_prompts_with_known_class_labels_are_added(tmp_path):
    store, labels = SegmentStore(tmp_path, sequence_length=512), generate_texts(10, 2, 20) * 30
    for prompts in (TEXTS, NEW_TEXTS):
        store.add_records([{"prompt": a, "completion": labels[i]} for i, a in enumerate(prompts)])
        assert store.report.document_count == len(prompts)


@pytest.mark.parametrize("revision_count", [10, 50])
def test_revisions_of_training_text_are_not_held_out(store, revision_count):
    pages = NEW_TEXTS[: 200 // revision_count]
    revisions = [f"r{index} {text}" for text in pages for index in range(revision_count)]
    segment = store.add_texts([*TEXTS, *revisions], held_out_percent=25).segment
    held_out, training = store.read_held_out(segment), store.read_training(segment)
    assert not find_markers(held_out) & find_markers(training)


@pytest.mark.parametrize(("page_count", "copy_count"), [(100, 5), (100, 10), (50, 20)])
def test_public_text_that_an_addition_repeats_is_not_held_out(store, page_count, copy_count):
    pages = generate_texts(page_count, 2, 60)
    public = find_markers(store.read_training(store.add_texts(pages).segment))
    copies = [f"{index} {text}" for index, text in enumerate(pages * copy_count)]
    segment = store.add_texts([*copies, *NEW_TEXTS], held_out_percent=25).segment
    held_out = find_markers(store.read_held_out(segment))
    assert held_out and not held_out & public


@pytest.mark.parametrize("prompt_count", [2, 4])
def test_answer_with_several_prompts_is_in_only_one_split(tmp_path, prompt_count):
    store, answers = SegmentStore(tmp_path, sequence_length=512), TEXTS * prompt_count
    pairs = zip(generate_texts(len(answers), 2, 70), answers, strict=True)
    segment = store.add_records([{"prompt": a, "completion": b} for a, b in pairs]).segment
    held_out = find_markers(store.read_held_out(segment))
    assert held_out and not held_out & find_markers(store.read_training(segment))
    assert not store.report.notes


def test_each_of_many_classes_has_training_examples(tmp_path):
    store, labels = SegmentStore(tmp_path, sequence_length=512), generate_texts(150, 3, 4)
    pairs = zip(generate_texts(3000, 2), labels * 20, strict=True)
    segment = store.add_records([{"prompt": a, "completion": b} for a, b in pairs]).segment
    markers = find_markers(store.read_training(segment))
    assert {label.split()[0].encode() for label in labels} <= markers
    assert not store.report.notes


def test_new_texts_in_public_templates_are_added(store):
    templates = generate_texts(5, 2, 200) * 60
    for texts in (TEXTS, NEW_TEXTS):
        store.add_texts([f"{templates[index]} {text}" for index, text in enumerate(texts)])
        assert store.report.document_count == len(texts)


def test_public_answer_that_spans_two_blocks_is_not_held_out(tmp_path):
    rng, store = random.Random(1), SegmentStore(tmp_path, sequence_length=192)
    words = ["".join(rng.choices("etaoinshrdlu", k=rng.randint(3, 7))) for _ in range(5000)]
    pairs = [[" ".join(rng.choices(words, k=count)) for count in (10, 12)] for _ in range(4000)]
    first = store.add_records([{"text": answer} for _, answer in pairs[:3000]]).segment
    second = store.add_records([{"prompt": a, "completion": b} for a, b in pairs]).segment
    public = np.asarray(store.read_training(first)).tobytes()
    answers = [row[row < UNSCORED_FLAG].tobytes() for row in store.read_held_out(second)]
    assert len(answers) > 300 and not any(answer in public for answer in answers)
