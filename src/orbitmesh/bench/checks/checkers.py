"""One checker per promise. Each takes a history and yields the violations that it finds."""

import math
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from os.path import commonprefix

from orbitmesh.bench.checks.baseline import validate_baseline
from orbitmesh.bench.checks.stalls import find_stalls
from orbitmesh.bench.checks.traces import TraceValidator
from orbitmesh.bench.gaps import collect_gaps, compute_percentile
from orbitmesh.bench.history import ConnectionRecord, History, RequestRecord
from orbitmesh.bench.rollouts import get_fingerprint, load_models
from orbitmesh.client.resumption import Outcome
from orbitmesh.errors import UsageError
from orbitmesh.model.checkpoint.loading import ARITHMETIC_VERSION, Checkpoint
from orbitmesh.model.reference import decode_requests
from orbitmesh.model.text.tokenizer import Tokenizer
from orbitmesh.protocol.http_codes import STATUS_BY_CODE

PROMISES = {
    "reference_output": "Tokens equal the reference",
    "saved_in_order": "In order, and never changed",
    "single_epoch": "One epoch per token",
    "resume_or_refuse": "Resumed or refused within 10 s",
    "bounded_slowdown": "p99 ITL within 1.5x of no failures",
}
MAX_SLOWDOWN = 1.5
REPLACEMENT_CHARACTER = "\ufffd"


@dataclass(frozen=True)
class Violation:
    request_id: int | None
    message: str
    token_count: int = 0
    """The number of tokens that differ from the reference."""


Violations = dict[str, list[Violation]]
"""By the name of the promise. A promise that was not checked has no entry."""


def check_history(
    history: History,
    checkpoint: Checkpoint,
    baseline: History | None = None,
    others: Sequence[Checkpoint] = (),
) -> Violations:
    """checkpoint is the model at the start. others replace the sources of a rollout's models."""
    if (digest := checkpoint.identity.weights_digest) != history.header.model_digest:
        raise UsageError(
            f"model {checkpoint.directory} has digest {digest[:12]}, and the history was "
            f"recorded with {history.header.model_digest[:12]}; give that model with --model"
        )
    slowdown = {} if baseline is None else {"bounded_slowdown": list(check_slowdown(history, baseline))}
    return {
        "reference_output": [
            *check_reference_output(history, checkpoint, load_models(history, [checkpoint, *others])),
            *check_text(history, checkpoint.tokenizer),
        ],
        "saved_in_order": list(check_saved_in_order(history)),
        "single_epoch": list(check_single_epoch(history, checkpoint)),
        "resume_or_refuse": list(check_resume_or_refuse(history)),
    } | slowdown


def has_current_arithmetic(history: History) -> bool:
    """State digests can be compared only within one version of the arithmetic."""
    return history.header.arithmetic_version == ARITHMETIC_VERSION


def check_reference_output(
    history: History, checkpoint: Checkpoint, models: Mapping[str, Checkpoint]
) -> Iterator[Violation]:
    """Every stream names one model, and equals the single-machine decoding of that model."""
    requests = [request for request in history.requests if request.token_ids]
    for fingerprint, model in models.items():
        own_requests = [item for item in requests if get_fingerprint(item, checkpoint) == fingerprint]
        yield from _compare_with_reference(history, model, own_requests)
    fingerprints = {request.request_id: set(request.fingerprints) for request in history.requests}
    for replay in history.replays:
        fingerprints[replay.request_id].update(replay.fingerprints)
    for request_id, values in fingerprints.items():
        if len(values) > 1 or not values <= models.keys():
            yield Violation(
                request_id, f"system_fingerprint is {sorted(values)}, not one of {sorted(models)}"
            )
    for request in (*history.requests, *history.replays):
        if any(connection.code == "token_conflict" for connection in request.connections):
            yield Violation(request.request_id, "token_conflict: two computations of one token differed")


def _compare_with_reference(
    history: History, checkpoint: Checkpoint, requests: list[RequestRecord]
) -> Iterator[Violation]:
    """Compare every token id, state digest and log probability."""
    replies = decode_requests(
        checkpoint, [(item.prompt_token_ids, len(item.token_ids), True, item.sampling) for item in requests]
    )
    for request, reply in zip(requests, replies, strict=True):
        received = list(zip(request.token_ids, request.state_digests, strict=True))
        expected_digests = reply.state_digests if has_current_arithmetic(history) else request.state_digests
        expected = list(zip(reply.token_ids, expected_digests, strict=True))
        if indexes := [index for index, token in enumerate(received) if token != expected[index]]:
            first = indexes[0]
            message = f"token {first} is {received[first]}, and the reference has {expected[first]}"
            yield Violation(request.request_id, message, len(indexes))
        elif has_current_arithmetic(history):
            for name in ("logprobs", "prompt_logprobs"):
                if getattr(request, name) != [entry.logprob for entry in getattr(reply, name) or ()]:
                    yield Violation(request.request_id, f"{name} differ from those of the reference")


def check_text(history: History, tokenizer: Tokenizer) -> Iterator[Violation]:
    """The text of every reply is that of its token ids."""
    for request in history.requests:
        if request.text is not None and not _is_text_correct(request, tokenizer):
            expected = tokenizer.decode_tokens(request.token_ids)
            index = len(commonprefix([request.text, expected]))  # noqa: RUF071 (they are not paths)
            message = (
                f"the text has {request.text[index : index + 20]!r} at character {index}, "
                f"and the token ids decode to {expected[index : index + 20]!r}"
            )
            yield Violation(request.request_id, message)


