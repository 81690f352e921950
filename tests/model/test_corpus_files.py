import gzip
import json

import pyarrow.parquet
import pytest

from hearthline.model.corpus_files import (
    MAX_RECORD_LENGTH,
    CorpusOptions,
    list_data_files,
    read_documents,
)
from hearthline.protocol.errors import HearthlineError

TEXTS = ["first\nline", "zwölf\u2028二"]
RECORDS = [{"text": text, "id": index} for index, text in enumerate(TEXTS)]
JSON_LINES = "\n".join(json.dumps(record, ensure_ascii=False) for record in RECORDS)

VALID_FILES = {
    "clean.jsonl": JSON_LINES.encode(),
    "WINDOWS.JSONL": JSON_LINES.replace("\n", "\r\n\r\n").encode("utf-8-sig"),
    "case.ndjson": JSON_LINES.replace('"text"', '"Text"').encode(),
    "blank.jsonl": JSON_LINES.encode() + b'\n{"text": null}\n{"text": " "}\n',
    "array.json": json.dumps(RECORDS, indent=2).encode(),
    "lines.json.gz": gzip.compress(JSON_LINES.encode()),
}
INVALID_FILES = {
    "field.jsonl": (b'\n{"body": "x"}', r"line 2: no field 'text'.*\['body'\] with --field"),
    "array.jsonl": (b'[\n{"text": "x"}\n]', "line 1: .*rename a file with one array to .json"),
    "role.jsonl": (b'{"text": [{"role": " ", "content": "x"}]}', "item 0 .* 'role' and 'content'"),
    "type.jsonl": (b'{"text": 3}', "line 1: field 'text' is 3"),
    "syntax.jsonl": (b'{"text": "x"}\n{"text', "line 2: .*one JSON object"),
    "scalar.jsonl": (b'"x"', "line 1: expected an object"),
    "nesting.jsonl": (b"[" * 100_000, "line 1"),
    "long.jsonl": (b"x" * (MAX_RECORD_LENGTH + 1), "line 1: over"),
    "chat.jsonl": (b'{"text": [{"from": "human"}]}', "item 0 .* 'role' and 'content'"),
    "latin.txt": ("zwölf".encode("latin-1"), "not UTF-8"),
    "wide.txt": ("text".encode("utf-16-le"), "not UTF-8"),
    "truncated.txt.gz": (gzip.compress(b"text")[:-9], "ended before"),
    "table.csv": (b"text\nx", "convert .csv files"),
    "corrupt.parquet": (b"not a Parquet file", "not a valid Parquet file"),
}


def read_texts(path, **options):
    return [document.text for document in read_documents(path, CorpusOptions(**options), str)]


@pytest.mark.parametrize("name", VALID_FILES)
def test_file_variants_give_the_same_documents(tmp_path, name):
    (tmp_path / name).write_bytes(VALID_FILES[name])
    assert read_texts(tmp_path / name) == TEXTS


@pytest.mark.parametrize("name", INVALID_FILES)
def test_invalid_file_is_named_with_the_cause(tmp_path, name):
    content, message = INVALID_FILES[name]
    (tmp_path / name).write_bytes(content)
    with pytest.raises(HearthlineError, match=f"{name}.*{message}"):
        read_texts(tmp_path / name)


def test_parquet_columns_are_selected_and_joined(tmp_path):
    path = tmp_path / "data.parquet"
    pyarrow.parquet.write_table(pyarrow.table({"answer": ["b", None], "Prompt": ["a", "c"]}), path)
    assert read_texts(path, fields=("prompt", "answer")) == ["a\n\nb", "c"]
    with pytest.raises(HearthlineError, match=r"data.parquet: no field 'text'.*'answer'"):
        read_texts(path)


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


def test_directory_search_is_sorted_and_skips_hidden_entries(tmp_path):
    for name in ("b.txt", "a/c.txt", ".git/config", ".DS_Store"):
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).touch()
    assert list_data_files([tmp_path]) == [tmp_path / "a/c.txt", tmp_path / "b.txt"]
    with pytest.raises(HearthlineError, match="missing does not exist"):
        list_data_files([tmp_path / "missing"])


def test_chat_roles_ignore_case_and_an_omitted_message_is_refused(tmp_path):
    def render_user_messages(messages):
        return "".join(message["content"] for message in messages if message["role"] == "user")

    def read_chat(role):
        path = tmp_path / "chat.jsonl"
        path.write_text(json.dumps({"text": [{"role": role, "content": "question"}]}))
        return [item.text for item in read_documents(path, CorpusOptions(), render_user_messages)]

    assert read_chat(" User") == ["question"]
    with pytest.raises(HearthlineError, match=r"line 1: .* omits item 0 .* role is 'human'"):
        read_chat("human")
