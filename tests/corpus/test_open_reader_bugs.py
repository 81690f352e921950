"""Files that the readers still misread."""

import json

import pytest

from hearthline.protocol.errors import HearthlineError
from tests.corpus.test_readers import read_texts, write_card
from tests.support.corpus import build_chat, write_json_lines


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="merged rows are not recognized")
def test_stray_quotes_around_rows_with_extra_commas_publish_no_other_column(tmp_path):
    texts = ["text", "first", "second", '"opening, a', "middle, b", 'c, length of 5"', "last"]
    (tmp_path / "data.csv").write_text("".join(f"{text},private\n" for text in texts))
    assert "private" not in "".join(read_texts(tmp_path))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="such an answer stays text")
def test_encoded_answer_that_repeats_its_prompt_publishes_no_metadata(tmp_path):
    messages = [message | {"email": "private"} for message in build_chat("Q")]
    write_json_lines(tmp_path / "data.jsonl", [{"prompt": "Q", "completion": json.dumps(messages)}])
    assert "private" not in "".join(read_texts(tmp_path))


@pytest.mark.xfail(strict=True, raises=HearthlineError, reason="a name overrides the card")
def test_declared_training_file_is_read_whatever_its_directory_is_called(tmp_path):
    splits = [{"split": "train", "path": "software_testing/train.jsonl"}]
    write_card(tmp_path, configs=[{"config_name": "default", "data_files": splits}])
    write_json_lines(tmp_path / splits[0]["path"], [{"text": "a"}])
    assert read_texts(tmp_path) == ["a"]


@pytest.mark.xfail(strict=True, raises=HearthlineError, reason="it is parsed as a card")
def test_readme_that_starts_with_a_horizontal_rule_is_no_card(tmp_path):
    (tmp_path / "README.md").write_text("---\nNotes\n---\n")
    write_json_lines(tmp_path / "train.jsonl", [{"text": "a"}])
    assert read_texts(tmp_path) == ["a"]
