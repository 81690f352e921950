"""Writes a round's model as a PEFT adapter directory or as a merged transformers model."""

import re
import shutil
from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec

from hearthline.client.assets import AssetCache
from hearthline.operations.connection import PoolClients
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
    connection: PoolClients,
    output_directory: Path,
    *,
    round_number: int | None = None,
    is_merged: bool = False,
    cache_directory: Path | None = None,
) -> ExportResult:
    """Write the model of `round_number` (default: the latest) to the new `output_directory`.

    Both forms include the tokenizer. An adapter gets a copy of its base model in `base/`.
    """
    genesis = connection.info.genesis
    if round_number is None:
        round_number = await connection.find_latest_round()
    model = genesis.initial_model
    if round_number:
        model = (await connection.coordinator.get_header(round_number)).model
    assets = AssetCache(connection.storage, genesis, cache_directory)
    spec, hub_name = genesis.model, _HUB_NAME_PATTERN.fullmatch(genesis.model.name)
    with fill_empty_directory(output_directory):
        base_directory = await assets.fetch_base_directory()
        # In this order, a killed export loads either correctly or not at all.
        for name in spec.base_files:
            if not _is_model_file(name):
                shutil.copyfile(base_directory / name, output_directory / name)
        if is_merged:
            base_model = None
            with TemporaryDirectory(dir=output_directory) as name:
                await _write_adapter(
                    connection, model, Path(name), base_directory, str(base_directory)
                )
                _write_merged_model(base_directory, Path(name), output_directory)
        else:
            copy_path = output_directory.absolute() / BASE_SUBDIRECTORY
            base_model = spec.name if hub_name else str(copy_path)
            source = hub_name.groups() if hub_name else [base_model]
            await _write_adapter(connection, model, output_directory, base_directory, *source)
            _embed_base_model(base_directory, output_directory)
    return ExportResult(round_number, model.digest, str(output_directory), base_model)


def _is_model_file(name: str) -> bool:
    """Return whether the base file `name` belongs to the model, and not to its preprocessing."""
    return ".safetensors" in name or name in ("config.json", "generation_config.json")


def _embed_base_model(base_directory: Path, directory: Path) -> None:
    """Copy the base model to `base/`, and link its files beside the adapter.

    transformers prefers such files to the name in adapter_config.json, whose revision it ignores,
    and so loads `directory` after a move. PEFT resolves a path against the working directory only.
    """
    shutil.copytree(base_directory, directory / BASE_SUBDIRECTORY, copy_function=shutil.copyfile)
    for path in base_directory.iterdir():
        if _is_model_file(path.name):
            try:
                (directory / path.name).symlink_to(Path(BASE_SUBDIRECTORY, path.name))
            except OSError:  # the file system has no symbolic links
                shutil.copyfile(path, directory / path.name)


async def _write_adapter(
    connection: PoolClients,
    model: BlobRef,
    directory: Path,
    base_directory: Path,
    base_model: str,
    revision: str | None = None,
) -> None:
    spec, path = connection.info.genesis.model, directory / "adapter_model.safetensors"
    await connection.storage.download_blob(model, path)
    targets: tuple[str, ...] | str = spec.target_modules
    if "text_config" in msgspec.json.decode((base_directory / "config.json").read_bytes()):
        from hearthline.model.multimodal import add_checkpoint_names  # imports torch

        targets = add_checkpoint_names(base_directory, path) or targets
    # PEFT's own serialization orders target_modules differently in every process.
    config = {
        "peft_type": "LORA",
        "task_type": "CAUSAL_LM",
        "base_model_name_or_path": base_model,
        "revision": revision,
        "r": spec.rank,
        "lora_alpha": spec.alpha,
        "target_modules": targets,
    }
    text = msgspec.json.format(msgspec.json.encode(config)) + b"\n"
    (directory / "adapter_config.json").write_bytes(text)


def _write_merged_model(base_directory: Path, adapter_directory: Path, directory: Path) -> None:
    """Merge in float32: rounding to 16 bits would erase much of a small adapter."""
    from peft import PeftModel  # exporting an adapter needs no torch

    from hearthline.model.multimodal import get_checkpoint_class
    from hearthline.model.network import load_base_model

    base = load_base_model(base_directory, get_checkpoint_class(base_directory))
    model = PeftModel.from_pretrained(base, str(adapter_directory))
    model.merge_and_unload().save_pretrained(directory)
