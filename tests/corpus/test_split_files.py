"""Test and validation files are not published, also without a data set card."""

import json

import pyarrow.parquet
import pytest

from hearthline.model.corpus.loader import read_documents
from hearthline.model.corpus.options import CorpusOptions, DataReport
from hearthline.model.corpus.sources import list_sources
from hearthline.protocol.errors import HearthlineError
from tests.support.corpus import load_documents, load_tokenizer, write_json_lines


def write_files(directory, names):
    for name in names:
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(json.dumps({"text": "a"}) if "json" in name else "a")


@pytest.mark.parametrize(
    ("expected_names", "skipped_names"),
    [
        (["train.jsonl"], ["valid.jsonl", "test.jsonl"]),
        (["data.jsonl"], ["data_Test.jsonl", "eval/0.jsonl"]),
        (["train.jsonl"], ["testset.jsonl", "devset.jsonl", "devtest.jsonl"]),
        (["data.jsonl"], ["heldout.jsonl", "data_holdout.jsonl", "held-out/0.jsonl"]),
        (["TrainData.txt"], ["TestData.txt", "squadDev.txt"]),
        (["Latest.jsonl", "contest.jsonl", "Testament.jsonl", "DEVICES.jsonl"], []),
        (["wiki.train.raw"], ["wiki.valid.raw", "wiki.test.raw"]),
        (["train/a.md"], ["test/a.md"]),
        (["corpus.txt"], ["test.txt", "dev/a.txt"]),
        (["blood-test.txt", "latest.txt", "test_parser.py", "testing.md"], []),
    ],
)
def test_directory_without_a_card_yields_only_training_files(
    tmp_path, expected_names, skipped_names
):
    write_files(tmp_path, [*expected_names, *skipped_names])
    sources = list_sources([tmp_path], CorpusOptions(), report := DataReport())
    assert [source.path for source in sources] == sorted(map(tmp_path.joinpath, expected_names))
    assert sum(omission.count for omission in report.omissions) == len(skipped_names)


def test_separately_saved_test_split_is_skipped(tmp_path):
    names = ("a.jsonl", "dataset_info.json")
    write_files(tmp_path, [f"{split}/{name}" for split in ("main", "test") for name in names])
    (source,) = list_sources([tmp_path], CorpusOptions(), DataReport())
    assert source.path == tmp_path / "main/a.jsonl"


@pytest.mark.parametrize("names", [("test.jsonl", "train.jsonl"), ("test/a.txt", "train/a.txt")])
def test_shell_wildcard_does_not_publish_a_test_split(tmp_path, names):
    write_files(tmp_path, names)
    paths = sorted(tmp_path.iterdir())
    for selection, expected_name in ((paths, names[1]), (paths[:1], names[0])):
        (source,) = list_sources(selection, CorpusOptions(), DataReport())
        assert source.path == tmp_path / expected_name


def test_wildcard_across_directories_does_not_publish_a_test_split(tmp_path):
    directory = tmp_path / "eval-project"
    write_files(directory, ["test/a.jsonl", "train/a.jsonl"])
    (source,) = list_sources(sorted(directory.glob("*/*")), CorpusOptions(), DataReport())
    assert source.path == directory / "train/a.jsonl"


def test_directory_with_only_a_test_file_names_it(tmp_path):
    write_files(tmp_path, ["test.jsonl"])
    with pytest.raises(HearthlineError, match=r"test\.jsonl is a file of a test .* name it alone"):
        list_sources([tmp_path], CorpusOptions(), DataReport())


@pytest.mark.parametrize("suffix", ["jsonl", "parquet"])
def test_records_of_a_test_split_are_read_only_for_an_evaluation(tmp_path, suffix):
    splits = ["train", "test", "Validation", "held_out", "latest"]
    records, path = [{"text": item, "Split": item} for item in splits], tmp_path / f"data.{suffix}"
    if suffix == "jsonl":
        write_json_lines(path, records)
    else:
        pyarrow.parquet.write_table(pyarrow.Table.from_pylist(records), path)
    documents, report = load_documents(path)
    assert [document.text for document in documents] == ["train", "latest"]
    assert "Dropped 3: field 'Split' names a test" in "".join(report.list_lines())
    (source,), chat = list_sources([path], CorpusOptions(), report), load_tokenizer().chat
    assert len(list(read_documents(source, CorpusOptions(), chat, report, is_private=True))) == 5
