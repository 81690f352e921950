"""Creates a pool directory from a base model and a corpus."""

import secrets
from collections.abc import Callable, Collection, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import asdict, replace

from hearthline.client.assets import link_base_files
from hearthline.coordinator.addresses import compile_address_pattern
from hearthline.model.calibration import calibrate_model
from hearthline.model.corpus.builder import BuiltSegment, SegmentBuilder, SegmentPlan
from hearthline.model.corpus.options import CorpusOptions, DataReport
from hearthline.model.corpus.other_jobs import OtherJobs
from hearthline.model.corpus.sources import PUBLIC_CORPUS_NOTE, Source, list_sources
from hearthline.model.corpus.tokenizer import CorpusTokenizer
from hearthline.model.presets import ModelOptions, get_default_options
from hearthline.model.standard_library import list_pool_files
from hearthline.operations.base_model import count_parameters, locate_model, store_base_files
from hearthline.operations.pace_defaults import (
    choose_commit_window_ms,
    choose_shard_limit,
    drop_extra_evidence,
    fit_evaluation_time,
    fit_new_task_steps,
    fit_replay_time,
    fit_windows,
    report_replay_limits,
)
from hearthline.operations.pay_defaults import fit_pay_defaults
from hearthline.operations.progress import ProgressReporter
from hearthline.pool import directory as layout
from hearthline.pool.config import PoolConfig, write_config
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.files import fill_empty_directory, write_atomically, write_to_store
from hearthline.pool.keys import load_or_create_key
from hearthline.pool.segments import stamp_data_source
from hearthline.pool.training_set import sample_training_rows
from hearthline.protocol.arithmetic.tensors import encode_model, encode_tokens
from hearthline.protocol.committees.sizes import fit_committee_size
from hearthline.protocol.crypto import PublicKey, derive_signing_key, get_public_key
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import Configuration, Genesis, Job, ModelSpec
from hearthline.protocol.parameters import Parameters

FORECAST_ROUND_COUNT = 50  # rounds for which held-out data is sized, unless max_rounds is set

_CALIBRATION_TOKEN_COUNT = 2**23


class JobRequest(NamedTuple):
    """What the operator has chosen about a job; see `create_pool`."""

    model: str
    sources: Sequence[Source]
    corpus_options: CorpusOptions
    model_options: ModelOptions | Mapping[str, Any] | None
    revision: str | None
    chat_template: str | None
    fixed_parameters: Collection[str]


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
    fixed_parameters: Collection[str] = (),
    revision: str | None = None,
    model_options: ModelOptions | Mapping[str, Any] | None = None,
    corpus_options: CorpusOptions | None = None,
    chat_template: str | None = None,
    data_report: DataReport | None = None,
    report_progress: Callable[[str], None] = lambda message: None,
) -> PoolDirectory:
    """Create a pool in `path`, which must be absent or empty. A failure leaves it that way.

    `model` is a preset, a directory or a hub name. Without `data`, the corpus is the Python
    standard library. Keys are generated for `validator_count` validators and, unless
    `reference_keys` or `config` names reference workers, for `reference_count` of those.
    Parameters at their default are adapted to the model, the data and the validators, except those
    named in `fixed_parameters`. A mapping in `model_options` replaces single defaults of the model.
    `data_report` receives what was kept and dropped.
    """
    corpus_options, report = corpus_options or CorpusOptions(), data_report or DataReport()
    sources = list_job_sources(data, corpus_options, report)
    parameters = config.parameters
    compile_address_pattern(parameters.payout_address_pattern)
    fixed_names = {*fixed_parameters, *list_changed_names(parameters)}
    if evaluation_time_ms:
        parameters = replace(parameters, evaluation_time_ms=evaluation_time_ms)
        fixed_names.add("evaluation_time_ms")
    secret = secret or secrets.token_bytes(32)
    with fill_empty_directory(path):
        write_atomically(path / layout.SECRET_FILE, f"{secret.hex()}\n".encode(), mode=0o600)
        if chat_template is not None:
            write_atomically(path / layout.CHAT_TEMPLATE_FILE, chat_template.encode())
        references = [*parameters.reference_workers, *reference_keys]
        references = references or _create_keys(path, "reference", reference_count)
        parameters = replace(parameters, reference_workers=tuple(dict.fromkeys(references)))
        validators = [*validator_keys, *_create_keys(path, "validator", validator_count)]
        parameters = fit_committee_size(parameters, len(set(validators)))  # as each round does
        if "quorum_size" not in fixed_names:
            parameters = fit_quorum_size(parameters, len(set(validators)), report_progress)

        request = JobRequest(
            model, sources, corpus_options, model_options, revision, chat_template, fixed_parameters
        )
        job, parameters = build_job(
            path,
            secret,
            request,
            parameters,
            fixed_names,
            len(set(validators)),
            report,
            report_progress,
        )
        assert job.reference is not None and job.replay_test is not None
        genesis = Genesis(
            pool_key=get_public_key(derive_signing_key(secret)),
            model=job.model,
            initial_model=job.initial_model,
            data=job.data,
            evaluation_set=job.evaluation_set,
            stakes=dict.fromkeys(validators, parameters.minimum_stake),
            configuration=Configuration(
                parameters=parameters,
                reference=job.reference,
                self_test=job.self_test,
                replay_test=job.replay_test,
            ),
        )
        write_config(path / layout.CONFIG_FILE, replace(config, parameters=parameters))
        stamp_data_source(path)
        write_atomically(path / layout.UNSTARTED_FILE, b"")
        write_atomically(path / layout.GENESIS_FILE, msgspec.json.encode(genesis))
    return PoolDirectory(path)


