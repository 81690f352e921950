import bz2
import csv
import gzip
import json
import lzma
import zipfile
from pathlib import Path

import pyarrow.csv
import pyarrow.feather
import pyarrow.parquet
import pytest

from hearthline.model.corpus.documents import MAX_RECORD_LENGTH
from hearthline.model.corpus.readers import read_records
from hearthline.model.corpus.sources import Source
from hearthline.protocol.errors import HearthlineError
from tests.support.corpus import build_chat, load_documents, write_json_lines

TEXTS = ["first,\nline", "zwölf\u2028二", "2020-01-02", "007"]
RECORDS = [{"text": text, "editor": f"private {index}"} for index, text in enumerate(TEXTS)]
JSON_LINES = "\n".join(json.dumps(record, ensure_ascii=False) for record in RECORDS)
CSV = "editor;text\n" + "".join(f'private;"{text}"\n' for text in TEXTS)

VALID_FILES = {
    "clean.jsonl": JSON_LINES.encode(),
    "WINDOWS.JSONL": JSON_LINES.replace("\n", "\r\n\r\n").encode("utf-8-sig"),
    "utf16.jsonl": JSON_LINES.encode("utf-16"),
    "case.ndjson": JSON_LINES.replace('"text"', '"Text"').encode(),
    "blank.jsonl": JSON_LINES.encode() + b'\n{"text": null}\n{"text": " "}\n',
    "array.json": json.dumps(RECORDS, indent=2).encode(),
    "array.jsonl": json.dumps(RECORDS).encode(),
    "objects.json": "\n".join(json.dumps(record, indent=2) for record in RECORDS).encode(),
    "wiki_00": JSON_LINES.encode(),
    "records.txt": JSON_LINES.encode(),
    "array.bak": json.dumps(RECORDS, indent=2).encode(),
    "part-0.gz": gzip.compress(JSON_LINES.encode()),
    "lines.json.bz2": bz2.compress(JSON_LINES.encode()),
    "lines.jsonl.xz": lzma.compress(JSON_LINES.encode()),
    "lines.jsonl.zst": pyarrow.compress(JSON_LINES.encode(), "zstd", asbytes=True),
    "comma.csv": CSV.replace(";", ",").encode(),
    "semicolon.csv": (CSV + ";\n").replace("\n", "\r\n").encode("utf-8-sig"),
    "tabs.tsv": CSV.replace(";", "\t").encode("utf-16"),
}
LFS_POINTER = b"version https://git-lfs.github.com/spec/v1\noid sha256:00\nsize 9\n"
INVALID_FILES = {
    **{f"lfs.{suffix}": (LFS_POINTER, "Git LFS") for suffix in ("txt", "txt.gz", "csv", "parquet")},
    "annex.txt": (b"/annex/objects/SHA256E-s9--00.txt\n", "git-annex"),
    "field.jsonl": (b'\n{"body": "x"}', r"line 2: no field 'text'.*\['body'\] with --field"),
    "role.jsonl": (b'{"text": [{"role": " ", "content": "x"}]}', "'role' and 'content'"),
    "type.jsonl": (b'{"text": 3}', "line 1: field 'text' has type int"),
    "scalar.jsonl": (b'"x"', "line 1: expected an object"),
    "nesting.jsonl": (b"[" * 100_000, "expected an array"),
    "long.jsonl": (b"x" * (MAX_RECORD_LENGTH + 1), "line 1: over"),
    "latin.txt": ("zwölf".encode("latin-1"), "not UTF-8"),
    "binary": (b"PAR1\0\0", "NUL character"),
    "title.csv": (b"Report,\ntext,editor\na,b\n", "without a title"),
    "fence.json": (b'```json\n[{"text": "a"}]\n```', "code fences"),
    "truncated.txt.gz": (gzip.compress(b"text" * 9)[:-9], "ended before"),
    "truncated.jsonl.zst": (VALID_FILES["lines.jsonl.zst"][:-9], "Truncated"),
    "quote.csv": (b'text,editor\n"a,private\nb,private\n', "invalid CSV"),
    "repr.csv": (b"messages\n\"[{'role': 'user'}]\"", "not valid JSON"),
    "sheet.xlsx": (b"x", "convert .xlsx files"),
    "corrupt.parquet": (b"not a Parquet file", "magic bytes"),
}


