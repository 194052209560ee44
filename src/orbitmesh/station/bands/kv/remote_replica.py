"""A station's side of a stream's replica in another band: its run, its first copy and its state."""

import math
from collections.abc import Callable
from itertools import chain

from orbitmesh.protocol.decode_messages import Lane, ReplicaRoute
from orbitmesh.protocol.environment import MAX_LATENESS_S
from orbitmesh.protocol.holder_messages import MAX_REPLICA_LATENESS_S, HolderAbsent
from orbitmesh.protocol.kv_messages import RowSource
from orbitmesh.protocol.prefix_messages import StreamLocation
from orbitmesh.protocol.scheduler_messages import ReplicaState
from orbitmesh.satellite.kv.run_lease import HANDOVER_CACHE_S
from orbitmesh.station.bands.kv.holder_set import HolderSet
from orbitmesh.station.bands.run_directory import RunOwner, RunReply
from orbitmesh.station.bands.services import BandServices


class RemoteReplica:
    """Its run outlasts the runs of the lane. A failed replica is not repaired: the scheduler replaces it.

    The station does not know how many rows a complete replica has. It learns that when it needs them.
    """

    def __init__(
        self,
        services: BandServices,
        owner: RunOwner,
        location: StreamLocation | None,
        handle_completion: Callable[[], None],
    ) -> None:
        """location has the rows of the stream's earlier generation, or of its prefix."""
        earlier_lane = location.replica if location else None
        self.anchor = earlier_lane.groups[0][0] if earlier_lane else -1
        """See StreamRequirements.replica_anchor."""
        self.lane: Lane | None = None
        """The latest that the scheduler has named, with its state."""
        self.state = ReplicaState.FAILED
        self._services = services
        self._owner = owner
        self._handle_completion = handle_completion
        self._run: HolderSet | None = None
        self._complete_lane = earlier_lane if location and location.stream_id == owner.stream_id else None
        self._expiry_time = math.inf

    def get_complete_lane(self) -> Lane | None:
        """Return the last replica that became complete, for as long as its satellites cache the rows."""
        return self._complete_lane if self._services.environment.now < self._expiry_time else None

    def get_route(self) -> ReplicaRoute | None:
        return ReplicaRoute(self._run.run_id, self.lane.groups) if self._run and self.lane else None

    def list_satellites(self) -> list[int]:
        return list(self._run.holders) if self._run else []

    def follow_placement(self, lane: Lane | None, get_source: Callable[[], RowSource]) -> None:
        """Replace the replica by one on lane. get_source returns the holders of the decoding stream."""
        if lane == self.lane:
            return
        self.close_run()
        self.lane = lane
        if lane and self._services.window.get_load() > MAX_REPLICA_LATENESS_S / MAX_LATENESS_S:
            self.state = ReplicaState.FAILED  # The scheduler then gives its turn to another stream.
            self._owner.report_change()
        elif lane:
            self._start_copy(lane, get_source())

    @property
    def is_copying(self) -> bool:
        return self._run is not None and self.state is ReplicaState.COPYING

    def check_replies(self, may_time_out: bool) -> None:
        if self._run and self.state is ReplicaState.COPYING:
            self._run.check_replies(self._services.window.host_delay_s, False, may_time_out)
            self._update_state()

    def take_source(self) -> RowSource:
        """Return the complete replica as a source of all rows. It serves one attempt to recover."""
        lane, self._complete_lane = self._complete_lane, None
        assert lane is not None
        if lane == self.lane:
            self.state = ReplicaState.FAILED
        plan = self._services.directory.lanes[lane.band]
        holders = {
            layer: group
            for stage, group in zip(plan.stages, lane.groups, strict=True)
            for layer in plan.get_attention_layers(stage)
        }
        return RowSource(self._owner.stream_id, len(self._owner.token_ids) - 1, holders)

    def close_run(self, keeps_rows: bool = False) -> None:
        """With keeps_rows, the replica of a next turn or a resume copies only the later rows."""
        if self._run:
            self._run.close(self.list_satellites() if keeps_rows else ())
        self._run = None
        self._expiry_time = min(self._expiry_time, self._services.environment.now + HANDOVER_CACHE_S)

    def _start_copy(self, lane: Lane, source: RowSource) -> None:
        """The rows take the long route to one satellite of each pair, which passes each frame on."""
        self.state = ReplicaState.COPYING
        self._run = HolderSet(self._services.runs, self._owner, self._handle_reply, True, is_replica=True)
        plan, requests = self._services.directory.lanes[lane.band], {}
        for stage, pair in zip(plan.stages, lane.groups, strict=True):
            layers = tuple(plan.get_attention_layers(stage))
            ring_source = source.select_layers(layers)
            origin = min(chain(*ring_source.holders.values()), default=0)
            first, second = sorted(pair, key=lambda key: abs(key - origin))
            holders = {layer: (first, *keys) for layer, keys in ring_source.holders.items()}
            requests[first] = (layers, ring_source)
            requests[second] = (layers, RowSource(source.stream_id, source.row_count, holders, may_wait=True))
        self._run.request_rows(self._owner.token_ids, requests)

    def _handle_reply(self, _satellite: int, reply: RunReply) -> None:
        assert self._run is not None
        if isinstance(reply, HolderAbsent):
            holder = self._run.holders.get(reply.satellite)
            # A write can overtake the request.
            if holder and not holder.is_pending:
                self._run.record_failure(reply.satellite)
        self._update_state()

    def _update_state(self) -> None:
        assert self._run is not None
        holders, previous = self._run.holders.values(), self.state
        if not all(holder.is_pending or holder.has_requested_rows for holder in holders):
            self.state = ReplicaState.FAILED
            self.close_run()
        elif self.state is ReplicaState.COPYING and not any(holder.is_pending for holder in holders):
            self.state = ReplicaState.COMPLETE
            self._complete_lane, self._expiry_time = self.lane, math.inf
            self._handle_completion()
        if self.state is not previous:
            self._owner.report_change()
