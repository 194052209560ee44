"""The full-size costs of operations, tensors and blocks."""

from dataclasses import dataclass, replace
from typing import Final

from orbitmesh.scenario.settings import CostModelSettings, Scenario

FRAME_HEADER_BYTES: Final = 64
FRAME_METADATA_BYTES: Final = 32_768
"""The part of a frame that is reserved for its header, route, message fields and trace."""
BYTES_PER_MB: Final = 10**6
BACKGROUND_FRAME_S: Final = 0.004
"""A prefill's or a copy's frame delays a token on the same link by this time, or by one KV row."""
PREFILL_LINK_SHARE: Final = 0.4
DECODE_LINK_SHARE: Final = 0.5
"""The shares of a pair's link that are planned for each kind of pass, so that its queue stays short."""
REPEATED_LINK_SHARE: Final = 0.05
"""A prefill chunk is sent twice if it occupies a link for less than this share of its K and V projection."""
PIECE_OVERHEAD_S: Final = 1e-5
"""The board time that each piece of a step's input or output costs, after the first."""

HEAD_NORM_ROW_COUNT: Final = 2
"""A head's RMSNorm takes 4 FLOPs per value, and is charged as two more input rows of its projection."""

Work = tuple[float, float]
"""(flops, bytes_read)"""


@dataclass(frozen=True)
class ModelShape:
    layer_count: int
    expert_count: int
    top_k: int
    """This and expert_count include shared_expert_count."""
    head_group_count: int
    """The number of KV heads."""
    hidden_size: int
    expert_size: int
    vocabulary_size: int
    query_size: int
    kv_size: int
    """KV heads x head dimension."""
    shared_expert_count: int = 0
    """A shared expert is cut into this many experts of expert_size, which are last and always chosen."""
    has_input_bias: bool = False
    """For attention's query, key and value projections."""
    has_output_bias: bool = False
    has_head_norms: bool = False
    """Whether each query and key head has an RMSNorm."""
    is_full_size: bool = False
    """False for the stand-in, whose dimensions are not meant to be charged."""

    @property
    def routed_expert_count(self) -> int:
        return self.expert_count - self.shared_expert_count

    @property
    def routed_top_k(self) -> int:
        return self.top_k - self.shared_expert_count

    def count_weights(self) -> int:
        """Return the size of all matrices, with the embedding and the head as two."""
        layer_rows = 2 * (self.query_size + self.kv_size) + self.expert_count * (3 * self.expert_size + 1)
        return (self.layer_count * layer_rows + 2 * self.vocabulary_size) * self.hidden_size


def _resize_shape(shape: ModelShape, settings: CostModelSettings) -> ModelShape:
    return replace(
        shape,
        hidden_size=settings.hidden_size,
        expert_size=settings.expert_size,
        vocabulary_size=settings.vocabulary_size,
        query_size=settings.hidden_size,
        kv_size=settings.hidden_size,
    )


