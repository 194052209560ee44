"""The limit that links.max_frame_bytes puts on messages, which are never fragmented."""

from orbitmesh.errors import UsageError
from orbitmesh.model.grammar.grammar import MAX_GRAMMAR_BYTES
from orbitmesh.model.sampling_options import MAX_LOGIT_BIAS_COUNT
from orbitmesh.scenario.costs import FRAME_METADATA_BYTES, CostModel
from orbitmesh.scenario.settings import Scenario

MAX_ENCODED_TOKEN_BYTES = 5
MAX_ENCODED_BIAS_BYTES = 15


def check_messages_fit(scenario: Scenario, costs: CostModel) -> None:
    """Raise UsageError if a message that cannot be split would exceed a frame."""
    chunk_size, context_limit = scenario.service.prefill_chunk_size or 1, scenario.service.context_limit
    options_bytes = MAX_GRAMMAR_BYTES + MAX_LOGIT_BIAS_COUNT * MAX_ENCODED_BIAS_BYTES
    payload_sizes = {
        "one hidden state and KV row of the cost_model": costs.state_bytes + costs.kv_row_bytes,
        "half of the logits of the cost_model": costs.logits_bytes // 2,
        f"service.prefill_chunk_size = {chunk_size}": chunk_size * max(costs.state_bytes, costs.kv_row_bytes),
        f"service.context_limit = {context_limit}": context_limit * MAX_ENCODED_TOKEN_BYTES + options_bytes,
    }
    for subject, byte_count in payload_sizes.items():
        if byte_count > costs.frame_payload_bytes:
            raise UsageError(
                f"links.max_frame_bytes = {scenario.links.max_frame_bytes} is too small for {subject}; "
                f"raise it to at least {byte_count + FRAME_METADATA_BYTES}"
            )
