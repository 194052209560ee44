"""The split head of a run that samples: all logits travel to each member of the first ring's group.

The members divide the shards without an overlap. Each sends its logits directly, in place of the exchange
and the candidate, so they cross the same links. Shards that are overdue are computed again by the receiver.
"""

from collections.abc import Iterable
from itertools import groupby
from typing import Final

import numpy as np

from orbitmesh.model.kernels.arithmetic import Block
from orbitmesh.model.kernels.model_kernels import HEAD_SHARD_COUNT
from orbitmesh.model.sampling import TokenChoice
from orbitmesh.placement.bands.group_model import list_sampled_shards
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.decode_messages import HeadLogits
from orbitmesh.protocol.streams import StreamError, TraceEntry
from orbitmesh.satellite.bands.decode.group_pass import GroupPass
from orbitmesh.satellite.message_checks import FLOAT_BYTES
from orbitmesh.satellite.run_sampler import ChoiceCallback, RunSampler

Shard = tuple[int, memoryview]
"""(the satellite that computed it, its logits)"""


class SampledHead:
    def __init__(self, context: NodeContext, head: Block, node_id: int, sampler: RunSampler) -> None:
        self._context = context
        self._head = head
        self._node_id = node_id
        self.sampler: Final = sampler
        size = context.model.shape.vocabulary_size
        self._offsets: Final = [
            FLOAT_BYTES * (size * shard // HEAD_SHARD_COUNT) for shard in range(HEAD_SHARD_COUNT + 1)
        ]
        self._shards: dict[tuple[int, int], dict[int, Shard]] = {}
        """By (position, epoch), for the latest position only."""

    def record_logits(self, author: int, message: HeadLogits) -> bool:
        """Return False if the message is malformed."""
        first, end, offsets = message.first_shard, message.end_shard, self._offsets
        if not (
            0 <= first < end <= HEAD_SHARD_COUNT and len(message.logits) == offsets[end] - offsets[first]
        ):
            return False
        self._shards = {key: shards for key, shards in self._shards.items() if key[0] >= message.position}
        shards, data = (
            self._shards.setdefault((message.position, message.epoch), {}),
            memoryview(message.logits),
        )
        for shard in range(first, end):
            start = offsets[shard] - offsets[first]
            shards.setdefault(shard, (author, data[start : start + offsets[shard + 1] - offsets[shard]]))
        return True

    def compute_own_logits(self, current: GroupPass) -> tuple[list[HeadLogits], float]:
        """Return the logits of this member's shards, and their board time. Raises NumericRangeError."""
        shards = list_sampled_shards(len(current.group), current.group.index(self._node_id), current.ring)
        return self._compute_logits(current, shards)

    def compute_missing_logits(self, current: GroupPass) -> float:
        """Return the board time. Raises NumericRangeError."""
        shards = self._get_shards(current)
        missing = [shard for shard in range(HEAD_SHARD_COUNT) if shard not in shards]
        return self._compute_logits(current, missing)[1]

    def has_all_logits(self, current: GroupPass) -> bool:
        return len(self._get_shards(current)) == HEAD_SHARD_COUNT

    def list_trace_entries(self, current: GroupPass) -> list[TraceEntry]:
        authors = sorted({author for author, _ in self._get_shards(current).values()})
        layer = self._context.model.shape.layer_count
        return [TraceEntry(layer, "head", author, current.epoch) for author in authors]

    def choose_token(
        self, current: GroupPass, handle_late_choice: ChoiceCallback
    ) -> TokenChoice | StreamError | None:
        """Return None if the choice is late, or if this member lacks earlier token ids and their rows."""
        if not self.sampler.has_history(current.position + 1):
            return None
        shards = self._get_shards(current)
        logits = b"".join([shards[shard][1] for shard in range(HEAD_SHARD_COUNT)])
        return self.sampler.choose_token(
            np.frombuffer(logits, np.float32), current.position + 1, handle_late_choice
        )

    def _get_shards(self, current: GroupPass) -> dict[int, Shard]:
        return self._shards.get((current.position, current.epoch), {})

    def _compute_logits(self, current: GroupPass, shards: Iterable[int]) -> tuple[list[HeadLogits], float]:
        """Return one message for each range of consecutive shards."""
        context, state, messages, duration_s = self._context, current.memory.get_state_array(), [], 0.0
        for _, items in groupby(enumerate(shards), lambda item: item[1] - item[0]):
            consecutive = [shard for _, shard in items]
            first, end = consecutive[0], consecutive[-1] + 1
            logits = context.kernels.compute_logits(self._head, state, first, end)
            message = HeadLogits(
                current.run_id, current.position, current.epoch, first, end, logits.tobytes()
            )
            if not current.ring:
                self.record_logits(self._node_id, message)
            messages.append(message)
            duration_s += context.costs.get_duration(
                context.costs.get_head_work((end - first) / HEAD_SHARD_COUNT)
            )
        return messages, duration_s
