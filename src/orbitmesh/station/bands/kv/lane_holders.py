"""Brings a stream's KV rows to the satellites around its lane, over each long route once."""

import math
from collections.abc import Collection, Iterable, Sequence

from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.decode_messages import Group
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.holder_messages import RELEASE_DELAY_S
from orbitmesh.protocol.kv_messages import RowSource
from orbitmesh.protocol.scheduler_messages import Placement
from orbitmesh.station.bands.kv.holder_set import Holder, HolderSet
from orbitmesh.station.prefill_progress import PrefillProgressFilter

MIN_EARLY_COPY_COUNT = 64
"""Until a prompt's last chunk has started, a holder copies at least this many rows at a time."""
RETRY_INTERVAL_S = 1.0
FINAL_COPY_TIMEOUT_S = 1.0
"""After the prefill's end, a copy that was requested before it is replaced after this long without progress.
It may be waiting for a satellite that will not get the rows."""


class LaneHolders:
    """A holder copies from an adjacent one that has more rows. Only one per ring copies from further away."""

    def __init__(
        self, environment: Environment, run: HolderSet, stream_id: str, plan: LanePlan, lost: set[int]
    ) -> None:
        """lost has the satellites that the scheduler reports as lost, and is kept up to date."""
        self.run = run
        self.progress = PrefillProgressFilter()
        """Of this run's copies alone."""
        self.replay_count = 0
        """The last positions, whose rows the holders need not get because the run decodes them again."""
        self._lost = lost
        self._environment = environment
        self._stream_id = stream_id
        self._layers = [tuple(plan.get_attention_layers(stage)) for stage in plan.stages]
        self._column_stride = plan.stages[0].members[1] - plan.stages[0].members[0]
        self._rings: dict[int, int] = {}
        self._use_times: dict[int, float] = {}
        self._mirrored: set[int] = set()
        """The holders whose copy reached the rows that mirrors keep up to date."""
        self._tree_holders: set[int] = set()
        """Those that were asked to copy a long prefix of another stream, which peers may pull from them."""
        self._prefill_end_time = math.inf
        self._first_request_number = 0
        """Earlier requests named another source, so their failures say nothing about the present one."""

    @property
    def is_mirroring(self) -> bool:
        return bool(self._mirrored)

    def list_ready(self, row_count: int) -> tuple[int, ...]:
        return tuple(sorted(key for key in self.run.holders if self._count_rows(key, row_count) >= row_count))

    def list_by_ring(self, satellites: Iterable[int]) -> tuple[Group, ...]:
        ordered = sorted(satellites)
        return tuple(
            tuple(key for key in ordered if self._rings[key] == ring) for ring in range(len(self._layers))
        )

    def get_source(self, row_count: int) -> RowSource:
        """Return the most rows, up to row_count, that some holder of every ring has."""
        rings = [self._count_ring_rows(ring, row_count) for ring in range(len(self._layers))]
        row_count = min(max([0, *counts.values()]) for counts in rings)
        holders: dict[int, tuple[int, ...]] = {}
        for counts, layers in zip(rings, self._layers, strict=True):
            complete = [key for key, count in counts.items() if count >= max(row_count, 1)]
            holders |= dict.fromkeys(layers, tuple(complete))
        return RowSource(self._stream_id, row_count, holders)

    def is_settled(self, placement: Placement) -> bool:
        """Return whether mirrors keep exactly the placement's holders complete."""
        return len(self._mirrored) == len(self.run.holders) == sum(map(len, placement.holders))

    def has_run_on(self, satellites: Iterable[int]) -> bool:
        return all(key in self.run.holders and self.run.holders[key].has_run for key in satellites)

    def has_silent_holder(self) -> bool:
        return any(self._has_failed(item) and not item.has_replied for item in self.run.holders.values())

    def start_mirroring(self, row_count: int, complete: Iterable[int]) -> None:
        """Record that passes start, and keep the holders with row_count rows, and those in complete, so."""
        self._mirrored.update(self.list_ready(row_count), self.run.holders.keys() & complete)
        self.replay_count = 0

    def record_absence(self, satellite: int) -> None:
        if satellite in self._mirrored:
            self._mirrored.remove(satellite)
            self.run.record_failure(satellite)

    def forget_failures(self) -> None:
        self._first_request_number = self.run.request_number + 1

    def restart_copies(self, lost: Collection[int] | None = None) -> None:
        """Have update_holders request again each copy that would wait for one of lost, or every copy."""
        for holder in self.run.holders.values():
            sources = holder.request.source.holders.values() if holder.request.source else ()
            if holder.is_pending and (lost is None or any(key in lost for keys in sources for key in keys)):
                holder.is_pending, holder.is_superseded = False, True

    def count_obtainable_rows(self, placement: Placement, source: RowSource, lost: Collection[int]) -> int:
        """Return source.row_count, or a lower bound if a ring has shown that it cannot get those rows.

        The holders in lost count as failed without an attempt.
        """
        row_count = source.row_count
        failed = {
            key
            for key, holder in self.run.holders.items()
            if self._has_failed(holder) and holder.requested_count >= source.row_count
        }
        absent = failed.union(lost)
        for ring, members in enumerate(placement.lane.groups):
            has_failed_copy = any(key in failed and self.run.holders[key].has_replied for key in members)
            if has_failed_copy or any(absent.issuperset(source.holders[key]) for key in self._layers[ring]):
                counts = self._count_ring_rows(ring, row_count)
                # The member has asked the holders of an earlier lane too, which a partition may separate.
                keys = placement.holders[ring] if has_failed_copy else counts
                row_count = max([0, *(counts.get(key, 0) for key in keys if key not in lost)])
        return row_count

    def count_member_rows(self, placement: Placement, source: RowSource) -> int:
        """Return the fewest rows of a member. One that has not replied is taken to have those of source."""
        counts = []
        for members, layers in zip(placement.lane.groups, self._layers, strict=True):
            for member in members:
                if (holder := self.run.holders.get(member)) and holder.has_run:
                    counts.append(holder.total_row_count // len(layers))
                else:
                    counts.append(source.row_count * (member in source.holders[layers[0]]))
        return min(counts)

    def find_refused_layers(self, placement: Placement, row_count: int) -> set[int]:
        """Return the layers that a member's source lacked in a copy of at least row_count rows."""
        members = (self.run.holders.get(key) for group in placement.lane.groups for key in group)
        failed = (item for item in members if item and self._has_failed(item))
        return {
            layer for item in failed if item.requested_count >= row_count for layer in item.refused_layers
        }

    def update_holders(
        self, placement: Placement, in_use: Sequence[Group], token_ids: list[int], source: RowSource | None
    ) -> None:
        """in_use has the groups that decode, if any. source has the rows that are outside these holders.

        With source.awaits_prefill, it names the workers that are computing the last of its rows.
        """
        now, row_count = self._environment.now, len(token_ids) - 1 - self.replay_count
        for satellite in self._mirrored & self._lost:
            self._drop_lost_holder(satellite)
        if in_use:
            self._mirrored.update(
                key
                for key, holder in self.run.holders.items()
                if holder.has_requested_rows and holder.requested_count >= len(holder.request.token_ids) - 1
            )
        if source and source.awaits_prefill:
            self._prefill_end_time = math.inf
        else:
            self._expire_final_copies(now)
        requests: dict[int, tuple[tuple[int, ...], RowSource]] = {}
        for ring, satellites in enumerate(placement.holders):
            self._rings.update(dict.fromkeys(satellites, ring))
            self._use_times.update(dict.fromkeys((*satellites, *(in_use[ring] if in_use else ())), now))
            if self._mirrored.issuperset(satellites):
                continue
            if in_use or (source.row_count if source and not source.awaits_prefill else 0) >= row_count:
                sources = self._choose_sources(ring, placement, row_count, source, bool(in_use))
            else:
                sources = self._choose_early_sources(ring, placement, source) if source else {}
            requests |= {key: (self._layers[ring], value) for key, value in sources.items()}
        self.run.request_rows(token_ids, requests)
        self._tree_holders.update(key for key, (_, value) in requests.items() if self._is_tree_source(value))
        unused = [key for key in self.run.holders if self._may_release(key, now)]
        self._mirrored.difference_update(unused)
        self._tree_holders.difference_update(unused)
        self.run.release_holders(unused)

    def _is_tree_source(self, source: RowSource) -> bool:
        return source.stream_id != self._stream_id and source.is_tree_length

    def _may_release(self, satellite: int, now: float) -> bool:
        """A holder in a tree first finishes its copy, or the peers that pull from it would time out."""
        is_relaying = satellite in self._tree_holders and self.run.holders[satellite].is_pending
        return not is_relaying and now > self._use_times[satellite] + RELEASE_DELAY_S

    def _expire_final_copies(self, now: float) -> None:
        """Call while no last chunk is in a pipeline."""
        self._prefill_end_time = min(self._prefill_end_time, now)
        for holder in self.run.holders.values():
            deadline = max(self._prefill_end_time, holder.progress_time) + FINAL_COPY_TIMEOUT_S
            if holder.is_pending and holder.awaits_prefill and now > deadline:
                holder.is_pending, holder.is_superseded = False, True

    def _choose_early_sources(
        self, ring: int, placement: Placement, source: RowSource
    ) -> dict[int, RowSource]:
        """Return the copies to start during a prefill. They form a tree that forwards each frame."""
        members, layers = placement.lane.groups[ring], self._layers[ring]
        counts = self._count_ring_rows(ring, source.row_count)
        due = {
            key for key in placement.holders[ring] if self._is_early_copy_due(key, counts.get(key, 0), source)
        }
        if not due:
            return {}
        outside = source.select_layers(layers)
        outside.holders = {layer: self._omit_lost(keys) for layer, keys in outside.holders.items()}
        outside.pending_s, outside.may_wait = source.pending_s, source.may_wait
        # The rows of a cached prefix have the id of another stream.
        is_own = outside.stream_id == self._stream_id
        local = set(placement.holders[ring]).intersection(*outside.holders.values())
        # The rings' roots are in different planes, so that their rows take different links.
        root = max(members[:: -1 if ring % 2 else 1], key=lambda key: counts.get(key, -1))
        order = sorted(
            placement.holders[ring], key=lambda key: (key not in local, key not in members, abs(key - root))
        )
        supplies = {key: counts[key] for key in order if key in counts}
        """The rows that each holder has. Those earlier in order also count the rows that they are copying."""
        sources: dict[int, RowSource] = {}
        for satellite in order:
            holder = self.run.holders.get(satellite)
            if satellite in due:
                min_count = max(counts.get(satellite, 0), 0) + MIN_EARLY_COPY_COUNT
                min_count = source.row_count if source.awaits_prefill else min_count
                peers = [
                    key for key, count in supplies.items() if count >= min_count and key not in self._lost
                ]
                sources[satellite] = outside
                if peers and satellite not in local and not self._is_tree_source(outside):
                    peer = min(peers, key=lambda key: abs(key - satellite))
                    holders = {layer: (peer, *(outside.holders[layer] if is_own else ())) for layer in layers}
                    sources[satellite] = RowSource(
                        self._stream_id, supplies[peer], holders, pending_s=source.pending_s, may_wait=True
                    )
                supplies[satellite] = sources[satellite].row_count
            elif holder and holder.is_pending:
                supplies[satellite] = holder.requested_count
        return sources

    def _is_early_copy_due(self, satellite: int, row_count: int, source: RowSource) -> bool:
        """row_count is the satellite's."""
        if not source.awaits_prefill:
            return max(row_count, 0) + MIN_EARLY_COPY_COUNT <= source.row_count and self._may_request(
                satellite
            )
        holder = self.run.holders.get(satellite)
        return row_count < source.row_count and (
            holder is None or holder.is_superseded or not holder.awaits_prefill
        )

    def _choose_sources(
        self,
        ring: int,
        placement: Placement,
        row_count: int,
        source: RowSource | None,
        is_decoding: bool,
    ) -> dict[int, RowSource]:
        """Return the source of each of the ring's holders that should start a copy of all rows now."""
        members, neighbors = placement.lane.groups[ring], placement.holders[ring]
        if not (candidates := list(filter(self._may_request, neighbors))):
            return {}
        layers, counts = self._layers[ring], self._count_ring_rows(ring, row_count)
        is_copying = any(self.run.holders[key].is_pending for key in counts)
        sources: dict[int, RowSource] = {}
        for satellite in sorted(candidates, key=lambda key: (key not in members, key)):
            min_count = counts.get(satellite, -1) + 1
            peers = [key for key, count in counts.items() if count >= max(min_count, 1)]
            peers = sorted(self._omit_lost(peers), key=lambda key: abs(key - satellite))
            is_adjacent = bool(peers) and abs(peers[0] - satellite) == self._column_stride
            is_local = source is None or all(satellite in source.holders[layer] for layer in layers)
            # The first pass waits for a member, and a holder of the source has nothing to copy.
            is_urgent = not is_decoding and (satellite in members or is_local)
            # The holders of a stream's next lane form a chain, so that the move takes the time of one copy.
            relay = satellite - self._column_stride
            is_chained = is_decoding and not is_adjacent and relay in sources
            if (is_copying or sources) and not (is_urgent or is_adjacent or is_chained):
                continue
            outside = source.select_layers(layers) if source and source.row_count >= min_count else None
            if outside:
                outside.holders = {layer: self._omit_lost(keys) for layer, keys in outside.holders.items()}
                # A partition may separate the holders of an earlier lane from this one.
                peers = [key for key in peers if key in neighbors or key in outside.holders[layers[0]]]
            if peers and (not outside or (is_adjacent and not is_urgent) or counts[peers[0]] >= row_count):
                holders = dict.fromkeys(layers, tuple(peers))
                chosen = RowSource(self._stream_id, counts[peers[0]], holders)
                is_local = is_local or peers[0] in neighbors
            elif outside:
                chosen = outside
                if peers and outside.stream_id == self._stream_id:
                    # Peers have replied in this run. The source's other holders may have failed.
                    chosen.holders = {
                        layer: tuple(dict.fromkeys((*peers, *keys)))
                        for layer, keys in outside.holders.items()
                    }
            elif min_count == 0 and not row_count:
                chosen = RowSource(self._stream_id, 0, {})
            else:
                continue
            if sources and chosen.stream_id == self._stream_id and (is_chained or not is_local):
                # The rows take the long route once, and each frame is passed on as it arrives.
                first = relay if is_chained else next(iter(sources))
                chosen.holders = {layer: (first, *keys) for layer, keys in chosen.holders.items()}
                chosen.may_wait = True
            sources[satellite] = chosen
        return sources

    def _omit_lost(self, satellites: Sequence[int]) -> Group:
        """If all of satellites are lost they are kept, as they may return."""
        return tuple(key for key in satellites if key not in self._lost) or tuple(satellites)

    def _drop_lost_holder(self, satellite: int) -> None:
        """A ring's last copy is kept, as it may return."""
        if sum(self._rings[key] == self._rings[satellite] for key in self._mirrored) < 2:
            return
        self.record_absence(satellite)
        self.forget_failures()
        self.restart_copies({satellite})

    def _has_failed(self, holder: Holder) -> bool:
        if holder.is_superseded or holder.awaits_prefill:
            return False
        is_recent = holder.request.request_number >= self._first_request_number
        return is_recent and not holder.is_pending and not holder.has_requested_rows

    def _may_request(self, satellite: int) -> bool:
        holder = self.run.holders.get(satellite)
        if holder and self._has_failed(holder):
            return self._environment.now >= max(holder.contact_time, holder.failure_time) + RETRY_INTERVAL_S
        return holder is None or not (holder.is_pending or satellite in self._mirrored)

    def _count_ring_rows(self, ring: int, row_count: int) -> dict[int, int]:
        return {key: self._count_rows(key, row_count) for key in self.run.holders if self._rings[key] == ring}

    def _count_rows(self, satellite: int, row_count: int) -> int:
        """Return the holder's rows up to row_count, or -1 if it has not confirmed the run."""
        holder = self.run.holders[satellite]
        if satellite in self._mirrored:
            return row_count
        return min(holder.row_count, row_count) if holder.row_count or holder.has_requested_rows else -1