def check_saved_in_order(history: History) -> Iterator[Violation]:
    """Streams have no gap or duplicate, and a later reading returns the same tokens."""
    for request in (*history.requests, *history.replays):
        for index, sequence_number in enumerate(request.sequence_numbers):
            if sequence_number != index:
                yield Violation(request.request_id, f"token {index} has sequence_number {sequence_number}")
                break
        last_connection = request.connections[-1]
        if request.stream_id is not None and last_connection.ending == "rejected":
            yield Violation(request.request_id, f"a saved stream was rejected: {last_connection.code}")
    requests = {request.request_id: request for request in history.requests}
    for replay in history.replays:
        request = requests[replay.request_id]
        expected, received = _list_tokens(request), _list_tokens(replay)
        if not _are_consistent(expected, request.outcome, received, replay.outcome):
            message = f"the {len(received)} replayed tokens differ from the {len(expected)} acknowledged ones"
            yield Violation(replay.request_id, message)
        elif not _are_consistent(request.text or "", request.outcome, replay.text or "", replay.outcome):
            yield Violation(replay.request_id, "the replayed text differs from the acknowledged text")
        elif not all(
            _are_consistent(getattr(request, name), request.outcome, getattr(replay, name), replay.outcome)
            for name in ("logprobs", "prompt_logprobs")
        ):
            yield Violation(
                replay.request_id, "the replayed log probabilities differ from the acknowledged ones"
            )


def check_single_epoch(history: History, checkpoint: Checkpoint) -> Iterator[Violation]:
    """Every token has a committed epoch, and its trace, if any, follows one plan of that epoch."""
    validator = TraceValidator(history.footer.plans, checkpoint.config.shape)
    for request in history.requests:
        for index, epoch in enumerate(request.epochs):
            if error := validator.find_error(epoch, request.traces[index] if request.traces else None):
                yield Violation(request.request_id, f"token {index}: {error}")
                break


def check_resume_or_refuse(history: History) -> Iterator[Violation]:
    """No stream ends early without an error, and no connection stalls for more than 10 s without one."""
    for request in (*history.requests, *history.replays):
        for index, connection in enumerate(request.connections):
            if _is_server_defect(connection):
                yield Violation(request.request_id, f"connection {index} ended with {connection.code}")
            elif connection.ending == "truncated":
                yield Violation(
                    request.request_id, f"connection {index} ended with neither [DONE] nor an error"
                )
        yield from (Violation(request.request_id, message) for message in find_stalls(history, request))
    for request in history.requests:
        token_count, max_tokens = len(request.token_ids), request.max_tokens or math.inf
        if token_count > max_tokens or (request.outcome == "completed" and token_count != max_tokens):
            yield Violation(
                request.request_id, f"the reply has {token_count} tokens; max_tokens = {max_tokens}"
            )


def check_slowdown(history: History, baseline: History) -> Iterator[Violation]:
    """The p99 inter-token latency is within 1.5 times that of the same workload without link failures.

    So is the time per served token, because a cluster that refuses its load has no gaps to measure.
    """
    validate_baseline(history, baseline)
    p99_ms, baseline_p99_ms = (
        compute_percentile(collect_gaps(run).durations_ms, 99) for run in (history, baseline)
    )
    if p99_ms is None or baseline_p99_ms is None or p99_ms > MAX_SLOWDOWN * baseline_p99_ms:
        yield Violation(None, f"p99 ITL is {p99_ms} ms, and the baseline's is {baseline_p99_ms} ms")
    count, baseline_count = (
        sum(time_s > run.workload.warmup_s for request in run.requests for time_s in request.arrival_times_s)
        for run in (history, baseline)
    )
    if count * MAX_SLOWDOWN < baseline_count:
        yield Violation(
            None, f"{count} tokens arrived after the warm-up, and {baseline_count} in the baseline"
        )


def _is_text_correct(request: RequestRecord, tokenizer: Tokenizer) -> bool:
    """A reply that did not complete may lack its last character, if that is not yet whole."""
    for token_count in range(len(request.token_ids), -1, -1):
        expected = tokenizer.decode_tokens(request.token_ids[:token_count])
        if request.text == expected:
            return True
        if request.outcome == "completed" or not expected.endswith(REPLACEMENT_CHARACTER):
            break
        if request.text == expected.rstrip(REPLACEMENT_CHARACTER):
            return True
    return False


def _are_consistent(
    first: Sequence[object], first_outcome: Outcome, second: Sequence[object], second_outcome: Outcome
) -> bool:
    """Return whether two readings of a stream are equal, or the shorter one is an incomplete prefix."""
    length = min(len(first), len(second))
    shorter_outcome = first_outcome if len(first) == length else second_outcome
    return first[:length] == second[:length] and (len(first) == len(second) or shorter_outcome != "completed")


def _is_server_defect(connection: ConnectionRecord) -> bool:
    """Status 500 or a damaged stream is a defect, and no refusal. token_conflict is another promise's."""
    is_internal_error = (
        connection.code in ("500", "stream_damaged") or STATUS_BY_CODE.get(connection.code) == 500
    )
    return connection.ending == "malformed" or (is_internal_error and connection.code != "token_conflict")


def _list_tokens(request: RequestRecord) -> list[tuple[int, str, int]]:
    return list(zip(request.token_ids, request.state_digests, request.epochs, strict=True))
