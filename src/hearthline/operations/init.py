"""Creates a pool directory from a base model and a corpus."""

import secrets
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import asdict, replace

from hearthline.client.assets import link_base_files
from hearthline.model.calibration import calibrate_model
from hearthline.model.corpus import BuiltSegment, SegmentBuilder
from hearthline.model.corpus_files import CorpusOptions, list_data_files
from hearthline.model.corpus_tokenizer import CorpusTokenizer
from hearthline.model.network import limit_thread_count
from hearthline.model.presets import ModelOptions, get_default_options
from hearthline.model.self_test import compute_self_test
from hearthline.model.standard_library import list_pool_files
from hearthline.operations.base_model import count_parameters, locate_model, store_base_files
from hearthline.operations.progress import ProgressReporter, format_duration
from hearthline.pool import directory as layout
from hearthline.pool.config import PoolConfig, write_config
from hearthline.pool.directory import PoolDirectory, derive_signing_key
from hearthline.pool.files import fill_empty_directory, write_atomically, write_to_store
from hearthline.pool.keys import load_or_create_key
from hearthline.pool.segments import write_segment_record
from hearthline.pool.training_set import map_training_tokens
from hearthline.protocol.arithmetic.tensors import encode_model, encode_tokens
from hearthline.protocol.crypto import PublicKey, get_public_key
from hearthline.protocol.genesis import Genesis
from hearthline.protocol.parameters import Parameters

EVALUATION_TIME_FACTOR = 3  # how much slower than this machine a supported validator may be
MIN_EVALUATION_TIME_MS = 50


def create_pool(
    path: Path,
    *,
    model: str,
    config: PoolConfig,
    data: Sequence[Path] = (),
    validator_count: int = 0,
    validator_keys: Sequence[PublicKey] = (),
    reference_count: int = 3,
    reference_keys: Sequence[PublicKey] = (),
    secret: bytes | None = None,
    evaluation_time_ms: int | None = None,
    revision: str | None = None,
    model_options: ModelOptions | Mapping[str, Any] | None = None,
    corpus_options: CorpusOptions | None = None,
    chat_template: str | None = None,
    report_progress: Callable[[str], None] = lambda message: None,
) -> PoolDirectory:
    """Create a pool in `path`, which must be absent or empty. A failure leaves it that way.

    `model` is a preset, a directory or a hub name. Without `data`, the corpus is the Python
    standard library. Keys are generated for `validator_count` validators and, unless
    `reference_keys` or `config` names reference workers, for `reference_count` of those. The
    evaluation time is measured unless `evaluation_time_ms` or `config` overrides its default.
    A mapping in `model_options` replaces single defaults of the model.
    """
    files = list_data_files(data) or list_pool_files()
    secret = secret or secrets.token_bytes(32)
    with fill_empty_directory(path):
        write_atomically(path / layout.SECRET_FILE, f"{secret.hex()}\n".encode(), mode=0o600)
        if chat_template is not None:
            write_atomically(path / layout.CHAT_TEMPLATE_FILE, chat_template.encode())
        references = [*config.parameters.reference_workers, *reference_keys]
        references = references or _create_keys(path, "reference", reference_count)
        parameters = replace(config.parameters, reference_workers=tuple(dict.fromkeys(references)))
        if evaluation_time_ms is None and (
            parameters.evaluation_time_ms != Parameters().evaluation_time_ms
        ):
            evaluation_time_ms = parameters.evaluation_time_ms
        validators = [*validator_keys, *_create_keys(path, "validator", validator_count)]

        report_progress(f"Loading model {model}")
        name, model_directory = locate_model(model, revision)
        if not isinstance(model_options, ModelOptions):
            defaults = get_default_options(model, count_parameters(model_directory))
            model_options = ModelOptions(**{**asdict(defaults), **(model_options or {})})
        builder = _GenesisBuilder(
            path, secret, name, model_directory, model_options, report_progress
        )
        report_progress(f"Tokenizing {len(files):,} data file(s)")
        built = builder.build_data(files, corpus_options or CorpusOptions(), chat_template)
        report_progress(
            f"Kept {len(built.fingerprints):,} documents and removed {built.duplicate_count:,} "
            "duplicates"
        )
        report_progress("Calibrating with reference training runs")
        genesis = builder.build_genesis(built, parameters, validators, evaluation_time_ms)
        write_config(path / layout.CONFIG_FILE, replace(config, parameters=genesis.parameters))
        write_atomically(path / layout.GENESIS_FILE, msgspec.json.encode(genesis))
    return PoolDirectory(path)


