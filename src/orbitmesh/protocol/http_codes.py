"""The error codes and headers that the HTTP API and its clients share."""

RESULT_EVENTS_HEADER = "X-Result-Events"
TOKEN_COUNT_COMMENT = b": token_count "
"""With RESULT_EVENTS_HEADER, this line and a number precede each keep-alive of a stream."""
KEY_ENCODING_HEADER = "X-Idempotency-Key-Encoding"
"""With the value "percent", the bytes of Idempotency-Key are percent-encoded."""
TIME_SCALE_HEADER = "X-Time-Scale"
"""Has emulation.time_scale in every response of a station, unless that is 1."""
FILE_CONTENT_TYPE = "application/jsonl"
RETRY_AFTER_S = 2
OVERLOAD_RETRY_AFTER_S = 10
"""A slot is held for minutes, and each refusal costs the station a tokenization and two store writes."""

STATUS_BY_CODE = {
    "invalid_json": 400,
    "invalid_value": 400,
    "unsupported_value": 400,
    "context_length_exceeded": 400,
    "invalid_position": 400,
    "numeric_overflow": 400,
    "grammar_failed": 400,
    "storage_limit_exceeded": 400,
    "batch_cancelled": 400,
    "batch_expired": 400,
    "invalid_api_key": 401,
    "insufficient_quota": 402,
    "priority_not_allowed": 403,
    "unknown_url": 404,
    "model_not_found": 404,
    "stream_not_found": 404,
    "file_not_found": 404,
    "batch_not_found": 404,
    "method_not_allowed": 405,
    "model_changed": 410,
    "stream_damaged": 410,
    "file_damaged": 410,
    "body_too_large": 413,
    "unsupported_encoding": 415,
    "idempotency_conflict": 422,
    "overloaded": 429,
    "rate_limit_exceeded": 429,
    "too_many_connections": 429,
    "token_conflict": 500,
    "internal_error": 500,
    "no_lane_available": 503,
    "generation_stalled": 503,
    "context_lost": 503,
    "store_unavailable": 503,
    "slow_reader": 503,
    "not_ready": 503,
    "stations_unreachable": 503,
}


def get_retry_delay(code: str) -> int:
    return OVERLOAD_RETRY_AFTER_S if code == "overloaded" else RETRY_AFTER_S