def read_texts(path, **options):
    return [document.text for document in load_documents(path, **options)[0]]


@pytest.mark.parametrize("name", VALID_FILES)
def test_file_variants_give_the_same_documents(tmp_path, name):
    (tmp_path / name).write_bytes(VALID_FILES[name])
    assert read_texts(tmp_path / name) == read_texts(tmp_path, fields=("text",)) == TEXTS


@pytest.mark.parametrize("name", INVALID_FILES)
def test_invalid_file_is_named_with_the_cause(tmp_path, name):
    content, message = INVALID_FILES[name]
    (tmp_path / name).write_bytes(content)
    with pytest.raises(HearthlineError, match=f"{name}.*{message}"):
        read_texts(tmp_path / name)


@pytest.mark.parametrize(
    ("line", "reason"),
    [
        (b'{"text', "not one JSON object"),
        (b'{"body": "x"}', "no field 'text'"),
        (b'{"text": "\xe9"}', "not UTF-8"),
        (b'{"text": "\\ud800"}', "not UTF-8"),
    ],
)
def test_irregular_record_is_skipped_and_reported(tmp_path, line, reason):
    (tmp_path / "data.jsonl").write_bytes(
        JSON_LINES.encode().replace(b"\n", b"\n" + line + b"\n", 1)
    )
    documents, report = load_documents(tmp_path)
    (omission,) = report.omissions
    assert [document.text for document in documents] == TEXTS
    assert reason in omission.reason and omission.first_location.endswith("data.jsonl, line 2")


def test_text_unit_reads_json_without_its_suffix_as_text(tmp_path):
    (tmp_path / "notebook.ipynb").write_text('{"cells": []}')
    assert read_texts(tmp_path, text_unit="file") == ['{"cells": []}']


def test_refusal_of_prose_that_looks_like_a_header_names_that_cause(tmp_path):
    (tmp_path / "essay.txt").write_text("Text, image and sound\n")
    with pytest.raises(HearthlineError, match=r"column names seem to start .*essay\.txt"):
        read_texts(tmp_path)


def test_field_option_never_publishes_a_whole_file(tmp_path):
    (tmp_path / "table.txt").write_text(CSV)
    with pytest.raises(HearthlineError, match=r"--field does not apply to .*table\.txt"):
        read_texts(tmp_path, fields=("text",))


@pytest.mark.parametrize(
    ("name", "write_table"),
    [("data.parquet", pyarrow.parquet.write_table), ("data.arrow", pyarrow.feather.write_feather)],
)
def test_columns_are_selected_and_joined(tmp_path, name, write_table):
    write_table(pyarrow.table({"body": ["b", None], "Title": ["a", "c"]}), tmp_path / name)
    assert read_texts(tmp_path, fields=("title", "body")) == ["a\n\nb", "c"]
    with pytest.raises(HearthlineError, match=r"row 1: no field 'text'.*'body'"):
        read_texts(tmp_path)


@pytest.mark.parametrize(
    ("text_unit", "expected"),
    [("file", ["a\nb\n\nc"]), ("paragraph", ["a\nb", "c"]), ("line", ["a", "b", "c"])],
)
def test_text_unit_defines_a_document(tmp_path, text_unit, expected):
    (tmp_path / "data.txt").write_bytes("\r\na\r\nb\r\n\r\nc\r\n\r\n".encode("utf-8-sig"))
    assert read_texts(tmp_path / "data.txt", text_unit=text_unit) == expected


def test_sections_of_a_long_text_do_not_depend_on_its_offset_or_format(tmp_path):
    text = "\n".join(f"line number {index}" for index in range(20_000))
    (tmp_path / "a.txt").write_text(text)
    (tmp_path / "b.jsonl").write_text(json.dumps({"text": f"A new title\n{text}"}))
    sections = read_texts(tmp_path / "a.txt")
    assert len(sections) > 10
    assert "".join(sections) == text
    assert read_texts(tmp_path / "b.jsonl")[1:] == sections[1:]


def test_data_set_directory_yields_only_training_records(tmp_path):
    directory = tmp_path / "corpus"
    for name in ("corpus/data/train", "corpus/data/test", "corpus/.git/x", "disk/part"):
        write_json_lines(tmp_path / f"{name}.jsonl", [{"text": name}])
    for name in ("README.md", "dataset_infos.json", "download.py"):
        (directory / name).write_text("---\n")
    (directory / "linked").symlink_to("../disk")
    (directory / "cycle").symlink_to(".")
    documents, report = load_documents(directory)
    assert [document.text for document in documents] == ["corpus/data/train", "disk/part"]
    assert sum(omission.count for omission in report.omissions) == 4
    with pytest.raises(HearthlineError, match="missing does not exist"):
        load_documents(tmp_path / "missing")


