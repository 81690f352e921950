"""Prepares, runs and merges a benchmark on this machine."""

import tempfile
from pathlib import Path

from hearthline.bench.history import read_history
from hearthline.bench.load_report import Report
from hearthline.bench.machine import ProgressCallback, RunProgress, run_machine
from hearthline.bench.prepare import prepare_run
from hearthline.bench.report import build_report
from hearthline.bench.scenario import Scenario
from hearthline.protocol.errors import HearthlineError


def run_benchmark(
    scenario: Scenario,
    report_progress: ProgressCallback = lambda progress: None,
    work_directory: Path | None = None,
) -> Report:
    """Run `scenario` and return its report. Call it from the main thread.

    `work_directory` keeps the run, data and output directories; by default they are deleted.
    A termination signal stops every process and raises KeyboardInterrupt.
    """
    with tempfile.TemporaryDirectory(prefix="hearthline-bench-") as temporary_directory:
        directory = work_directory or Path(temporary_directory)
        run, data, output = (directory / name for name in ("run", "data", "output"))
        prepare_run(run, scenario, (), lambda message: report_progress(RunProgress(message)))
        try:
            run_machine(run, 0, data, output, report_progress)
        except HearthlineError:
            # With a final round to report, the failure is one of the report's violations.
            if not output.exists() or not read_history([output]).final_rounds:
                raise
        return build_report(read_history([output]))
