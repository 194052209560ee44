"""The limits that a station enforces on its clients. Timeouts are in wall-clock seconds."""

import resource

MAX_HEADER_BYTES = 64 * 1024
MAX_BODY_BYTES = 1024 * 1024
MAX_NESTING_DEPTH = 32
MAX_CONTAINER_COUNT = 8192
"""JSON arrays and objects in one body. Creating many more triggers garbage collections that stall streams."""
MAX_MESSAGE_COUNT = 1024
MAX_SAVED_INPUT_BYTES = 256 * 1024
"""The JSON that /v1/responses saves with a stream."""
MAX_TOOL_COUNT = 128
MAX_CHOICE_COUNT = 64
"""Prompts times n."""
MAX_RUNNING_CHOICE_COUNT = 8
"""The choices of one request that are generated at once."""
MAX_STOP_COUNT = 16
MAX_STOP_LENGTH = 256
MAX_IDEMPOTENCY_KEY_LENGTH = 255
MAX_CHARACTERS_PER_TOKEN = 32
"""Text longer than this multiple of the context limit is refused without being tokenized."""

MAX_REQUEST_COUNT = 4096
"""Concurrent requests. One API key gets at most half of them."""
MAX_BACKGROUND_COUNT = 256
"""Unfinished background responses. One API key gets at most half of them."""
MAX_BUFFERED_BYTES = 512 * 1024 * 1024
"""Request bodies that await parsing, and whole responses that await a reader. One key gets at most half."""
MAX_SOCKET_COUNT = 8192
"""Open sockets. A further one replaces an idle one."""
MAX_METRICS_TIME_SHARE = 0.05
"""The share of the event loop's time for rendering /metrics."""

KEEP_ALIVE_INTERVAL_S = 2.0
REQUEST_TIMEOUT_S = 15.0
"""The time allowed for receiving a request's headers and body."""
CHOICE_RENEWAL_INTERVAL_S = 10.0
"""Half of a stream's lease."""
CHOICE_RETRY_DELAY_S = 1.0
CHOICE_ADMISSION_TIMEOUT_S = 300.0
"""An admitted request waits this long for the capacity to start its next choice."""
PARSE_QUEUE_TIMEOUT_S = 5.0
"""The time that a request may wait for its parsing and for the compilation of its schemas, in total."""
BACKGROUND_TAKEOVER_S = 10.0
"""A station continues a background response in which its polls have found no new token for this long."""
BACKGROUND_LEASE_TIMEOUT_S = 15.0
"""Without polls, it continues those of a process that has not renewed its lease for this long."""
BACKGROUND_RETRY_TIMEOUT_S = 600.0
IDLE_TIMEOUT_S = 75
SLOW_READER_TIMEOUT_S = 10.0
"""A write that blocks for this long suspends the stream and queues a slow_reader error."""
WRITE_TIMEOUT_S = 60.0
"""A write that blocks for this long closes the socket."""


def get_max_socket_count() -> int:
    descriptor_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    return min(MAX_SOCKET_COUNT, descriptor_limit * 3 // 4)


def get_max_request_count() -> int:
    """A request's socket is never evicted, so some sockets must remain for refusals and for /health."""
    return min(MAX_REQUEST_COUNT, get_max_socket_count() * 7 // 8)