def choose_commit_window_ms(
    window_ms: int, training_time_ms: int, report_line: Callable[[str], None]
) -> int:
    """Return `window_ms`, lengthened for a slow model unless the operator has chosen it.

    The pool's limits follow only reference workers that train their whole shard.
    """
    estimate = f"A shard takes about {format_duration(training_time_ms / 1000)} on one core here"
    required_ms = EVALUATION_TIME_FACTOR * training_time_ms
    if window_ms == Parameters().commit_window_ms and window_ms < required_ms:
        report_line(f"{estimate}, so commit_window_ms is raised to {required_ms}")
        return required_ms
    if window_ms < training_time_ms:
        report_line(
            f"{estimate}, but commit_window_ms is {window_ms}; run the reference workers on "
            "faster hardware, or raise it"
        )
    return window_ms


def _create_keys(pool_path: Path, prefix: str, count: int) -> list[PublicKey]:
    directory = pool_path / layout.NODES_DIRECTORY
    return [
        get_public_key(load_or_create_key(directory / f"{prefix}-{index}" / "key"))
        for index in range(count)
    ]


class _GenesisBuilder:
    """Writes the files that the genesis record names."""

    def __init__(
        self,
        path: Path,
        secret: bytes,
        name: str,
        model_directory: Path,
        options: ModelOptions,
        report_progress: Callable[[str], None],
    ) -> None:
        self._report_progress = report_progress
        self._path, self._secret, self._name, self._options = path, secret, name, options
        self._public_directory = path / layout.PUBLIC_DIRECTORY
        self._base_files = store_base_files(model_directory, self._public_directory)
        # Loading from the stored copies shows that they are all that a client needs.
        self._base_directory = link_base_files(self._base_files, self._public_directory)

    def build_data(
        self, files: Sequence[Path], options: CorpusOptions, chat_template: str | None
    ) -> BuiltSegment:
        """Write the first data segment."""
        tokenizer = CorpusTokenizer(self._base_directory, chat_template)
        batch_shape = (self._options.batch_sequence_count, self._options.sequence_length)
        report_share = ProgressReporter("Tokenizing", self._report_progress).report_share
        builder = SegmentBuilder(self._path, self._secret, tokenizer, batch_shape, (), report_share)
        built = builder.build_segment(files, options, evaluation_batch_count=1)
        write_segment_record(self._path, built.build_record(0, options))
        return built

    def build_genesis(
        self,
        built: BuiltSegment,
        parameters: Parameters,
        validators: Sequence[PublicKey],
        evaluation_time_ms: int | None,
    ) -> Genesis:
        """Calibrate the model on the segment `built` and write the initial model."""
        directory, options = self._public_directory, self._options
        tokens = map_training_tokens(directory, built.segment, options.sequence_length)
        result = calibrate_model(
            self._base_directory,
            tokens,
            options,
            name=self._name,
            base_files=self._base_files,
            report_progress=ProgressReporter("Calibrating", self._report_progress).report_share,
        )
        evaluation_time_ms = evaluation_time_ms or max(
            MIN_EVALUATION_TIME_MS, round(EVALUATION_TIME_FACTOR * result.evaluation_time_ms)
        )
        evaluation_tokens = built.evaluation_batches[0]
        self._report_progress("Recording the answers of the validators' self-test")
        with limit_thread_count(result.network.max_thread_count):
            self_test = compute_self_test(
                result.network, result.adapter, evaluation_tokens, result.reference
            )
        window_ms = choose_commit_window_ms(
            parameters.commit_window_ms, result.training_time_ms, self._report_progress
        )
        parameters = replace(
            parameters, evaluation_time_ms=evaluation_time_ms, commit_window_ms=window_ms
        )
        return Genesis(
            pool_key=get_public_key(derive_signing_key(self._secret)),
            model=result.spec,
            initial_model=write_to_store(encode_model(result.spec, result.adapter), directory),
            data=built.segment,
            evaluation_set=write_to_store(encode_tokens(evaluation_tokens), directory),
            self_test=self_test,
            reference=result.reference,
            parameters=parameters,
            stakes=dict.fromkeys(validators, parameters.minimum_stake),
        )
