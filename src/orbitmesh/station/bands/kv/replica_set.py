"""The one owner of where a stream's KV rows are: in a source, around its lane, and in its replica."""

import math
from collections.abc import Collection, Iterable, Sequence
from itertools import chain

from orbitmesh.protocol.decode_messages import Group, Lane, Route
from orbitmesh.protocol.holder_messages import HolderAbsent, RowsHeld
from orbitmesh.protocol.kv_messages import RowSource
from orbitmesh.protocol.prefix_messages import StreamLocation
from orbitmesh.protocol.run_messages import RunRejected
from orbitmesh.protocol.scheduler_messages import SEGMENT_ROW_COUNT, Placement
from orbitmesh.protocol.timeouts import PREFILL_STALL_S
from orbitmesh.station.bands.kv.holder_set import HolderSet
from orbitmesh.station.bands.kv.lane_holders import RETRY_INTERVAL_S, LaneHolders
from orbitmesh.station.bands.kv.remote_replica import RemoteReplica
from orbitmesh.station.bands.run_directory import RunOwner
from orbitmesh.station.bands.scheduler.cached_rows import is_copy_hidden
from orbitmesh.station.bands.services import BandServices
from orbitmesh.station.prefix_index import PrefixMatch, list_prefix_digests
from orbitmesh.station.row_location import RowLocation

CACHED_COPY_COUNT = 2
"""The members of each ring that keep a short context. All holders keep a long one, for its next turn."""
MAX_SOURCE_COUNT = 3
"""A stream tries this many cached prefixes. Each that fails delays it."""
MAX_REPLAY_COUNT = 8
"""Up to this many lost rows of the reply are decoded again. A prefill would first copy all the others."""
MAX_COPY_COUNT = 4
"""Until the next token, copies are progress for the members of this many slots, and repeated work after."""
REPLICA_TIMEOUT_S = PREFILL_STALL_S - RETRY_INTERVAL_S / 2
"""For this long, a replica that is not reported as lost may be silent. Routes still cross a lost region."""