@pytest.fixture
def hub_repository(tmp_path, monkeypatch):
    """Return the directory that stands for the hub data set owner/name."""
    import datasets

    load_builder = datasets.load_dataset_builder

    def load_local_builder(path, *arguments):
        return load_builder(str(tmp_path / "hub" / path), *arguments, cache_dir=tmp_path / "cache")

    monkeypatch.setattr(datasets.config, "HF_HUB_OFFLINE", True)
    monkeypatch.setattr(datasets.config, "EXTRACTED_DATASETS_PATH", tmp_path / "extracted")
    monkeypatch.setattr(datasets, "load_dataset_builder", load_local_builder)
    (tmp_path / "hub/owner/name").mkdir(parents=True)
    return tmp_path / "hub/owner/name"


def write_card(repository, **metadata):
    (repository / "README.md").write_text(f"---\n{json.dumps(metadata)}\n---\n")


@pytest.mark.parametrize("layout", ["lines", "array", "gzip", "zip", "field"])
def test_hub_json_keeps_the_type_and_text_of_every_value(hub_repository, layout):
    records = [
        {"text": "2024-05-01", "answer": 2**53 + 1, "arguments": {"limit": 1, "unit": None}},
        {"text": "2024-05-02T10:00:00+02:00", "answer": 2.5, "arguments": {"limit": 0.5}},
    ]
    lines = "".join(json.dumps(record) + "\n" for record in records)
    if layout == "gzip":
        (hub_repository / "train.jsonl.gz").write_bytes(gzip.compress(lines.encode()))
    elif layout == "zip":
        with zipfile.ZipFile(hub_repository / "train.zip", "w") as archive:
            archive.writestr("train.jsonl", lines)
    elif layout == "field":
        (hub_repository / "train.json").write_text(json.dumps({"rows": records}, indent=2))
        write_card(hub_repository, configs=[{"config_name": "default", "field": "rows"}])
    else:
        content = lines if layout == "lines" else json.dumps(records)
        (hub_repository / "train.json").write_text(content)
    rows = read_records(Source(Path("owner/name"), "hub"), lambda column: True)
    assert repr([record for _, record in rows]) == repr(records)


def test_hub_csv_keeps_its_text_despite_the_types_in_its_card(hub_repository):
    (hub_repository / "train.csv").write_text("text\n007\n1.50\n")
    write_card(hub_repository, dataset_info={"features": [{"name": "text", "dtype": "float64"}]})
    assert read_texts(Path("owner/name")) == ["007", "1.50"]


def test_hub_name_and_saved_data_set_yield_the_training_split(tmp_path, hub_repository):
    import datasets

    records = [{"text": "training", "editor": "private"}]
    write_json_lines(hub_repository / "train.jsonl", records)
    write_json_lines(hub_repository / "test.jsonl", [{"text": "testing", "editor": "private"}])
    assert read_texts(Path("owner/name")) == ["training"]
    assert read_texts(Path("owner/name::test")) == ["testing"]
    with pytest.raises(HearthlineError, match="has no split 'other', only train, test"):
        read_texts(Path("owner/name::other"))
    datasets.Dataset.from_list(records).save_to_disk(tmp_path / "saved")
    assert read_texts(tmp_path / "saved") == ["training"]
    (tmp_path / "parent").mkdir()
    (tmp_path / "saved").rename(tmp_path / "parent/dev-set")
    assert read_texts(tmp_path / "parent") == ["training"]

    (tmp_path / "hub/owner/table").mkdir()
    (tmp_path / "hub/owner/table/train.csv").write_text("index,text\n0,007\n1,None\n2,1.50\n")
    assert read_texts(Path("owner/table")) == ["007", "None", "1.50"]


