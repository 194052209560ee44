"""Structured logs: one JSON object per line on standard error."""

import json
import logging
import os
from pathlib import Path

from orbitmesh.runtime.host.forking import fork_process


class JsonFormatter(logging.Formatter):
    def __init__(self, process_name: str) -> None:
        super().__init__()
        self._process_name = process_name

    def format(self, record: logging.LogRecord) -> str:
        entry = {
            "time": round(record.created, 3),
            "level": record.levelname.lower(),
            "node": self._process_name,
            "logger": record.name,
            "message": record.getMessage(),
        }
        if record.exc_info:
            entry["exception"] = self.formatException(record.exc_info)
        return json.dumps(entry)


def configure_logging(process_name: str, level: int | str) -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(process_name))
    logging.basicConfig(handlers=[handler], level=level, force=True)
    logging.captureWarnings(True)


def execute_with_json_logs(command: list[str]) -> None:
    """Replace this process by command, and log each line of its standard error from a child process.

    etcd's gRPC library and Go's panics write plain text, whatever its logger is.
    """
    reader, writer = os.pipe()

    def log_lines() -> None:
        os.dup2(reader, 0)
        os.closerange(3, os.sysconf("SC_OPEN_MAX"))
        with open(0, encoding="utf-8", errors="replace") as lines:
            for line in lines:
                logging.getLogger(Path(command[0]).name).error("%s", line.rstrip())

    fork_process(log_lines, death_signal=0)  # It ends at EOF, after the last lines of a crash.
    os.dup2(writer, 2)
    os.execv(command[0], command)
