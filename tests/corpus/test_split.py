"""Later segments hold out the share of the first, and no variants of public text."""

import contextlib
import shutil

import pytest
from msgspec.structs import replace

from hearthline.model.corpus import overlap
from hearthline.model.corpus.builder import NoNewDocumentsError
from hearthline.pool.segments import read_segment_records, write_segment_record
from tests.support.corpus import SegmentStore, find_markers, generate_texts

TEXTS = generate_texts(300)
ROW_TEXTS = [text[:62] + "." for text in generate_texts(2000, seed=1)]  # each fills one sequence


def create_store(path):
    store = SegmentStore(path)
    store.add_texts(TEXTS, plan={"forecast_batch_count": 99})
    return store


def compute_held_out_percent(segment):
    row_count = 4 * segment.held_out_batch_count
    return 100 * row_count / (row_count + segment.training_sequence_count)


@pytest.mark.parametrize(("percent", "expected_percent"), [(None, 25), (50, 50)])
def test_addition_holds_out_the_share_of_the_first_segment(tmp_path, percent, expected_percent):
    store = create_store(tmp_path)
    first = store.add_texts(ROW_TEXTS, held_out_percent=percent).segment
    second = store.add_texts(generate_texts(2000, seed=2)).segment
    assert compute_held_out_percent(first) == pytest.approx(expected_percent, abs=3)
    assert compute_held_out_percent(second) == pytest.approx(25, abs=3)


def test_side_of_a_document_does_not_depend_on_its_addition(tmp_path):
    create_store(tmp_path / "1")
    shutil.copytree(tmp_path / "1", tmp_path / "8")
    sides = []
    for count in (1, 8):
        store = SegmentStore(tmp_path / str(count))
        segments = [store.add_texts(ROW_TEXTS[start::count]).segment for start in range(count)]
        sides.append(find_markers(row for item in segments for row in store.read_training(item)))
    assert sides[0] == sides[1] and len(sides[0]) > 1400


def test_small_addition_still_gets_the_batches_of_one_round(tmp_path):
    assert create_store(tmp_path).add_texts(ROW_TEXTS[:12]).segment.held_out_batch_count == 2


def test_pool_of_an_earlier_release_splits_as_that_release_did(tmp_path):
    """Its lost additions can be repeated. The digest was computed by release 0.4.0."""
    store = create_store(tmp_path)
    (record,) = read_segment_records(store.path, [])
    write_segment_record(store.path, replace(record, held_out_share=None))
    assert store.add_texts(ROW_TEXTS).segment.held_out_digest.startswith("fa2c6ddaa5f1532e")


def build_crawls(pages, numbers, header_length):
    headers = iter(generate_texts(len(pages) * len(numbers), numbers[0], header_length))
    return [f"{next(headers)[1:]} {page}" for _ in numbers for page in pages]


@pytest.mark.parametrize(("public_copy_count", "header_length"), [(1, 20), (8, 0)])
def test_variants_of_few_public_pages_are_no_new_data(tmp_path, public_copy_count, header_length):
    store, pages = SegmentStore(tmp_path, 512), generate_texts(20, 2, 200)
    store.add_texts([*build_crawls(pages, range(10, 10 + public_copy_count), 0), *TEXTS])
    with pytest.raises(NoNewDocumentsError):
        store.add_texts(build_crawls(pages, range(30, 50), header_length))


def test_new_text_is_held_out_before_text_that_is_mostly_boilerplate(tmp_path):
    store, pages = SegmentStore(tmp_path, 512), generate_texts(5, 2, 200)
    store.add_texts(build_crawls(pages, range(10, 30), 20))
    texts = [*build_crawls(pages, range(30, 50), 20), *ROW_TEXTS]
    held_out = find_markers(store.read_held_out(store.add_texts(texts).segment))
    assert held_out and all(marker.startswith(b"#1x") for marker in held_out)


def test_variants_of_pages_that_the_pool_has_many_times_are_not_held_out(tmp_path):
    store, pages = SegmentStore(tmp_path, 512), generate_texts(20, 2, 200)
    store.add_texts([*build_crawls(pages, range(10, 20), 20), *TEXTS])
    with contextlib.suppress(NoNewDocumentsError):
        segment = store.add_texts(build_crawls(pages, range(30, 50), 20)).segment
        held_out = find_markers(store.read_held_out(segment))
        assert held_out.isdisjoint(find_markers(store.read_training(segment)))


@pytest.mark.parametrize("max_index_size", [2**25, 2**16])
def test_text_in_a_public_template_is_held_out_without_the_template(
    tmp_path, monkeypatch, max_index_size
):
    store, pages = SegmentStore(tmp_path, 512), generate_texts(20, 2, 200)
    first = store.add_texts([*build_crawls(pages, range(10, 20), 20), *TEXTS]).segment
    monkeypatch.setattr(overlap, "_MAX_INDEX_SIZE", max_index_size)
    texts = [f"{text} {pages[index % 20]}" for index, text in enumerate(generate_texts(400, 3))]
    segment = store.add_texts(texts).segment
    held_out, training = store.read_held_out(segment), store.read_training(segment)
    public_text = store.read_training(first).astype("u1").tobytes()
    rows = [row.astype("u1").tobytes() for row in held_out]
    assert not any(row[start : start + 64] in public_text for row in rows for start in range(448))
    markers = find_markers(held_out)
    assert len(markers) > 20 and all(marker.startswith(b"#3x") for marker in markers)
    assert training.size > 300 * 1000  # the training documents are whole
