"""Measures the exact match of a pool's models on the user's own examples."""

import asyncio
from collections.abc import Callable
from pathlib import Path
from tempfile import TemporaryDirectory

from hearthline.client.assets import get_default_cache_directory
from hearthline.model.answers import (
    Answer,
    AnswerGenerator,
    Example,
    group_examples,
    read_examples,
)
from hearthline.model.corpus.options import CorpusOptions, DataReport
from hearthline.model.corpus.sources import list_sources
from hearthline.model.loading import explain_job_errors
from hearthline.operations.connection import PoolClients
from hearthline.operations.export import BASE_SUBDIRECTORY, export_model
from hearthline.operations.watch import PublishedModel
from hearthline.protocol.genesis import Job


class ModelEvaluator:
    """Answers the prompts in `data_path`, and keeps one job's base model in memory."""

    def __init__(
        self,
        data_path: Path,
        options: CorpusOptions,
        cache_directory: Path | None,
        device: str,
        report_progress: Callable[[str], None],
    ) -> None:
        self._sources = list_sources([data_path], options, report := DataReport())
        self._options = options
        self._cache_directory = cache_directory or get_default_cache_directory()
        self._device = device
        self._report_progress = report_progress
        self._job: Job | None = None
        self._generator: AnswerGenerator | None = None
        self._examples: list[Example] = []
        self._report_omissions(report)

    async def evaluate_model(self, connection: PoolClients, model: PublishedModel) -> list[Answer]:
        """Return the answers of `model`, in the order of the file."""
        self._cache_directory.mkdir(parents=True, exist_ok=True)
        with TemporaryDirectory(dir=self._cache_directory, prefix="watch-") as name:
            if self._generator is None or self._job != model.job:
                self._generator = None  # frees the base model of the job before
                self._generator = await self._load_job(connection, model.job, Path(name, "export"))
                self._job = model.job
            await connection.storage.download_blob(model.blob, path := Path(name, "model"))
            self._generator.load_adapter(path)
        answers: dict[int, Answer] = {}
        for indexes in group_examples(self._examples):
            batch = [self._examples[index] for index in indexes]
            batch_answers = await asyncio.to_thread(self._generator.generate_answers, batch)
            answers.update(zip(indexes, batch_answers, strict=True))
        return [answers[index] for index in range(len(answers))]

    async def _load_job(
        self, connection: PoolClients, job: Job, directory: Path
    ) -> AnswerGenerator:
        await export_model(
            connection,
            directory,
            round_number=0,
            job_number=job.number,
            cache_directory=self._cache_directory,
        )
        base_directory, report = directory / BASE_SUBDIRECTORY, DataReport()
        self._examples = read_examples(self._sources, self._options, base_directory, report)
        self._report_progress(
            f"Job {job.number} ({job.model.name}): {len(self._examples):,} examples, "
            f"from the fields {', '.join(report.fields)}"
        )
        self._report_omissions(report)
        with explain_job_errors(job):
            return AnswerGenerator(directory, base_directory, self._device)

    def _report_omissions(self, report: DataReport) -> None:
        for item in report.omissions:
            self._report_progress(f"Dropped {item.count:,}: {item.reason}{item.location_suffix}")