def test_saved_data_set_yields_only_the_files_that_its_state_lists(tmp_path):
    import datasets

    datasets.Dataset.from_list([{"text": "stale"}] * 2).save_to_disk(tmp_path, num_shards=2)
    datasets.Dataset.from_list(RECORDS).save_to_disk(tmp_path)
    datasets.load_from_disk(tmp_path).map(lambda row: {"text": row["editor"]})
    assert read_texts(tmp_path) == TEXTS
    (tmp_path / "data-00000-of-00001.arrow").unlink()
    with pytest.raises(HearthlineError, match=r"data-00000-of-00001\.arrow, which is missing"):
        read_texts(tmp_path)
    (tmp_path / "state.json").unlink()
    assert read_texts(tmp_path) == ["stale", "stale"]


@pytest.mark.parametrize("delimiter", ["\t", "|"])
def test_literal_quotes_neither_merge_rows_nor_publish_another_column(tmp_path, delimiter):
    def write_table(texts, last_line=""):
        lines = [f"{text}{delimiter}private\n" for text in ("text", *texts)]
        (tmp_path / "data.tsv").write_text("".join(lines) + last_line)

    texts = ["first", "second", '"opening', "middle", 'length of 5"', "last"]
    for expected in (texts, [*texts, '"Yes," she said']):
        write_table(expected)
        assert read_texts(tmp_path) == expected
    write_table(texts, "incomplete row")
    documents, report = load_documents(tmp_path)
    assert [document.text for document in documents] == ["first", "second", "last"]
    assert "quotes" in report.omissions[0].reason


@pytest.mark.parametrize("name", ["data.jsonl", "data.csv", "data.parquet"])
def test_rejected_completions_are_dropped_and_reported(tmp_path, name):
    records = [
        {"prompt": "question", "completion": answer, "label": answer == "correct"}
        for answer in ("wrong", "wrong", "correct")
    ]
    if name == "data.jsonl":
        write_json_lines(tmp_path / name, records)
    else:
        write_table = pyarrow.csv.write_csv if name == "data.csv" else pyarrow.parquet.write_table
        write_table(pyarrow.Table.from_pylist(records), tmp_path / name)
    (document,), report = load_documents(tmp_path)
    assert "correct" in document.text
    assert [(item.count, "'label' is false" in item.reason) for item in report.omissions] == [
        (2, True)
    ]


def test_class_labels_and_integer_answers_are_kept(tmp_path):
    write_json_lines(tmp_path / "a.jsonl", [{"text": "negative review", "label": False}])
    write_json_lines(tmp_path / "b.jsonl", [{"prompt": "1 - 1", "completion": 0, "label": 2}])
    (text, conversation), report = load_documents(tmp_path)
    assert text.text == "negative review" and conversation.content == "1 - 1\n0"
    assert "'label' other than true" in report.notes[0]


def test_parquet_value_without_a_python_equivalent_drops_only_its_row(tmp_path):
    texts = pyarrow.array([b"a", b"\xe9", b"b", b"c", b"d"]).view(pyarrow.string())
    times = pyarrow.array([0, 0, 0, 2**62, 0], pyarrow.timestamp("us"))
    table = pyarrow.table({"text": texts, "history": times})
    pyarrow.parquet.write_table(table, tmp_path / "data.parquet")
    documents, report = load_documents(tmp_path)
    assert [document.text for document in documents] == ["a", "b", "c", "d"]  # text has no history
    assert report.omissions[0].count == 1


@pytest.mark.parametrize("fields", [(), ("text",)])
def test_table_with_a_text_suffix_is_refused_beside_records(tmp_path, fields):
    write_json_lines(tmp_path / "a.jsonl", RECORDS)
    (tmp_path / "table.txt").write_text(CSV)
    with pytest.raises(HearthlineError, match=r"table\.txt, which would be published whole"):
        read_texts(tmp_path, fields=fields)


@pytest.mark.parametrize("delimiter", [",", ";"])
def test_stray_quotes_publish_no_other_column(tmp_path, delimiter):
    texts = ["text", "first", "second", '"opening', "middle", 'length of 5"', "last"]
    (tmp_path / "data.csv").write_text("".join(f"{text}{delimiter}private\n" for text in texts))
    assert read_texts(tmp_path) == ["first", "second", "last"]


def test_non_finite_number_in_an_unselected_field_has_no_effect(tmp_path):
    records = [record | {"scores": [float("nan"), -float("inf")]} for record in RECORDS]
    (tmp_path / "data.json").write_text(json.dumps(records))
    assert read_texts(tmp_path) == TEXTS
    (tmp_path / "data.json").write_text(json.dumps(records)[:-1])
    with pytest.raises(HearthlineError, match="expected an array"):
        read_texts(tmp_path)