class KvReplicaSet:
    """Until open_run, only the attributes, source, the counts of rows and list_satellites may be used."""

    def __init__(self, services: BandServices, owner: RunOwner) -> None:
        """Start with the stream's cached rows, or else with the longest cached prefix."""
        self._services = services
        self._owner = owner
        self._source: RowSource | None = None
        self._failed_source: RowSource | None = None
        """The rows that are being recomputed. The lane tries one more copy meanwhile, as they may return."""
        self._lost_source: RowSource | None = None
        """An earlier failed source, to try again if the replica has no rows or if its holders return."""
        self.full_satellites: set[int] = set()
        """Those that have refused the rows for lack of KV memory since the stream last decoded."""
        self._replica_deadline = -math.inf
        self._has_run = False
        self._lane: LaneHolders
        self._members: Collection[int] = ()
        self._copy_position = 0
        self._copying_members: set[int] = set()
        """The members of any slot that have copied a complete source for the token at _copy_position."""
        self._failed_stream_ids = {owner.stream_id}
        """The streams that are no source of a prefix."""
        digests = list_prefix_digests(owner.request, owner.request.prompt_token_ids, SEGMENT_ROW_COUNT)
        self.segment_digests = tuple(digest % 2**32 for digest in digests)
        """A collision only misleads the scheduler."""
        match = services.prefixes.find_rows(owner.stream_id, owner.request, owner.token_ids, self._is_usable)
        location = match.location if match and match.row_count > owner.spread_count else None
        self.remote = RemoteReplica(services, owner, location, self._announce_replica)
        self._announced_band = 0
        is_own = match and match.location.stream_id == owner.stream_id
        self.earlier_location = match.location if match and is_own else None
        """That of the stream's previous generation."""
        self._unverified_source: RowSource | None = None
        """Another stream's rows, on satellites that may have restarted since."""
        self._offer_match(match)
        if source := services.prefixes.find_prefill(owner.stream_id):
            if not self.count_missing_rows():
                self._failed_source = self._source
            self._set_source(source)

    @property
    def source(self) -> RowSource | None:
        """The rows outside the lane's holders: a cached prefix, an earlier run's, or a prefill's output."""
        return self._source

    @property
    def run_id(self) -> int:
        return self._lane.run.run_id

    @property
    def row_count(self) -> int:
        """The rows that the next pass needs, which is also its position."""
        return len(self._owner.token_ids) - 1 - (self._lane.replay_count if self._has_run else 0)

    def count_missing_rows(self) -> int:
        """Return the rows that source lacks. A decoding stream has no source."""
        return self.row_count - (self._source.row_count if self._source else 0)

    def count_unverified_rows(self) -> int:
        """Return the rows of source that may need a prefill too. Admission must expect that work."""
        return self._source.row_count if self._source and self._source is self._unverified_source else 0

    def list_satellites(self) -> list[int]:
        sources = self._source.holders.values() if self._source else ()
        holders = self._lane.run.holders if self._has_run else ()
        return [*holders, *chain(*sources), *self.remote.list_satellites()]

    def list_source_holders(self) -> tuple[int, ...]:
        """See StreamRequirements.source_holders."""
        if self._source is None or self._source.stream_id == self._owner.stream_id:
            return ()
        plan, holders = self._services.directory.lanes[0], self._source.holders
        rings = ([set(holders[layer]) for layer in plan.get_attention_layers(stage)] for stage in plan.stages)
        return tuple(sorted(key for sets in rings for key in set.intersection(*sets)))

    def list_holders(self) -> tuple[Group, ...]:
        """Return the lane's holders by ring."""
        return self._lane.list_by_ring(self._lane.run.holders)

    def list_ready_holders(self) -> tuple[int, ...]:
        return self._lane.list_ready(self.row_count)

    def get_lane_source(self) -> RowSource:
        """Return the rows that the lane's holders have."""
        return self._lane.get_source(self.row_count)

    def have_members_rows(self, placement: Placement, row_count: int) -> bool:
        return set(self._lane.list_ready(row_count)).issuperset(chain(*placement.lane.groups))

    def have_members_run(self, lane: Lane) -> bool:
        return self._lane.has_run_on(chain(*lane.groups))

    def awaits_long_copy(self, placement: Placement) -> bool:
        """Return whether a member lacks so many of source's rows that a failover would be quicker."""
        if self._source is None:
            return False
        missing_count = self.row_count - self._lane.count_member_rows(placement, self._source)
        return not is_copy_hidden(self._services.context, self._services.directory.lanes[0], missing_count)

    def is_recovering_from_loss(self) -> bool:
        """Return whether the scheduler reports the rows of a ring as lost, or a failover has just begun."""
        if self._source is None:
            is_known = self._services.lost_satellites and self._lane.is_mirroring
            return bool(is_known) and self._has_lost_ring(self._lane.list_by_ring(self.list_ready_holders()))
        return self._has_lost_ring(self._source.holders.values()) or self._awaits_replica()

    def is_settled(self, placement: Placement) -> bool:
        """Return whether update_holders has nothing to do for a decoding stream."""
        return self._lane.is_settled(placement) and placement.replica == self.remote.lane

    def awaits_replies(self) -> bool:
        """Return whether check_replies has a request to repeat for a decoding stream."""
        return self.remote.is_copying or any(holder.is_pending for holder in self._lane.run.holders.values())

    def find_refused_layers(self, placement: Placement, row_count: int) -> set[int]:
        """Return the layers that source lacked in a member's copy of at least row_count rows."""
        return self._lane.find_refused_layers(placement, row_count)

    def open_run(self) -> None:
        services = self._services
        run = HolderSet(services.runs, self._owner, self._owner.handle_reply, is_bundled=not self._has_run)
        plan, lost = services.directory.lanes[0], services.lost_satellites
        self._lane = LaneHolders(services.environment, run, self._owner.stream_id, plan, lost)
        self._has_run = True

    def reopen_run(self, was_decoding: bool) -> None:
        """Replace a stalled run. The holders of one that was decoding become the source."""
        if was_decoding:
            self._set_source(self.get_lane_source())
        self._lane.run.close()
        self.open_run()

    def switch_to_replica(self) -> Lane | None:
        """Make a complete replica the source of a new run, and return it, unless it is lost too.

        Its rows do not yield the prompt's log probabilities, so a generation without those needs a prefill.
        The present source remains a fallback, because the replica may lag or have restarted.
        """
        lane, lost = self.remote.get_complete_lane(), self._services.lost_satellites
        if lane is None or self._has_lost_ring(lane.groups) or not self._owner.prompt_logprobs.is_complete:
            return None
        previous = self._source if self._source and self._source.row_count else None
        self.reopen_run(was_decoding=False)
        self._replica_deadline = self._services.environment.now + REPLICA_TIMEOUT_S
        self._lost_source, self._failed_source = self._failed_source, None
        self._source = _add_holders(self.remote.take_source(), previous).exclude_holders(lost)
        return lane

    def close_run(self, route: Route | None) -> None:
        """Keep the rows cached around the lane of route, or on all holders if the stream does not decode."""
        caches = self._list_caches(route) if route else self.list_holders()
        self._lane.run.close(list(chain(*caches)))
        self.remote.close_run(keeps_rows=True)
        if route:
            self._announce_prefixes(route.lane.band, caches, is_running=False)

    def update_holders(
        self, placement: Placement, decoding_groups: Sequence[Group], final_source: RowSource | None
    ) -> None:
        """Start the copies that the placement's holders need, and release the other holders.

        final_source names the workers that will soon have all rows.
        """
        source = self._failed_source or final_source or self._source
        self._lane.update_holders(placement, decoding_groups, self._owner.token_ids, source)
        self._members = set(chain(*(decoding_groups or placement.lane.groups)))
        if decoding_groups:
            self.remote.follow_placement(placement.replica, self.get_lane_source)

    def start_mirroring(self, members: Iterable[int]) -> None:
        """Call when members have all rows. From then on, the lane's holders have the only ones."""
        self._lane.start_mirroring(self.row_count, members)
        self.full_satellites.clear()
        self._source = self._lost_source = None

    def release_members(self, lane: Lane) -> None:
        """Close the run on the lane's members. Those that are still needed get a new request."""
        members = sorted(self._lane.run.holders.keys() & chain(*lane.groups))
        self._lane.run.release_holders(members)
        self._lane.restart_copies(members)

    def restart_copies(self, lost: Collection[int]) -> None:
        """Have update_holders request again each copy that would wait for one of lost."""
        self._lane.restart_copies(lost)

    def reset_failures(self, keeps_failed_source: bool) -> None:
        """Call when the stream's phase changes. Earlier failed copies say nothing about the new source."""
        if not keeps_failed_source:
            self._drop_failed_source()
        self._lane.forget_failures()

    def check_replies(self, is_decoding: bool, may_time_out: bool) -> None:
        """Repeat overdue requests, and report the holders that have become unresponsive."""
        services, window = self._services, self._services.window
        self.remote.check_replies(may_time_out)
        if failed := self._lane.run.check_replies(window.host_delay_s, not is_decoding, may_time_out):
            # Other streams would leave a suspect, so it must have had a fair chance to reply.
            has_evidence = services.network.has_usable_link and not window.is_recently_congested
            has_evidence = has_evidence and not self._awaits_replica()
            self._owner.report_change(failed if has_evidence else ())

    def handle_reply(self, satellite: int, reply: RowsHeld | HolderAbsent) -> None:
        if isinstance(reply, HolderAbsent):
            self._lane.record_absence(reply.satellite)
            return
        if self._lane.progress.record_count(satellite, reply.total_row_count):
            self._owner.record_activity()
        if self._copy_position != len(self._owner.token_ids):
            self._copy_position, self._copying_members = len(self._owner.token_ids), set()
        if reply.total_row_count and satellite in self._members and not self.count_missing_rows():
            self._copying_members.add(satellite)
        # A long copy to a new slot outlasts the progress timeout. Each satellite's rows count only once.
        if len(self._copying_members) <= MAX_COPY_COUNT * len(self._members):
            self._owner.record_progress(("holder", satellite), reply.total_row_count)

    def report_rejection(self, satellite: int, reply: RunRejected) -> None:
        """A satellite without memory for this stream still serves the others."""
        if reply.is_memory_full:
            self.full_satellites.add(satellite)
        self._owner.report_change(() if reply.is_memory_full else [satellite])

    def extend_source(self, row_count: int) -> None:
        """Call after row_count more tokens of the earlier generation's run, whose holders have their rows."""
        if self._source and self.count_missing_rows() == row_count:
            self._source.row_count += row_count

    def record_computed_rows(self, source: RowSource) -> None:
        """Take the output of a prefill, which includes the rows of the present source."""
        self._source, self._lane.replay_count = source, 0

    def truncate_source(self, row_count: int) -> None:
        """Call when source has turned out to have only row_count rows. Another stream may have more."""
        assert self._source is not None
        self._source.row_count = row_count
        self._failed_stream_ids.add(self._source.stream_id)
        if len(self._failed_stream_ids) <= MAX_SOURCE_COUNT:
            self.find_cached_rows()

    def find_cached_rows(self) -> None:
        """Take the longest cached prefix, if it is longer than source."""
        owner = self._owner
        self._offer_match(
            self._services.prefixes.find_prefix(owner.request, owner.token_ids, self._is_usable)
        )

    def offer_source(self, source: RowSource) -> bool:
        """Replace source, and return True, if the new one is usable and longer."""
        previous = self._source
        self._set_source(source)
        if previous and (self._source is None or self._source.row_count <= previous.row_count):
            self._source = previous
        return self._source is not previous

    def merge_sources(self, failed_satellites: Collection[int]) -> None:
        """Add the lane's holders to source, and remove failed_satellites. A new prefill starts from that."""
        copied = self.get_lane_source()
        self._set_source(_add_holders(self._source or copied, copied).exclude_holders(failed_satellites))

    def drop_unobtainable_rows(self, placement: Placement) -> bool:
        """Shorten source to the rows that the lane can get, and return whether the rest needs a prefill."""
        if (source := self._source) is None or (self._awaits_replica() and self._lane.has_silent_holder()):
            return False
        row_count = self._lane.count_obtainable_rows(placement, source, self._services.lost_satellites)
        if row_count >= source.row_count:
            return False
        self._source = RowSource(source.stream_id, row_count, source.holders)
        missing_count = len(self._owner.token_ids) - 1 - row_count
        is_in_reply = row_count >= max(len(self._owner.request.prompt_token_ids) - 1, 1)
        if is_in_reply and missing_count <= MAX_REPLAY_COUNT:
            self._lane.replay_count = missing_count
            return False
        self._failed_source = self._lost_source if self._lost_source and not row_count else source
        self._lane.replay_count, self._lost_source = 0, None
        if source.stream_id != self._owner.stream_id:
            self.truncate_source(row_count)
        else:
            self.find_cached_rows()
        return True

    def recover_failed_source(self, placement: Placement) -> bool:
        """Return whether the members have copied the dropped rows after all. They then replace source."""
        lost = self._lost_source
        if lost and self.count_missing_rows() and not self._has_lost_ring(lost.holders.values()):
            self._failed_source, self._lost_source = lost, None
            self._lane.forget_failures()
            self._lane.restart_copies()
        if (source := self._failed_source) is None:
            return False
        if self.have_members_rows(placement, source.row_count):
            self._source = self._lost_source = None
            return True
        if self._has_lost_ring(source.holders.values()):
            self._lost_source = source  # The present copy may time out just after its holders have returned.
        if self._lane.count_obtainable_rows(placement, source, ()) < source.row_count:
            self._drop_failed_source()
        return False

    def announce_holders(self, band: int) -> None:
        self._announced_band = band
        self._services.prefixes.announce_location(
            self._create_location(band, self.list_holders(), is_running=True)
        )

    def announce_prefixes(self, route: Route) -> None:
        self._announce_prefixes(route.lane.band, self._list_caches(route), is_running=True)

    def announce_source(self) -> bool:
        """Announce source if it has the stream's own rows, and return whether it has."""
        if self._source is None or self._source.stream_id != self._owner.stream_id:
            return False
        self._services.prefixes.announce_prefill(self._source)
        return True

    def _announce_prefixes(self, band: int, holders: tuple[Group, ...], is_running: bool) -> None:
        owner, location = self._owner, self._create_location(band, holders, is_running)
        self._services.prefixes.announce_prefixes(location, owner.request, owner.token_ids, is_running)

    def _list_caches(self, route: Route) -> tuple[Group, ...]:
        """Return, by ring, the holders that keep the rows after the stream."""
        services, groups = self._services, route.lane.groups
        copied_count = self.row_count - self._owner.spread_count
        if is_copy_hidden(services.context, services.directory.lanes[0], copied_count):
            return tuple(group[:CACHED_COPY_COUNT] for group in groups)
        rings = zip(groups, self._lane.list_by_ring(self.list_ready_holders()), strict=True)
        return tuple(tuple(dict.fromkeys(group + ready)) for group, ready in rings)

    def _has_lost_ring(self, groups: Iterable[Group]) -> bool:
        return any(map(self._services.lost_satellites.issuperset, groups))

    def _locate_prefix(self, location: StreamLocation) -> StreamLocation:
        """Another stream's replica replaces its lost holders. The stream's own is left to a failover."""
        replica = location.replica
        if replica and location.stream_id != self._owner.stream_id and self._has_lost_ring(location.holders):
            return StreamLocation(location.stream_id, replica.band, replica.groups)
        return location

    def _is_usable(self, location: StreamLocation) -> bool:
        """A band that has switched its model has dropped its rows."""
        location = self._locate_prefix(location)
        has_model = self._services.directory.lanes[location.lane].model == self._owner.request.model
        is_lost = self._has_lost_ring(location.holders)
        return has_model and not is_lost and location.stream_id not in self._failed_stream_ids

    def _offer_match(self, match: PrefixMatch | None) -> None:
        match = match._replace(location=self._locate_prefix(match.location)) if match else None
        if match and (location := RowLocation.from_match(match, self._services.directory.lanes)):
            source = location.get_source(range(self._services.context.model.shape.layer_count), 0)
            source.is_shared = match.is_shared
            if self.offer_source(source) and self._may_have_restarted(match.location):
                self._unverified_source = self._source

    def _may_have_restarted(self, location: StreamLocation) -> bool:
        """Return whether a ring of another stream's holders has been lost since it announced them."""
        services, time = self._services, self._services.prefixes.get_announcement_time(location.stream_id)
        rings = [
            tuple(key for key in ring if services.return_times.get(key, -math.inf) <= time)
            for ring in location.holders
        ]
        return location.stream_id != self._owner.stream_id and self._has_lost_ring(rings)

    def _awaits_replica(self) -> bool:
        if self._source is None or self._services.environment.now > self._replica_deadline:
            return False
        return not self._has_lost_ring(self._source.holders.values())

    def _create_location(self, band: int, holders: tuple[Group, ...], is_running: bool) -> StreamLocation:
        """Members come first, because a mirror may still be copying."""
        holders = tuple(tuple(sorted(ring, key=lambda key: key not in self._members)) for ring in holders)
        replica, run_id = self.remote.get_complete_lane(), self.run_id if is_running else 0
        return StreamLocation(self._owner.stream_id, band, holders, replica=replica, run_id=run_id)

    def _announce_replica(self) -> None:
        if self._lane.is_mirroring:
            self.announce_holders(self._announced_band)

    def _set_source(self, source: RowSource) -> None:
        # An earlier generation may have announced the rows of tokens that it never saved.
        row_count = min(source.row_count, self.row_count)
        source.row_count = self._owner.prompt_logprobs.limit_row_count(row_count)
        if source.row_count < self.row_count:
            source = source.exclude_holders(self._services.lost_satellites)
        self._source = source if source.row_count > 0 and all(source.holders.values()) else None

    def _drop_failed_source(self) -> None:
        if self._failed_source:
            self._failed_source = None
            self._lane.restart_copies()


def _add_holders(source: RowSource, other: RowSource | None) -> RowSource:
    """Return source with the holders of other after its own, if both have the same stream's rows."""
    others = other.holders if other and other.stream_id == source.stream_id else {}
    holders = {
        layer: tuple(dict.fromkeys(keys + others.get(layer, ()))) for layer, keys in source.holders.items()
    }
    return RowSource(source.stream_id, source.row_count, holders)
