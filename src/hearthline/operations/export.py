"""Writes a round's model as a PEFT adapter directory or as a merged transformers model."""

import shutil
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec
from blake3 import blake3

from hearthline.client.assets import AssetCache
from hearthline.operations.connection import PoolClients
from hearthline.operations.model_card import HUB_NAME_PATTERN, ExportFormat, build_model_card
from hearthline.pool.files import fill_empty_directory
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import BlobRef, Job, ModelSpec

BASE_SUBDIRECTORY = "base"


class ExportResult(msgspec.Struct, frozen=True):
    """Which model was written. Round 0 is the job's initial model."""

    round_number: int
    model_digest: Digest
    output_directory: str
    base_model: str | None  # the hub name or directory that an adapter applies to
    job_number: int = 1
    commit_url: str | None = None  # of a push to the hub


async def export_model(
    connection: PoolClients,
    output_directory: Path,
    *,
    round_number: int | None = None,
    job_number: int | None = None,
    export_format: ExportFormat = ExportFormat.ADAPTER,
    cache_directory: Path | None = None,
) -> ExportResult:
    """Write the model of `round_number` (default: the latest) to the new `output_directory`.

    With `job_number`, the round is one of that job. Every format includes the tokenizer and a
    model card. `ExportFormat.ADAPTER` has a copy of the base model in `base/`.
    """
    from hearthline.model.export_settings import complete_settings  # imports torch

    job, round_number = await _find_model(connection, job_number, round_number)
    model = job.initial_model
    if round_number:
        model = (await connection.coordinator.get_header(round_number)).model
    assets = AssetCache(connection.storage, job, cache_directory)
    spec, base_model = job.model, None
    card = build_model_card(connection.info.pool_id, job, round_number, model.digest, export_format)
    with fill_empty_directory(output_directory):
        cached_directory = await assets.fetch_base_directory()
        base_directory = output_directory.absolute() / BASE_SUBDIRECTORY
        base_directory.mkdir()
        for name in spec.base_files:
            if export_format is ExportFormat.ADAPTER or not _is_weight_file(name):
                shutil.copyfile(cached_directory / name, base_directory / name)
        complete_settings(base_directory)
        # The file that makes an export loadable comes last, so a killed export does not load.
        for path in base_directory.iterdir():
            if not _is_model_file(path.name):
                shutil.copyfile(path, output_directory / path.name)
        (output_directory / "README.md").write_text(card, encoding="utf-8")
        write_adapter = partial(_write_adapter, connection, spec, model, cached_directory)
        if export_format is ExportFormat.MERGED:
            with TemporaryDirectory(dir=output_directory) as name:
                await write_adapter(Path(name), str(cached_directory))
                _write_merged_model(cached_directory, Path(name), base_directory, output_directory)
            shutil.rmtree(base_directory)
        elif export_format is ExportFormat.ADAPTER_ONLY:
            name = "generation_config.json"  # which has the pool's stop tokens
            (base_directory / name).rename(output_directory / name)
            shutil.rmtree(base_directory)
            base_model = spec.name
            # A loader would follow a hub name without its revision, and no valid one has an "@".
            await write_adapter(output_directory, f"see-README.md@{_hash_base_files(spec)}")
        else:
            base_model = spec.name if HUB_NAME_PATTERN.fullmatch(spec.name) else str(base_directory)
            await write_adapter(output_directory, str(_pin_base_directory(base_directory, spec)))
    return ExportResult(
        round_number,
        model.digest,
        str(output_directory),
        base_model,
        job.number,
    )


