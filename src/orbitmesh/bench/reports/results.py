"""The output directory of one command: a history per placement, report.json and report.html."""

import json
import time
from pathlib import Path

from orbitmesh.bench.history import read_history
from orbitmesh.bench.reports.report import Report, create_report
from orbitmesh.bench.reports.report_html import ChartData, collect_chart_data, render_html
from orbitmesh.bench.reports.report_text import print_reports
from orbitmesh.errors import UsageError
from orbitmesh.model.checkpoint.loading import load_checkpoint

RESULTS_DIRECTORY = Path("orbitmesh-results")


class Results:
    def __init__(self, output_directory: Path | None, run_count: int = 1) -> None:
        self.directory = output_directory or RESULTS_DIRECTORY / time.strftime("%Y%m%d-%H%M%S")
        self._is_comparison = run_count > 1
        self._reports: list[Report] = []
        self._charts: list[ChartData] = []
        try:
            self.directory.mkdir(parents=True, exist_ok=True)
        except OSError as error:
            raise UsageError(
                f"--output-directory {self.directory}: {error.strerror}; give a writable directory"
            ) from error

    @property
    def has_passed(self) -> bool:
        return all(report["passed"] for report in self._reports)

    def get_history_path(self, placement: str) -> Path:
        return self.directory / (f"history-{placement}.jsonl" if self._is_comparison else "history.jsonl")

    def add_history(self, path: Path) -> Report:
        """Verify the history at path, and rewrite the reports to include it."""
        history = read_history(path)
        self._reports.append(create_report(history, load_checkpoint(history.header.model_directory)))
        self._charts.append(collect_chart_data(history))
        (self.directory / "report.json").write_text(self._encode_reports() + "\n", encoding="utf-8")
        (self.directory / "report.html").write_text(
            render_html(self._reports, self._charts), encoding="utf-8"
        )
        return self._reports[-1]

    def print_summary(self, as_json: bool = False) -> None:
        if as_json:
            print(self._encode_reports())
        else:
            print_reports(self._reports)
            print(f"Report: {self.directory / 'report.html'}")

    def _encode_reports(self) -> str:
        return json.dumps(self._reports if self._is_comparison else self._reports[0], indent=2)
