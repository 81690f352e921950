import numpy as np
import pytest

from hearthline.protocol.scoring import duplicates
from hearthline.protocol.scoring.duplicates import MAX_DUPLICATE_DISTANCE, DuplicateIndex
from tests.support.sketches import draw_projections, pack_sketches


def draw_honest(rng, count, pair_cosine=0.5):
    return draw_projections(rng, rng.standard_normal(1024), np.sqrt(pair_cosine), count)


def find_duplicates(sketches, order=None, history=()):
    index = DuplicateIndex(b"".join(history))
    for update_index in range(len(sketches)) if order is None else order:
        index.add_sketch(int(update_index), sketches[update_index])
    return index.find_duplicates()


def test_empty_index_has_no_duplicates():
    assert find_duplicates([], history=[bytes(128)]) == set()


def test_sketch_of_wrong_size_is_refused():
    with pytest.raises(ValueError, match="127 bytes"):
        DuplicateIndex().add_sketch(0, bytes(127))


@pytest.mark.parametrize("count", [2, 256, 700])
def test_only_the_higher_index_is_a_duplicate_in_any_arrival_order(count):
    rng = np.random.default_rng(count)
    originals = draw_honest(rng, count)
    sketches = pack_sketches(np.vstack([originals, draw_projections(rng, originals, 0.98, count)]))
    assert find_duplicates(sketches, rng.permutation(2 * count)) == set(range(count, 2 * count))


def test_copies_of_history_are_duplicates():
    rng = np.random.default_rng(1)
    population = draw_honest(rng, 2000)
    copies = draw_projections(rng, population[:300], 0.98, 300)
    sketches = pack_sketches(np.vstack([copies, population[1000:]]))
    assert find_duplicates(sketches, history=pack_sketches(population[:1000])) == set(range(300))


def test_verdicts_agree_with_all_pairs_near_the_threshold():
    rng = np.random.default_rng(2)
    originals = draw_honest(rng, 600)
    sketches = pack_sketches(np.vstack([originals, draw_projections(rng, originals, 0.9, 600)]))
    integers = [int.from_bytes(sketch) for sketch in sketches]
    expected = {
        index
        for index, value in enumerate(integers)
        if any((value ^ other).bit_count() <= MAX_DUPLICATE_DISTANCE for other in integers[:index])
    }
    actual = find_duplicates(sketches)
    assert actual <= expected
    assert len(actual) > 0.93 * len(expected) > 200


@pytest.mark.parametrize("cosine", [1.0, 0.99])
@pytest.mark.parametrize("order", ["ascending", "descending", "random"])
def test_thousands_of_copies_need_far_fewer_comparisons_than_pairs(monkeypatch, cosine, order):
    count, rng = 8000, np.random.default_rng(3)
    sketches = pack_sketches(draw_projections(rng, rng.standard_normal(1024), cosine, count))
    orders = {
        "ascending": range(count),
        "descending": reversed(range(count)),
        "random": rng.permutation(count),
    }
    word_counts = []
    count_differences = duplicates._count_differences

    def record_comparisons(words, left, right):
        word_counts.append(len(words) * len(left))
        return count_differences(words, left, right)

    monkeypatch.setattr(duplicates, "_count_differences", record_comparisons)
    assert find_duplicates(sketches, orders[order]) == set(range(1, count))
    assert sum(word_counts) < 0.2 * 16 * count**2 / 2


def test_thousands_of_copies_in_history_and_round():
    sketch = pack_sketches(draw_honest(np.random.default_rng(4), 1))[0]
    assert find_duplicates([sketch] * 3000, history=[sketch] * 3000) == set(range(3000))