def test_label_0_is_ambiguous_unless_it_is_the_answer(tmp_path):
    write_json_lines(tmp_path / "a.jsonl", [{"prompt": "Q", "completion": "wrong", "label": 0}])
    with pytest.raises(HearthlineError, match="line 1: field 'label' is 0"):
        read_texts(tmp_path)
    assert len(read_texts(tmp_path, fields=("prompt",), answer_field="label")) == 1


@pytest.mark.parametrize("name", ["evaluation", "testing", "evaluation/a", "my Test", "other/a"])
def test_every_name_of_a_test_split_is_skipped(tmp_path, name):
    splits = [{"split": "train", "path": "latest.jsonl"}, {"split": "test", "path": "other/*"}]
    write_card(tmp_path, configs=[{"config_name": "default", "data_files": splits}])
    for stem in ("latest", name):
        write_json_lines(tmp_path / f"{stem}.jsonl", [{"text": stem}])
    assert read_texts(tmp_path) == ["latest"]


@pytest.mark.parametrize(("suffix", "module"), [("xz", lzma), ("bz2", bz2), ("gz", gzip)])
def test_later_compressed_streams_are_never_dropped(tmp_path, suffix, module):
    path, texts = tmp_path / f"data.txt.{suffix}", ["a" * 100_000, "b"]
    first, second = (module.compress(f"{text}\n".encode()) for text in texts)
    for padding in (b"", bytes(4), bytes(2**20)):
        path.write_bytes(first + padding + second + padding)
        assert read_texts(path, text_unit="line") == texts
    for corrupt_stream in (b"?" + second[1:], second[:-1]):
        path.write_bytes(first + corrupt_stream)
        with pytest.raises(HearthlineError, match="cannot read"):
            read_texts(path)


@pytest.mark.parametrize(
    "rows", ["a,private,\nb,private,\n", 'a,private\n"c,private\n5",private\nb,private\n']
)
def test_hub_csv_publishes_no_other_column(hub_repository, rows):
    (hub_repository / "train.csv").write_text(f"text,editor\n{rows}")
    assert read_texts(Path("owner/name")) == ["a", "b"]


def test_hub_csv_with_options_in_its_card_is_neither_retyped_nor_shifted(hub_repository):
    write_card(hub_repository, configs=[{"config_name": "default", "skiprows": 1}])
    (hub_repository / "train.csv").write_text("title\ntext,editor\n007,private\n")
    assert read_texts(Path("owner/name")) == ["007"]
    (hub_repository / "train.csv").write_text("title\ntext,editor\n1,private,\n2,private,\n")
    assert read_texts(Path("owner/name")) == ["1", "2"]


@pytest.mark.parametrize(
    ("options", "header"),
    [
        ({"encoding": "utf-8"}, "\ufeffid,text,email\n"),
        ({"encoding": "latin-1", "quoting": 3}, "id,text,email\n"),
        ({"encoding": "utf-16-le", "quoting": 2}, "编号,text,email\n"),
        ({"column_names": ["id", "text", "email"]}, ""),
        ({"column_names": ["id", "text", "email"], "header": 0}, "\nx,y,z\n"),
        ({"column_names": ["id", "text", "email"], "header": 0}, "x,y,z\n"),
    ],
)
def test_short_rows_of_a_hub_csv_publish_no_other_column(hub_repository, options, header):
    write_card(hub_repository, configs=[{"config_name": "default", **options}])
    text = f"{header}1,é,private\n2,b,private\n3,broken\nline,private\n"
    (hub_repository / "train.csv").write_text(text, options.get("encoding"))
    assert read_texts(Path("owner/name")) == ["é", "b"]
    write_card(hub_repository, configs=[{"config_name": "default", "comment": "#", **options}])
    with pytest.raises(HearthlineError, match="CSV option comment"):
        read_texts(Path("owner/name"))


@pytest.mark.parametrize("name", ["context", "system", "label"])
def test_stray_quotes_publish_no_column_of_another_layout(tmp_path, name):
    (tmp_path / "data.csv").write_text(f'text,{name}\n"c,private\n5",private\na,x\nb,x\n')
    assert read_texts(tmp_path) == ["a", "b"]
    assert len(read_texts(tmp_path, fields=("text", name))) == 3


