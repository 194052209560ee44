"""Brings a stream's KV rows to the satellites around its lane, over each long route once."""

from collections.abc import Sequence

from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.band_messages import Group, Placement
from orbitmesh.protocol.data_messages import RowSource
from orbitmesh.protocol.environment import Environment
from orbitmesh.station.bands.holder_set import HolderSet, select_layers

MIN_EARLY_COPY_COUNT = 64
"""While the prompt is being computed, a holder copies at least this many rows at a time."""
RETRY_INTERVAL_S = 1.0
RELEASE_DELAY_S = 3.0
"""A holder that the placement no longer names is kept until the passes in flight have left it."""

Sources = dict[int, tuple[tuple[int, ...], RowSource | None]]


class LaneHolders:
    """A holder copies from an adjacent one that has more rows. Only one per ring copies from further away."""

    def __init__(self, environment: Environment, run: HolderSet, stream_id: str, plan: LanePlan) -> None:
        self.run = run
        self._environment = environment
        self._stream_id = stream_id
        self._layers = [tuple(plan.get_attention_layers(stage)) for stage in plan.stages]
        self._column_stride = plan.stages[0].members[1] - plan.stages[0].members[0]
        self._rings: dict[int, int] = {}
        self._use_times: dict[int, float] = {}
        self._mirrored: set[int] = set()
        """The holders whose copy reached the rows that mirrors keep up to date."""

    def list_ready(self, row_count: int) -> tuple[int, ...]:
        return tuple(sorted(key for key in self.run.holders if self._count_rows(key, row_count) >= row_count))

    def list_by_ring(self, satellites: Sequence[int]) -> tuple[Group, ...]:
        return tuple(
            tuple(key for key in sorted(satellites) if self._rings[key] == ring)
            for ring in range(len(self._layers))
        )

    def get_source(self, row_count: int) -> RowSource:
        """Return the most rows, up to row_count, that some holder of every ring has."""
        counts = {key: self._count_rows(key, row_count) for key in self.run.holders}
        rings = [sorted(ring, key=lambda key: -counts[key]) for ring in self.list_by_ring(list(counts))]
        row_count = min(counts[ring[0]] if ring else 0 for ring in rings)
        holders = {
            layer: tuple(key for key in ring if counts[key] >= row_count)
            for ring, layers in zip(rings, self._layers, strict=True)
            for layer in layers
        }
        return RowSource(self._stream_id, row_count, holders)

    def start_mirroring(self, row_count: int) -> None:
        """Record that passes start, and keep the holders with row_count rows complete."""
        self._mirrored.update(self.list_ready(row_count))

    def record_decline(self, satellite: int) -> None:
        if satellite in self._mirrored:
            self._mirrored.remove(satellite)
            self.run.record_failure(satellite)

    def has_lost_rows(self, placement: Placement, source: RowSource) -> bool:
        """Return whether some ring's members have all tried to copy source, and none of them could."""
        for group in placement.lane.groups:
            holders = [self.run.holders.get(member) for member in group]
            if all(
                holder
                and not holder.is_pending
                and holder.failure_time < holder.contact_time
                and holder.request.source
                and holder.row_count < source.row_count == holder.request.source.row_count
                for holder in holders
            ):
                return True
        return False

    def update_holders(
        self, placement: Placement, in_use: Sequence[Group], token_ids: list[int], source: RowSource | None
    ) -> None:
        """in_use has the groups that decode, if any. source has the rows that are outside these holders."""
        now, row_count, sources = self._environment.now, len(token_ids) - 1, Sources()
        is_complete = bool(in_use) or (source.row_count if source else 0) >= row_count
        for satellite, holder in self.run.holders.items():
            if (
                in_use
                and holder.has_requested_rows
                and holder.request.source
                and holder.request.source.row_count >= len(holder.request.token_ids) - 1
            ):
                self._mirrored.add(satellite)
        for ring, satellites in enumerate(placement.holders):
            self._rings.update(dict.fromkeys(satellites, ring))
            self._use_times.update(dict.fromkeys((*satellites, *(in_use[ring] if in_use else ())), now))
            members = placement.lane.groups[ring]
            for satellite in sorted(
                set(satellites) - self._mirrored, key=lambda key: (key not in members, key)
            ):
                is_urgent = is_complete and not in_use and satellite in members
                self._add_request(satellite, row_count, source, is_complete, is_urgent, sources)
        self.run.request_rows(token_ids, sources)
        unused = [key for key in self.run.holders if now > self._use_times[key] + RELEASE_DELAY_S]
        self._mirrored.difference_update(unused)
        self.run.release_holders(unused)

    def _count_rows(self, satellite: int, row_count: int) -> int:
        holder = self.run.holders[satellite]
        if satellite in self._mirrored:
            return row_count
        return min(holder.row_count, row_count) if holder.row_count or holder.has_requested_rows else -1

    def _add_request(
        self,
        satellite: int,
        row_count: int,
        source: RowSource | None,
        is_complete: bool,
        is_urgent: bool,
        sources: Sources,
    ) -> None:
        holder, ring = self.run.holders.get(satellite), self._rings[satellite]
        if holder and not holder.has_requested_rows:
            retry_time = max(holder.contact_time, holder.failure_time) + RETRY_INTERVAL_S
            if holder.is_pending or self._environment.now < retry_time:
                return
        layers, own_count = (
            self._layers[ring],
            max(self._count_rows(satellite, row_count), 0) if holder else 0,
        )
        counts = {
            key: self._count_rows(key, row_count) for key in self.run.holders if self._rings[key] == ring
        }
        min_count = own_count + (1 if is_complete else MIN_EARLY_COPY_COUNT)
        others = sorted(
            (key for key, count in counts.items() if count >= min_count), key=lambda key: abs(key - satellite)
        )
        is_adjacent = bool(others) and abs(others[0] - satellite) == self._column_stride
        is_ring_copying = any(
            self._rings[key] == ring and (key in sources or self.run.holders[key].is_pending)
            for key in (*counts, *sources)
        )
        has_source = source is not None and source.row_count >= min_count
        if not (is_urgent or is_adjacent) and is_ring_copying and row_count:
            return
        if others and (not has_source or (is_adjacent and not is_urgent) or counts[others[0]] >= row_count):
            sources[satellite] = (
                layers,
                RowSource(self._stream_id, counts[others[0]], dict.fromkeys(layers, tuple(others))),
            )
        elif source and has_source:
            selected = select_layers(source, layers)
            if others and source.stream_id == self._stream_id:
                selected.holders = {
                    layer: (others[0], *holders) for layer, holders in selected.holders.items()
                }
            sources[satellite] = (layers, selected)
        elif not row_count and not (holder and holder.has_requested_rows):
            sources[satellite] = (layers, RowSource(self._stream_id, 0, {}))
