"""The errors that end connections, and the confinement of an exception to one stream."""

import logging
import traceback
from collections.abc import Callable
from functools import wraps
from typing import Concatenate, ParamSpec, Protocol, TypeVar

from orbitmesh.protocol.checksums import DamagedValueError
from orbitmesh.protocol.streams import StreamError

STREAM_NOT_FOUND = StreamError("stream_not_found", "The stream does not exist, was deleted, or has expired.")
NO_LINK = StreamError("no_lane_available", "This station has no link, and no other station can generate.")
"""Ends a generation that another station can continue. A client gets it only if none has."""
DRAINED_ERROR = StreamError("no_lane_available", "This station is drained. Retry or resume at another one.")

_logger = logging.getLogger(__name__)


class Fallible(Protocol):
    def fail(self, error: StreamError) -> None: ...


Owner = TypeVar("Owner", bound=Fallible)
Parameters = ParamSpec("Parameters")


def fail_on_exception(
    method: Callable[Concatenate[Owner, Parameters], None],
) -> Callable[Concatenate[Owner, Parameters], None]:
    """Decorate an event handler, so that its exception calls self.fail and does not stop the station."""

    @wraps(method)
    def call_method(self: Owner, /, *arguments: Parameters.args, **keywords: Parameters.kwargs) -> None:
        try:
            method(self, *arguments, **keywords)
        except Exception as exception:
            self.fail(report_exception(exception))

    return call_method


def report_exception(exception: Exception) -> StreamError:
    """Log the exception, and return the error for the client."""
    if isinstance(exception, DamagedValueError):
        _logger.error("cannot read a saved stream: %s", exception)
        return StreamError("stream_damaged", f"The saved stream cannot be read: {exception}.")
    # The exception's message is omitted, because it can quote a prompt or a reply.
    frames = "".join(traceback.format_tb(exception.__traceback__))
    _logger.error("a stream raised %s:\n%s", type(exception).__name__, frames)
    return StreamError("internal_error", "The station failed to process this stream; its log has the cause.")