def test_stray_quotes_are_noticed_despite_trailing_delimiters(tmp_path):
    (tmp_path / "data.csv").write_text('text,editor\n"c,private,\n5",private,\na,x,\nb,x,\n')
    assert read_texts(tmp_path) == ["a", "b"]


def test_splits_of_a_card_are_relative_to_its_data_dir(tmp_path):
    for name in ("a", "b"):
        write_json_lines(tmp_path / "en" / f"{name}.jsonl", [{"text": name}])
    files = [{"split": "train", "path": "a.jsonl"}, {"split": "test", "path": "b.jsonl"}]
    write_card(tmp_path, configs=[{"config_name": "en", "data_dir": "en", "data_files": files}])
    assert read_texts(tmp_path) == ["a"]


def test_delimiters_are_counted_in_the_header_after_a_sep_line(tmp_path):
    rows = '1,"a\nb",x\n2,"c,private\n3,5",private\n4,d,x\n'
    (tmp_path / "data.csv").write_text(f"sep=,\nid,text,editor\n{rows}")
    assert read_texts(tmp_path) == ["a\nb", "d"]


def test_stray_quotes_around_rows_with_extra_commas_publish_no_other_column(tmp_path):
    texts = ["text", "first", "second", '"opening, a', "middle, b", 'c, length of 5"', "last"]
    (tmp_path / "data.csv").write_text("".join(f"{text},private\n" for text in texts))
    assert "private" not in "".join(read_texts(tmp_path))


def test_encoded_answer_that_repeats_its_prompt_publishes_no_metadata(tmp_path):
    messages = [message | {"email": "private"} for message in build_chat("Q")]
    write_json_lines(tmp_path / "data.jsonl", [{"prompt": "Q", "completion": json.dumps(messages)}])
    assert "private" not in "".join(read_texts(tmp_path))


def test_declared_training_file_is_read_whatever_its_directory_is_called(tmp_path):
    splits = [{"split": "train", "path": "software_testing/train.jsonl"}]
    write_card(tmp_path, configs=[{"config_name": "default", "data_files": splits}])
    write_json_lines(tmp_path / splits[0]["path"], [{"text": "a"}])
    assert read_texts(tmp_path) == ["a"]


def test_readme_that_starts_with_a_horizontal_rule_is_no_card(tmp_path):
    (tmp_path / "README.md").write_text("---\nNotes\n---\n")
    write_json_lines(tmp_path / "train.jsonl", [{"text": "a"}])
    assert read_texts(tmp_path) == ["a"]


def test_paragraphs_with_commas_are_one_cell(tmp_path):
    text = "a, b, c\nd, e, f\ng, h"
    (tmp_path / "data.csv").write_text(f'text,editor\n"{text}",private\n')
    assert read_texts(tmp_path) == [text]


@pytest.mark.parametrize("encode", [json.dumps, repr])
@pytest.mark.parametrize("key", ["email", "teléfono"])
def test_unrelated_dialogue_with_metadata_is_dropped(tmp_path, encode, key):
    messages = [message | {key: "private"} for message in build_chat("other")]
    answers = map(encode, [[{"from": "a", "to": "b"}], build_chat("{'a': 1}"), messages])
    write_json_lines(tmp_path / "a.jsonl", [{"prompt": "Q", "completion": a} for a in answers])
    documents, report = load_documents(tmp_path)
    assert len(documents) == 2
    assert "other keys" in report.omissions[0].reason


@pytest.mark.parametrize("files", ["unit_testing/*.jsonl", {"train": "unit_testing/*"}])
def test_wildcard_in_a_card_does_not_publish_a_test_file(tmp_path, files):
    write_card(tmp_path, configs=[{"config_name": "a", "data_files": files}])
    for name in ("train", "test"):
        write_json_lines(tmp_path / "unit_testing" / f"{name}.jsonl", [{"text": name}])
    assert read_texts(tmp_path) == ["train"]


@pytest.mark.parametrize("suffix", ["txt", "csv"])
@pytest.mark.parametrize("selection", [".", "main"])
def test_card_applies_to_text_files_and_to_a_subdirectory(tmp_path, monkeypatch, suffix, selection):
    (tmp_path / "main").mkdir()
    for name in ("a", "b", "test"):
        (tmp_path / f"main/{name}.{suffix}").write_text("text\n" * (suffix == "csv") + name)
    files = {"train": f"main/a.{suffix}", "test": f"main/b.{suffix}"}
    write_card(tmp_path, configs=[{"config_name": "main", "data_files": files}])
    monkeypatch.chdir(tmp_path / selection)
    assert read_texts(Path()) == ["a"]