def list_job_sources(
    data: Sequence[Path], options: CorpusOptions, report: DataReport
) -> list[Source]:
    """Return the sources in `data`, or else those of the built-in corpus."""
    sources = list_sources(data or list_pool_files(), options, report)
    if not data:
        report.notes.append(f"The built-in corpus {PUBLIC_CORPUS_NOTE}")
    return sources


def build_job(
    path: Path,
    secret: bytes,
    request: JobRequest,
    parameters: Parameters,
    fixed_names: Collection[str],
    validator_count: int,
    report: DataReport,
    report_progress: Callable[[str], None],
    other_jobs: OtherJobs | None = None,
) -> tuple[Job, Parameters]:
    """Write a job's files into the pool directory `path`, and fit `parameters` to the job."""
    model, sources, corpus_options, model_options, revision, chat_template, fixed_parameters = (
        request
    )
    report_progress(f"Loading model {model}")
    name, model_directory = locate_model(model, revision)
    if isinstance(model_options, ModelOptions):
        model_options = asdict(model_options)
    defaults = get_default_options(model, count_parameters(model_directory))
    options = ModelOptions(**{**asdict(defaults), **(model_options or {})})
    options = _merge_training_options(options, parameters, fixed_parameters)
    builder = _JobBuilder(path, secret, name, model_directory, chat_template, report_progress)

    report_progress(f"Tokenizing {len(sources):,} data file(s)")
    round_count = parameters.max_rounds or FORECAST_ROUND_COUNT
    plan = SegmentPlan(
        batch_sequence_count=options.batch_sequence_count,
        sequence_length=options.sequence_length,
        is_length_fixed="sequence_length" in (model_options or ()),
        forecast_batch_count=round_count * (parameters.scoring.gradient_batch_count + 1),
        evaluation_batch_count=1,
        is_batch_size_fixed="batch_sequence_count" in (model_options or ()),
        min_batch_count=2 * round_count,
    )
    built = builder.build_data(sources, corpus_options, plan, report, other_jobs)
    if "gradient_batch_count" not in fixed_names:
        batch_count = built.segment.held_out_batch_count
        parameters = fit_gradient_batch_count(
            parameters, batch_count // round_count, report_progress
        )

    report_progress("Calibrating with reference training runs, which can take minutes")
    batch_size, length = built.evaluation_batches[0].shape
    options = replace(options, sequence_length=length, batch_sequence_count=batch_size)
    return builder.build_job(built, options, parameters, validator_count, fixed_names)


def list_changed_names(parameters: Parameters) -> list[str]:
    """Return the names of the `parameters` that differ from their defaults."""
    values, defaults = (asdict(item) | asdict(item.scoring) for item in (parameters, Parameters()))
    return [name for name, value in values.items() if value != defaults[name]]


def _merge_training_options(
    options: ModelOptions, parameters: Parameters, fixed_names: Collection[str]
) -> ModelOptions:
    """Return `options` with the training parameters in `fixed_names`, which tuning then keeps."""
    for name, value in asdict(parameters.training).items():
        if name in fixed_names and name in options.__struct_fields__:
            if (option_value := getattr(options, name)) not in (None, value):
                raise HearthlineError(f"{name} is set to both {option_value} and {value}")
            options = replace(options, **{name: value})
    return options


def fit_quorum_size(
    parameters: Parameters, validator_count: int, report_line: Callable[[str], None]
) -> Parameters:
    """Lower the quorum to a majority of `validator_count`, if they cannot fill a committee."""
    majority = validator_count // 2 + 1
    if not 0 < validator_count < parameters.committee_size or majority >= parameters.quorum_size:
        return parameters
    report_line(
        f"quorum_size is {majority}, a majority of the {validator_count} validator(s); "
        f"raise it toward {parameters.quorum_size} as others join"
    )
    return replace(parameters, quorum_size=majority)


