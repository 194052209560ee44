"""Options of the commands that resume replies for a user."""

from typing import Annotated
from urllib.parse import urlsplit

import typer

from orbitmesh.errors import UsageError

DEFAULT_RETRY_TIMEOUT_S = 300
"""Less than the 600 s after which the openai package repeats a request."""
RetryTimeoutOption = Annotated[
    int,
    typer.Option(
        "--retry-timeout", min=0, metavar="SECONDS", help="Fail after retrying this long without progress."
    ),
]


def check_station_urls(urls: list[str]) -> None:
    for url in urls:
        try:
            parts = urlsplit(url)
            is_valid = parts.scheme in ("http", "https") and parts.hostname and parts.port != 0
        except ValueError:
            is_valid = False
        if not is_valid or parts.username or parts.query or parts.fragment:
            raise UsageError(f"--url {url}: give a station's URL, such as http://127.0.0.1:8000")
