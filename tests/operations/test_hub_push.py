"""`export --push` changes only the files that it wrote, and publishes nothing by surprise."""

from contextlib import suppress

import pytest

from hearthline.operations.hub_push import prepare_repository, push_export
from hearthline.protocol.errors import HearthlineError
from tests.support.mock_hub import serve_hub


def push_adapter(directory):
    (directory / "adapter_config.json").write_text("{}")
    push_export(directory, prepare_repository("owner/model"), "Job 1, round 1")


def test_second_push_keeps_the_owners_files(tmp_path, monkeypatch):
    with serve_hub(monkeypatch) as hub:
        push_adapter(tmp_path)
        hub.files["eval_results.json"] = b"{}"
        push_adapter(tmp_path)
    assert "eval_results.json" in hub.files


def test_first_push_to_a_public_repository_is_refused_or_noted(
    tmp_path, monkeypatch, capsys, caplog
):
    with serve_hub(monkeypatch) as hub:
        answer_request = hub.answer_request

        def answer_as_public_repository(path, body):
            if path == "/api/repos/create":
                return 409, {"error": "the repository exists", "url": f"{hub.url}/owner/model"}
            status, value = answer_request(path, body)
            return status, value | {"private": False}

        hub.answer_request = answer_as_public_repository
        with suppress(HearthlineError):
            push_adapter(tmp_path)
    notes = "".join([*capsys.readouterr(), *caplog.messages])
    assert not hub.files or "is public" in notes


def test_push_after_release_0_5_0_deletes_only_what_an_export_can_have(tmp_path, monkeypatch):
    with serve_hub(monkeypatch) as hub:
        hub.files = dict.fromkeys(["model.safetensors", "config.json", "eval_results.json"], b"{}")
        hub.files[".hearthline"] = b"Written by hearthline export.\n"
        push_adapter(tmp_path)
    assert hub.files.keys() == {".hearthline", "adapter_config.json", "eval_results.json"}


def test_push_after_release_0_5_0_replaces_any_file_that_the_export_has(tmp_path, monkeypatch):
    with serve_hub(monkeypatch) as hub:
        hub.files = {"tekken.json": b"old", ".hearthline": b"Written by hearthline export.\n"}
        (tmp_path / "tekken.json").write_text("{}")
        push_adapter(tmp_path)
    assert hub.files["tekken.json"] == b"{}"


def test_push_does_not_overwrite_a_file_of_the_owner(tmp_path, monkeypatch):
    with serve_hub(monkeypatch) as hub:
        push_adapter(tmp_path)
        hub.files["config.json"] = b"the owner's"
        (tmp_path / "config.json").write_text("{}")
        with pytest.raises(HearthlineError, match=r"would replace 'config\.json'"):
            push_adapter(tmp_path)
    assert hub.files["config.json"] == b"the owner's"