class CostModel:
    """Costs of the full-size model. `shape` is the served checkpoint's shape, not the charged one."""

    def __init__(self, scenario: Scenario, shape: ModelShape) -> None:
        settings = scenario.cost_model
        is_own = settings.source == "checkpoint" or (settings.source == "auto" and shape.is_full_size)
        self.dimension_source: str = "checkpoint" if is_own else "scenario"
        self.charged_shape: ModelShape = shape if is_own else _resize_shape(shape, settings)
        charged = self.charged_shape
        hidden_size, expert_size = charged.hidden_size, charged.expert_size
        vocabulary_size, query_size, kv_size = charged.vocabulary_size, charged.query_size, charged.kv_size
        weight_bytes: int = settings.weight_bytes

        self.shape = shape
        self.state_bytes = hidden_size * settings.activation_bytes
        self.logits_bytes: int = 4 * vocabulary_size
        """One position's logits, which travel as float32."""
        self.kv_row_bytes: int = 2 * kv_size * settings.activation_bytes
        self.frame_payload_bytes = scenario.links.max_frame_bytes - FRAME_METADATA_BYTES
        self.frame_row_count = self.frame_payload_bytes // max(self.state_bytes, self.kv_row_bytes)
        """The number of hidden states, or of KV rows, that fit in one frame."""
        value_row_count = hidden_size + int(shape.has_input_bias)  # A bias is one more input row.
        key_row_count = value_row_count + HEAD_NORM_ROW_COUNT * int(shape.has_head_norms)
        self._projection_bytes: dict[str, int] = {
            "query": key_row_count * query_size * weight_bytes,
            "key": key_row_count * kv_size * weight_bytes,
            "value": value_row_count * kv_size * weight_bytes,
            "output": (query_size + int(shape.has_output_bias)) * hidden_size * weight_bytes,
        }
        self.attention_bytes: int = sum(self._projection_bytes.values())
        self.router_bytes: int = hidden_size * shape.expert_count * weight_bytes
        self.expert_bytes: int = 3 * hidden_size * expert_size * weight_bytes
        self.preview_bytes: int = 4 * (hidden_size + query_size) * shape.expert_count
        """One layer's float32 matrix in model/checkpoint/preview.py."""
        self.head_bytes = self.embedding_bytes = hidden_size * vocabulary_size * weight_bytes
        self.weight_capacity_bytes = int(scenario.board.weight_memory_mb * BYTES_PER_MB)
        self.kv_capacity_bytes = int(scenario.board.kv_memory_mb * BYTES_PER_MB)

        flops_per_weight_byte = 2 / weight_bytes
        self._flops_per_weight_byte = flops_per_weight_byte
        self._attention_flops = self.attention_bytes * flops_per_weight_byte
        self._router_flops = self.router_bytes * flops_per_weight_byte
        self._expert_flops = self.expert_bytes * flops_per_weight_byte
        self._head_flops = self.head_bytes * flops_per_weight_byte
        self._flops_per_kv_row: float = 4.0 * query_size
        self._embedding_row_bytes = float(hidden_size * weight_bytes)
        self._flops_per_s: float = scenario.board.gflops * 1e9
        self._memory_bytes_per_s: float = scenario.board.memory_bandwidth_gb_s * 1e9
        self.is_memory_bound = self._flops_per_s > flops_per_weight_byte * self._memory_bytes_per_s
        """Whether reading a weight takes longer than one position's arithmetic with it."""
        self._link_bytes_per_s = scenario.links.rate_mbit_s * 1e6 / 8
        self._ground_bytes_per_s = scenario.ground.rate_mbit_s * 1e6 / 8
        self.background_row_count: int = max(
            1,
            min(int(BACKGROUND_FRAME_S * self._link_bytes_per_s), self.frame_payload_bytes)
            // self.kv_row_bytes,
        )
        self._block_bytes = {
            "embedding": self.embedding_bytes,
            "attention": self.attention_bytes,
            "router": self.router_bytes,
            "expert": self.expert_bytes,
            "preview": self.preview_bytes,
            "quarter": self.expert_bytes * shape.expert_count // 4,
            "head": self.head_bytes,
        }

    def get_attention_work(self, position: int, count: int, fraction: float = 1.0) -> Work:
        """Return the work of count positions from position. Position p reads p + 1 KV rows."""
        return self._get_attention_work(count, count * (position + (count + 1) / 2), fraction)

    def get_batch_attention_work(self, positions: list[int]) -> Work:
        """Return the work of one position in each of several streams."""
        return self._get_attention_work(len(positions), sum(positions) + len(positions), 1.0)

    def _get_attention_work(self, count: int, row_count: float, fraction: float) -> Work:
        return (
            (count * self._attention_flops + row_count * self._flops_per_kv_row) * fraction,
            (self.attention_bytes + row_count * self.kv_row_bytes) * fraction,
        )

    def get_projection_work(self, *names: str, count: int = 1) -> Work:
        """Return the work of some of attention's "query", "key", "value" and "output" for count positions."""
        byte_count = sum(self._projection_bytes[name] for name in names)
        return count * byte_count * self._flops_per_weight_byte, byte_count

    def get_attention_core_work(self, row_count: float) -> Work:
        """Return the work of attention without its projections, for row_count reads of a KV row."""
        return row_count * self._flops_per_kv_row, row_count * self.kv_row_bytes

    def get_preview_work(self) -> Work:
        return self.preview_bytes / 2, self.preview_bytes

    def get_router_work(self, count: int) -> Work:
        return count * self._router_flops, self.router_bytes

    def get_expert_work(self, count: int, fraction: float = 1.0) -> Work:
        """Return the work of one expert for count positions."""
        return count * self._expert_flops * fraction, self.expert_bytes * fraction

    def get_head_work(self, fraction: float = 1.0, count: int = 1) -> Work:
        return count * self._head_flops * fraction, self.head_bytes * fraction

    def get_embedding_work(self, count: int) -> Work:
        return 0.0, count * self._embedding_row_bytes

    def get_duration(self, work: Work) -> float:
        return max(work[0] / self._flops_per_s, work[1] / self._memory_bytes_per_s)

    def get_transmission_time(self, byte_count: float, is_ground: bool = False) -> float:
        return byte_count / (self._ground_bytes_per_s if is_ground else self._link_bytes_per_s)

    def get_mirror_interval(self, row_count: int) -> float:
        """Return the least time in which a member may prefill, and so mirror, row_count KV rows."""
        return self.get_prefill_interval(row_count * self.kv_row_bytes)

    def get_prefill_interval(self, byte_count: int) -> float:
        """Return the least duration of a prefill operation that sends byte_count bytes."""
        return self.get_transmission_time(byte_count) / PREFILL_LINK_SHARE

    def should_repeat_chunks(self) -> bool:
        """Return whether a pipeline sends each chunk twice. A late one delays all the rest of its prompt."""
        projection_s = self.get_projection_work("key", "value")[0] / self._flops_per_s
        link_s = self.get_transmission_time(self.state_bytes + self.kv_row_bytes)
        return link_s < REPEATED_LINK_SHARE * projection_s

    def get_block_bytes(self, block_id: str) -> int:
        """Return the full size of "embedding", "head" or "layer-L-KIND[-E]"."""
        return self._block_bytes[block_id.split("-")[2] if "-" in block_id else block_id]
