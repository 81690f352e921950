"""Finds a base model's files and copies them into a pool."""

import json
import shutil
from pathlib import Path

from huggingface_hub import snapshot_download

from hearthline.client.assets import BASE_FILE_PATTERN
from hearthline.model.corpus.sources import check_not_pointer
from hearthline.model.hub import access_hub
from hearthline.model.library_errors import explain_library_errors
from hearthline.model.loading import WEIGHT_PATTERN, count_weights
from hearthline.model.presets import PRESETS, get_preset_directory
from hearthline.pool.files import create_temporary_file, move_to_store, write_to_store
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import BlobRef

_FILE_PATTERNS = [WEIGHT_PATTERN, "model.safetensors.index.json", "config.json"]
_FILE_PATTERNS += ["generation_config.json", "tokenizer*", "special_tokens_map.json", "vocab.*"]
_FILE_PATTERNS += ["added_tokens.json", "merges.txt", "chat_template.*", "*.model", "*.tiktoken"]
_FILE_PATTERNS += ["tekken.json", "*processor_config.json", "adapter_config.json"]
_NAMED_TEMPLATE_PATTERN = "additional_chat_templates/*.jinja"
_NESTED_PATTERNS = ["*/*.safetensors", "*/*.json", "*/*.txt", "*/*.model", "*/*.tiktoken"]


def locate_model(model: str, revision: str | None) -> tuple[str, Path]:
    """Return the public name and the directory of a preset, a directory or a hub model.

    A hub model is downloaded, and its name includes the commit that `revision` resolves to.
    """
    if revision is not None and (model in PRESETS or Path(model).is_dir()):
        raise HearthlineError(f"--revision applies only to hub models, and {model} is local")
    if model in PRESETS:
        return model, get_preset_directory(model)
    if Path(model).is_dir():
        return Path(model).resolve().name, Path(model)
    with access_hub(
        f"model {model!r} is not a preset ({', '.join(PRESETS)}) or a directory, and "
        "downloading it from the Hugging Face Hub failed"
    ):
        directory = snapshot_download(
            model,
            revision=revision,
            allow_patterns=[*_FILE_PATTERNS, _NAMED_TEMPLATE_PATTERN],
            ignore_patterns=_NESTED_PATTERNS,
        )
    return f"{model}@{Path(directory).name}", Path(directory)


def store_base_files(
    directory: Path, public_directory: Path, chat_template: str | None = None
) -> dict[str, BlobRef]:
    """Copy the configuration, weights and tokenizer in `directory` to `public_directory`.

    `chat_template` replaces the tokenizer's own, so that exports have it too.
    """
    if (directory / "adapter_config.json").exists():  # any weights beside it are only its base
        raise HearthlineError(
            f"{directory} has an adapter_config.json; give a whole Hugging Face model, not an "
            "adapter, such as the output of `hearthline export --merged`"
        )
    if not (directory / "config.json").is_file():
        raise HearthlineError(
            f"{directory} has no config.json; give a whole Hugging Face model, not an adapter"
        )
    if not any(directory.glob(WEIGHT_PATTERN)):
        raise HearthlineError(
            f"{directory} has no model.safetensors, and pickled weights are never loaded; "
            "save the model again with save_pretrained"
        )
    base_files = {}
    for path in sorted({path for pattern in _FILE_PATTERNS for path in directory.glob(pattern)}):
        if path.is_file() and BASE_FILE_PATTERN.fullmatch(path.name):
            check_not_pointer(path)
            with create_temporary_file(public_directory) as temporary_path:
                shutil.copyfile(path, temporary_path)
                base_files[path.name] = move_to_store(temporary_path, public_directory)
    if chat_template:
        base_files.pop("chat_template.json", None)
        base_files["chat_template.jinja"] = write_to_store(chat_template.encode(), public_directory)
    elif any(directory.glob(_NAMED_TEMPLATE_PATTERN)):
        base_files.pop("chat_template.jinja", None)  # it would take precedence
        config = _inline_chat_templates(directory)
        base_files["tokenizer_config.json"] = write_to_store(config, public_directory)
    return base_files


def _inline_chat_templates(directory: Path) -> bytes:
    """Return tokenizer_config.json with all named templates: base files have no subdirectory."""
    default_path = directory / "chat_template.jinja"
    paths = {"default": default_path} if default_path.exists() else {}
    paths |= {path.stem: path for path in sorted(directory.glob(_NAMED_TEMPLATE_PATTERN))}
    with explain_library_errors(f"cannot read the chat templates in {directory}"):
        config = json.loads((directory / "tokenizer_config.json").read_bytes())
        config["chat_template"] = [
            {"name": name, "template": path.read_text("utf-8")} for name, path in paths.items()
        ]
    return json.dumps(config).encode()


def count_parameters(directory: Path) -> int:
    """Return the number of weights in the model `directory`, which the operator has named."""
    for path in directory.glob(WEIGHT_PATTERN):
        check_not_pointer(path)
    return count_weights(directory)
