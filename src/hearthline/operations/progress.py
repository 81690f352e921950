"""Progress lines, with a time estimate, for the steps of an operation that can take minutes."""

from collections.abc import Callable

from hearthline.timing import REPORT_INTERVAL_S


def format_duration(duration_s: float) -> str:
    """Return `duration_s` in whole seconds or, from two minutes on, in whole minutes."""
    return f"{duration_s:.0f} s" if duration_s < 120 else f"{duration_s / 60:.0f} min"


class ProgressReporter:
    """Passes a line about the step `name` to `report_line`, less often as the step goes on."""

    def __init__(self, name: str, report_line: Callable[[str], None]) -> None:
        self._name = name
        self._report_line = report_line
        self._next_report_s = REPORT_INTERVAL_S
        self._elapsed_s = 0.0

    def report_share(self, share: float, elapsed_s: float) -> None:
        """Note that `share` of the step, between 0 and 1, has taken `elapsed_s`."""
        if elapsed_s < self._elapsed_s:
            self._next_report_s = REPORT_INTERVAL_S
            self._report_line(f"{self._name}: starting again with adjusted settings")
        self._elapsed_s = elapsed_s
        if elapsed_s < self._next_report_s or not 0 < share < 1:
            return
        self._next_report_s = elapsed_s + max(REPORT_INTERVAL_S, elapsed_s / 10)
        remaining = format_duration(elapsed_s * (1 - share) / share)
        self._report_line(f"{self._name}: {share:.0%}, about {remaining} left")