def test_documentation_with_front_matter_is_no_data_set(tmp_path):
    for name in ("README.md", "testing.md"):
        (tmp_path / name).write_text(f"---\ntitle: {name}\n---\n")
    assert len(read_texts(tmp_path)) == 2


@pytest.mark.parametrize("name", ["train.txt", "train.txt.gz"])
@pytest.mark.parametrize("text", ['{"text": "a", "email": "private"}', "text,email\na,private"])
def test_hub_text_file_with_records_is_refused(hub_repository, name, text):
    compress = gzip.compress if name.endswith(".gz") else bytes
    (hub_repository / name).write_bytes(compress(b"first\nsecond\n"))
    assert read_texts(Path("owner/name")) == ["first", "second"]
    (hub_repository / name).write_bytes(compress(text.encode()))
    with pytest.raises(HearthlineError, match="every field would be published"):
        read_texts(Path("owner/name"), fields=("text",))


@pytest.mark.parametrize("delimiter", [",", "\t"])
def test_cells_that_a_csv_writer_quoted_are_no_merged_rows(tmp_path, delimiter):
    texts = [f"a=[{index},2,3]\nb=f(a,1,2)".replace(",", delimiter) for index in range(2)]
    with (tmp_path / "data.csv").open("w") as file:
        csv.writer(file, delimiter=delimiter).writerows([("id", "text"), *enumerate(texts)])
    assert read_texts(tmp_path) == texts


@pytest.mark.parametrize(
    "files",
    ["test.jsonl", ["train.jsonl", "test.jsonl"], {"holdout": "test.jsonl"}, {"train": "test.*"}],
)
def test_naming_a_test_file_in_a_card_does_not_publish_it(tmp_path, files):
    write_card(tmp_path, configs=[{"config_name": "a", "data_files": files}])
    for name in ("train", "test"):
        write_json_lines(tmp_path / f"{name}.jsonl", [{"text": name}])
    assert read_texts(tmp_path) == ["train"]


@pytest.mark.parametrize("selection", [".", "data"])
@pytest.mark.parametrize("has_card", [False, True])
def test_any_card_or_metadata_identifies_a_data_set_of_records(tmp_path, has_card, selection):
    if has_card:
        write_card(tmp_path, language="en")
    else:
        (tmp_path / "dataset_infos.json").write_text("{}")
    for name in ("train", "test"):
        write_json_lines(tmp_path / "data" / f"{name}.jsonl", [{"text": name}])
    assert read_texts(tmp_path / selection) == ["train"]


def test_metadata_of_records_does_not_apply_to_text_files(tmp_path):
    (tmp_path / "dataset_info.json").write_text("{}")
    (directory := tmp_path / "pages").mkdir()
    (directory / "blood-test.md").write_text("page")
    assert read_texts(directory) == ["page"]


def test_wholly_compressed_parquet_file_is_explained(tmp_path):
    path = tmp_path / "data.parquet.gz"
    pyarrow.parquet.write_table(pyarrow.table({"text": ["a"]}), str(path), compression="gzip")
    assert read_texts(path) == ["a"]
    path.write_bytes(gzip.compress(path.read_bytes()))
    with pytest.raises(HearthlineError, match="decompress it"):
        read_texts(path)


@pytest.mark.parametrize("directory_name", ["data", "software_testing"])
def test_card_with_only_a_license_applies_to_a_subdirectory(tmp_path, directory_name):
    write_card(tmp_path, license="mit")
    for name in ("train", "test"):
        write_json_lines(tmp_path / directory_name / f"{name}.jsonl", [{"text": name}])
    assert read_texts(tmp_path / directory_name) == ["train"]


def test_hub_card_cannot_replace_invalid_bytes(hub_repository):
    write_card(hub_repository, configs=[{"config_name": "default", "encoding_errors": "replace"}])
    (hub_repository / "train.txt").write_bytes("zwölf\n".encode("latin-1"))
    with pytest.raises(HearthlineError, match="decode"):
        read_texts(Path("owner/name"))