async def _find_model(
    connection: PoolClients, job_number: int | None, round_number: int | None
) -> tuple[Job, int]:
    """Return the job and the round that the arguments select."""
    if round_number is None:
        round_number = await connection.find_latest_round()
        if job_number is not None:
            await connection.coordinator.get_job(job_number)  # raises unless it exists
            progress = (await connection.coordinator.list_job_progress())[job_number - 1]
            if progress.last_round is not None and progress.last_round < round_number:
                round_number = await connection.find_previous_round(progress.last_round + 1)
            round_number *= round_number >= progress.first_round
    if not round_number:
        job = await connection.coordinator.get_job(job_number) if job_number else None
        return job or connection.info.first_job, 0
    await connection.coordinator.get_header(round_number)  # raises unless the round is final
    job = await connection.fetch_round_job(round_number)
    if job_number not in (None, job.number):
        raise HearthlineError(f"round {round_number} belongs to job {job.number}, not {job_number}")
    return job, round_number


def _is_weight_file(name: str) -> bool:
    return ".safetensors" in name


def _is_model_file(name: str) -> bool:
    """Return whether the base file `name` belongs to the model, and not to its preprocessing.

    Beside an adapter, transformers would load these files as the whole model if PEFT is missing.
    """
    return _is_weight_file(name) or name in ("config.json", "generation_config.json")


def _hash_base_files(spec: ModelSpec) -> str:
    return blake3(msgspec.json.encode(spec.base_files, order="sorted")).hexdigest(8)


def _pin_base_directory(base_directory: Path, spec: ModelSpec) -> Path:
    """Return a path to `base_directory` that an export of another base model cannot reuse.

    An adapter names its base by an absolute path, which outlives a move. A hub name is no
    substitute: transformers ignores its revision, and the hub lacks the pool's stop tokens.
    """
    path = base_directory.with_name(f"{BASE_SUBDIRECTORY}-{_hash_base_files(spec)}")
    try:
        path.symlink_to(BASE_SUBDIRECTORY, target_is_directory=True)
    except OSError:  # the file system has no symbolic links
        shutil.copytree(base_directory, path)
    return path


async def _write_adapter(
    connection: PoolClients,
    spec: ModelSpec,
    model: BlobRef,
    base_directory: Path,
    directory: Path,
    base_name: str,
) -> None:
    from hearthline.model.multimodal import add_checkpoint_names

    path = directory / "adapter_model.safetensors"
    await connection.storage.download_blob(model, path)
    # PEFT's own serialization orders target_modules differently in every process.
    config = {
        "peft_type": "LORA",
        "task_type": "CAUSAL_LM",
        "base_model_name_or_path": base_name,
        "r": spec.rank,
        "lora_alpha": spec.alpha,
        "target_modules": add_checkpoint_names(base_directory, path) or spec.target_modules,
    }
    config_path = directory / "adapter_config.json"
    config_path.write_bytes(msgspec.json.format(msgspec.json.encode(config)) + b"\n")
    shutil.copymode(config_path, path)  # safetensors ignores the umask


def _write_merged_model(
    base_directory: Path, adapter_directory: Path, settings_directory: Path, directory: Path
) -> None:
    """Merge in float32: rounding to 16 bits would erase much of a small adapter."""
    from peft import PeftModel
    from transformers import GenerationConfig

    from hearthline.model.export_settings import declare_merged_weights
    from hearthline.model.multimodal import get_checkpoint_class
    from hearthline.model.network import load_base_model

    base = load_base_model(base_directory, get_checkpoint_class(base_directory))
    model = PeftModel.from_pretrained(base, str(adapter_directory)).merge_and_unload()
    # Saving refuses generation settings that loading accepts.
    model.generation_config = GenerationConfig()  # type: ignore[no-untyped-call]
    saved_directory = adapter_directory / "merged"
    model.save_pretrained(saved_directory)
    config_path = settings_directory / "config.json"
    if model.config.model_type != msgspec.json.decode(config_path.read_bytes())["model_type"]:
        config_path = saved_directory / "config.json"  # only the language model was loaded
    declare_merged_weights(config_path)
    for path in saved_directory.iterdir():
        if _is_weight_file(path.name):
            shutil.copymode(config_path, path)  # safetensors ignores the umask
            path.rename(directory / path.name)
    for path in (settings_directory / "generation_config.json", config_path):
        path.rename(directory / path.name)
