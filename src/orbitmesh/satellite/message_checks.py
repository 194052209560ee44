"""Checks that a well-formed message's tensors and indexes match the model and the run."""

from collections.abc import Sequence
from typing import Final

from orbitmesh.placement.bands.group_model import DELAY_COUNT
from orbitmesh.placement.bands.pipeline_shape import OUTPUT_TASK, TASKS_PER_LAYER, can_send_head_outputs
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.decode_messages import GroupHandoff
from orbitmesh.protocol.holder_messages import HoldRows
from orbitmesh.protocol.kv_messages import Mirror, RowsRequest
from orbitmesh.protocol.lane_messages import BackupRequest, ExpertRequest, Handoff, OpenRun
from orbitmesh.protocol.prefill_messages import list_owners
from orbitmesh.satellite.kv.kv_cache import StreamRows

FIXED_BYTES: Final = 8
FLOAT_BYTES: Final = 4


class MessageChecks:
    """The kernels and NumPy's broadcasting would crash on other sizes, or compute a wrong token from them."""

    def __init__(self, context: NodeContext) -> None:
        shape = context.model.shape
        self._layer_count: int = shape.layer_count
        self._satellite_count: int = len(context.nodes.satellites)
        self._expert_count: int = shape.expert_count
        self._vocabulary_size: int = shape.vocabulary_size
        self._max_position_count: int = context.model.max_position_count
        self._frame_row_count: int = context.costs.frame_row_count
        self._normalized_bytes: int = (shape.hidden_size + 1) * FLOAT_BYTES
        self.state_bytes: int = shape.hidden_size * FIXED_BYTES
        self.group_bytes: int = 2 * context.model.head_size * FLOAT_BYTES
        """The size of one head group in one KV row."""
        self.row_bytes: int = self.group_bytes * shape.head_group_count
        self.can_send_head_outputs: bool = can_send_head_outputs(context.costs)

    def is_valid_open(self, request: OpenRun, stream: StreamRows | None) -> bool:
        is_valid_start = 0 <= (request.start_position or 0) < len(request.token_ids)
        return is_valid_start and self.is_valid_stream(request.token_ids, request.row_capacity, stream)

    def is_valid_stream(self, token_ids: Sequence[int], capacity: int, stream: StreamRows | None) -> bool:
        return (
            capacity <= self._max_position_count
            and (stream is None or stream.capacity == capacity)
            and self.are_valid_tokens(0, token_ids, capacity)
        )

    def is_valid_hold(self, request: HoldRows, stream: StreamRows | None) -> bool:
        plan, layers = request.prefill, set(range(self._layer_count) if request.prefill else request.layers)
        source_layers = set(request.source.holders) if request.source else layers
        return self.is_valid_stream(request.token_ids, request.row_capacity, stream) and (
            source_layers <= layers
            if plan is None
            else source_layers == layers
            and len(plan.workers) == TASKS_PER_LAYER * len(layers)
            and (
                self.can_send_head_outputs
                or plan.workers[OUTPUT_TASK::TASKS_PER_LAYER] == list_owners(plan.workers)
            )
            and plan.rank.weight > 0
            and len(plan.earlier_workers) in (0, len(layers))
            and plan.chunk_size > 0 <= plan.start_position
        )

    def is_valid_backup(self, request: BackupRequest, stream: StreamRows) -> bool:
        source = request.source
        return (
            0 < source.row_count <= stream.capacity
            and source.pending_count == 0
            and all(0 <= layer < self._layer_count for layer in source.holders)
        )

    def is_valid_handoff(self, handoff: Handoff, stream: StreamRows, is_first_stage: bool) -> bool:
        header = handoff.header
        state_bytes = 0 if is_first_stage else len(header.token_ids) * self.state_bytes
        first_position = header.position - len(header.earlier_token_ids)
        token_ids = header.earlier_token_ids + header.token_ids
        return (
            len(header.token_ids) > 0
            and len(handoff.state) == state_bytes
            and self.are_valid_tokens(first_position, token_ids, stream.capacity)
        )

    def is_valid_group_handoff(self, handoff: GroupHandoff, stream: StreamRows) -> bool:
        lane = handoff.route.lane
        return (
            len(handoff.state) == (self.state_bytes if handoff.step else 0)
            and (handoff.step == 0 or handoff.step % 2 == 1)
            and len(lane.groups)
            == len(lane.fallbacks)
            == len(lane.delay_indexes)
            == len(handoff.route.holders)
            and 0 <= min(lane.delay_indexes, default=0) <= max(lane.delay_indexes, default=0) < DELAY_COUNT
            and self.are_valid_tokens(handoff.position, [handoff.token_id], stream.capacity)
        )

    def is_valid_mirror(self, mirror: Mirror, stream: StreamRows) -> bool:
        byte_count = len(mirror.token_ids) * self.row_bytes
        return self.are_valid_tokens(mirror.position, mirror.token_ids, stream.capacity) and all(
            layer in stream.layers and len(data) == byte_count for layer, data in mirror.rows.items()
        )

    def is_valid_rows_request(self, request: RowsRequest, stream: StreamRows | None) -> bool:
        capacity = self._max_position_count if stream is None else stream.capacity
        return self.are_satellites(request.earlier_senders) and all(
            0 <= part.layer < self._layer_count
            and 0 <= part.first_row < part.end_row <= min(capacity, part.first_row + self._frame_row_count)
            and 0 <= part.digest_row_count <= part.end_row
            for part in request.ranges
        )

    def are_satellites(self, node_ids: Sequence[int]) -> bool:
        return all(0 <= node_id < self._satellite_count for node_id in node_ids)

    def is_valid_expert_request(self, request: ExpertRequest) -> bool:
        return (
            0 <= request.layer < self._layer_count
            and all(0 <= expert < self._expert_count for expert in request.experts)
            and 0 < len(request.normalized) == len(request.gates) * self._normalized_bytes
            and all(len(row) == len(request.experts) for row in request.gates)
        )

    def are_valid_tokens(self, position: int, token_ids: Sequence[int], capacity: int) -> bool:
        return 0 <= position < position + len(token_ids) <= capacity and all(
            0 <= token_id < self._vocabulary_size for token_id in token_ids
        )