def fit_gradient_batch_count(
    parameters: Parameters, batches_per_round: int, report_line: Callable[[str], None]
) -> Parameters:
    """Let a round use at most `batches_per_round` held-out batches, of which the step needs one."""
    batch_count = max(1, batches_per_round - 1)
    if batch_count >= parameters.scoring.gradient_batch_count:
        return parameters
    report_line(
        f"gradient_batch_count is {batch_count}, so that the held-out data lasts; with more data, "
        f"{parameters.scoring.gradient_batch_count} gives more accurate scores"
    )
    return replace(
        parameters, scoring=replace(parameters.scoring, gradient_batch_count=batch_count)
    )


def _create_keys(pool_path: Path, prefix: str, count: int) -> list[PublicKey]:
    directory = pool_path / layout.NODES_DIRECTORY
    return [
        get_public_key(load_or_create_key(directory / f"{prefix}-{index}" / "key"))
        for index in range(count)
    ]


class _JobBuilder:
    """Writes the files that a job names."""

    def __init__(
        self,
        path: Path,
        secret: bytes,
        name: str,
        model_directory: Path,
        chat_template: str | None,
        report_progress: Callable[[str], None],
    ) -> None:
        self._report_progress = report_progress
        self._path, self._secret, self._name = path, secret, name
        self._public_directory = path / layout.PUBLIC_DIRECTORY
        self._base_files = store_base_files(model_directory, self._public_directory, chat_template)
        # Loading from the stored copies shows that they are all that a client needs.
        self._base_directory = link_base_files(self._base_files, self._public_directory)

    def build_data(
        self,
        sources: Sequence[Source],
        options: CorpusOptions,
        plan: SegmentPlan,
        report: DataReport,
        other_jobs: OtherJobs | None,
    ) -> BuiltSegment:
        """Write the first data segment."""
        tokenizer = CorpusTokenizer(self._base_directory)
        report_share = ProgressReporter("Tokenizing", self._report_progress).report_share
        builder = SegmentBuilder(
            self._path,
            self._secret,
            tokenizer,
            plan,
            report,
            other_jobs=other_jobs,
            report_progress=report_share,
        )
        built = builder.build_segment(sources, options)
        for line in report.list_lines():
            self._report_progress(line)
        return built

    def build_job(
        self,
        built: BuiltSegment,
        options: ModelOptions,
        parameters: Parameters,
        validator_count: int,
        fixed_names: Collection[str],
    ) -> tuple[Job, Parameters]:
        """Calibrate the model on the segment `built` and write the initial model."""
        directory, length = self._public_directory, built.sequence_length
        (evaluation_tokens,) = built.evaluation_batches
        report_line = self._report_progress

        def limit_shard_size(
            spec: ModelSpec, measured_time_ms: int, gradient_s: float
        ) -> int | None:
            if options.shard_sequence_count is not None:
                return None
            timed = fit_evaluation_time(parameters, measured_time_ms, fixed_names)
            timed = fit_replay_time(timed, gradient_s, fixed_names)
            return choose_shard_limit(spec, timed, validator_count, fixed_names, report_line)

        result = calibrate_model(
            self._base_directory,
            options,
            parameters,
            name=self._name,
            base_files=self._base_files,
            training_tokens=sample_training_rows(
                directory, built.segment, length, _CALIBRATION_TOKEN_COUNT // length
            ),
            training_sequence_count=built.segment.training_sequence_count,
            evaluation_tokens=evaluation_tokens,
            report_progress=ProgressReporter("Calibrating", report_line).report_share,
            limit_shard_size=limit_shard_size,
        )
        parameters = result.configuration.parameters
        if not result.network.is_small:
            parameters = drop_extra_evidence(parameters, validator_count, fixed_names)
        if result.is_new_task:
            parameters = fit_new_task_steps(parameters, fixed_names)
        parameters = fit_evaluation_time(parameters, result.evaluation_time_ms, fixed_names)
        window_ms = choose_commit_window_ms(
            parameters.commit_window_ms,
            "commit_window_ms" in fixed_names,
            result.training_time_ms,
            report_line,
        )
        parameters = replace(parameters, commit_window_ms=window_ms)
        if options.shard_sequence_count is not None:
            fixed_names = {*fixed_names, "shard_sequence_count"}
        parameters = fit_replay_time(parameters, result.gradient_time_s, fixed_names)
        parameters = fit_windows(
            result.spec, parameters, result.training_time_ms, validator_count, fixed_names
        )
        parameters = fit_pay_defaults(result.spec, parameters, validator_count, fixed_names)
        report_replay_limits(result.spec, parameters, validator_count, fixed_names, report_line)
        job = Job(
            number=1,
            model=result.spec,
            initial_model=write_to_store(encode_model(result.spec, result.adapter), directory),
            data=built.segment,
            evaluation_set=write_to_store(encode_tokens(evaluation_tokens), directory),
            self_test=result.configuration.self_test,
            replay_test=result.configuration.replay_test,
            reference=result.configuration.reference,
        )
        return job, parameters
