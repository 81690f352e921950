"""Writes a round's model as a PEFT adapter directory or as a merged transformers model."""

import re
import shutil
from collections.abc import Iterable
from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec

from hearthline.client.assets import AssetCache
from hearthline.operations.connection import Connection
from hearthline.pool.files import fill_empty_directory
from hearthline.protocol.crypto import Digest
from hearthline.protocol.genesis import BlobRef

BASE_SUBDIRECTORY = "base"

_HUB_NAME_PATTERN = re.compile(r"(.+)@([0-9a-f]{40})")


class ExportResult(msgspec.Struct, frozen=True):
    """Which model was written. Round 0 is the initial model."""

    round_number: int
    model_digest: Digest
    output_directory: str
    base_model: str | None  # the hub name or directory that an adapter applies to


async def export_model(
    connection: Connection,
    output_directory: Path,
    *,
    round_number: int | None = None,
    is_merged: bool = False,
    cache_directory: Path | None = None,
) -> ExportResult:
    """Write the model of `round_number` (default: the latest) to the new `output_directory`.

    An adapter whose base model is not on the Hugging Face Hub gets a copy of it in `base/`.
    """
    genesis = connection.info.genesis
    if round_number is None:
        round_number = await connection.find_latest_round()
    model = genesis.initial_model
    if round_number:
        model = (await connection.coordinator.get_header(round_number)).model
    assets = AssetCache(connection.storage, genesis, cache_directory)
    with fill_empty_directory(output_directory):
        if is_merged:
            base_model, base_directory = None, await assets.fetch_base_directory()
            with TemporaryDirectory(dir=output_directory) as name:
                await _write_adapter(connection, model, Path(name), str(base_directory))
                _write_merged_model(base_directory, Path(name), output_directory)
        elif hub_name := _HUB_NAME_PATTERN.fullmatch(genesis.model.name):
            base_model = genesis.model.name
            await _write_adapter(connection, model, output_directory, hub_name[1], hub_name[2])
        else:
            base_model = str(output_directory.absolute() / BASE_SUBDIRECTORY)
            _copy_files((await assets.fetch_base_directory()).iterdir(), Path(base_model))
            await _write_adapter(connection, model, output_directory, base_model)
    return ExportResult(round_number, model.digest, str(output_directory), base_model)


async def _write_adapter(
    connection: Connection,
    model: BlobRef,
    directory: Path,
    base_model: str,
    revision: str | None = None,
) -> None:
    spec = connection.info.genesis.model
    # PEFT's own serialization orders target_modules differently in every process.
    config = {
        "peft_type": "LORA",
        "task_type": "CAUSAL_LM",
        "base_model_name_or_path": base_model,
        "revision": revision,
        "r": spec.rank,
        "lora_alpha": spec.alpha,
        "target_modules": spec.target_modules,
    }
    text = msgspec.json.format(msgspec.json.encode(config)) + b"\n"
    (directory / "adapter_config.json").write_bytes(text)
    await connection.storage.download_blob(model, directory / "adapter_model.safetensors")


def _write_merged_model(base_directory: Path, adapter_directory: Path, directory: Path) -> None:
    """Merge in float32: rounding to 16 bits would erase much of a small adapter."""
    from peft import PeftModel  # exporting an adapter needs no torch

    from hearthline.model.network import load_base_model

    model = PeftModel.from_pretrained(load_base_model(base_directory), str(adapter_directory))
    model.merge_and_unload().save_pretrained(directory)
    tokenizer_files = [
        path
        for path in base_directory.iterdir()
        if ".safetensors" not in path.name and not (directory / path.name).exists()
    ]
    _copy_files(tokenizer_files, directory)


def _copy_files(paths: Iterable[Path], directory: Path) -> None:
    directory.mkdir(exist_ok=True)
    for path in paths:
        shutil.copyfile(path, directory / path.name)
