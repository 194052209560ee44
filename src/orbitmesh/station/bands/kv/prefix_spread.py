"""Copies a prefix's rows to every satellite, so that no stream copies them over a long route."""

import hashlib
from collections.abc import Callable, Iterator
from itertools import zip_longest

import msgspec
from msgspec.structs import replace

from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.kv_messages import RowSource
from orbitmesh.protocol.prefix_messages import StreamLocation
from orbitmesh.protocol.streams import StreamRequest
from orbitmesh.station.bands.kv.holder_set import HolderSet
from orbitmesh.station.bands.scheduler.cached_rows import get_ring_copy_time
from orbitmesh.station.bands.scheduler.row_budget import get_row_limit
from orbitmesh.station.bands.services import BandServices

CHECK_INTERVAL_S = 0.1
MEMORY_SHARE = 0.25
"""The share of every satellite's KV memory that spread prefixes may take from the other cached rows."""
DETOUR_FACTOR = 2
"""A round takes this many times a ring's copy, because a detour around a failed link shares another one."""

Requests = dict[int, tuple[tuple[int, ...], RowSource]]
"""By satellite, its layers and their source."""
RingHolders = dict[int, int]
"""By column, the satellites of one ring that have the rows."""


def get_spread_limit(context: NodeContext, plan: LanePlan, band_count: int) -> int:
    """Return the rows that fit MEMORY_SHARE, and that reach the last band before the first one's expire."""
    row_s = DETOUR_FACTOR * (band_count // 2 + 1) * get_ring_copy_time(context, plan, 1)
    timely_count = context.scenario.service.prefix_cache_s / 2 / row_s
    return int(min(MEMORY_SHARE * get_row_limit(context, plan), timely_count))


class PrefixSpread:
    """Visits the bands from that of the rows, one in each direction at a time.

    A satellite that still caches the rows copies nothing, and renews their expiry. One that fails is skipped:
    its streams copy the rows like those of any cached prefix.
    """

    def __init__(
        self,
        services: BandServices,
        request: StreamRequest,
        location: StreamLocation,
        handle_end: Callable[[], None],
    ) -> None:
        """location has the rows of all but the last token of request's prompt. They keep request's scope."""
        self._row_count = len(request.prompt_token_ids) - 1
        identity = (request.model, request.cache_scope, request.public_row_count)
        digest = hashlib.blake2b(msgspec.msgpack.encode((identity, request.prompt_token_ids[:-1])))
        self.stream_id = f"spread/{digest.hexdigest()[:32]}"
        """The same in every refresh, so that a satellite keeps one entry."""
        self.request = replace(request, prompt_token_ids=request.prompt_token_ids[:-1], max_tokens=2)
        """Without the last token, which differs between the prompts that renew one prefix."""
        self.is_stopped = False
        self.is_complete = False
        """Whether it has visited every band."""
        self._services = services
        self._handle_end = handle_end
        self._complete: set[int] = set()
        self._rounds = self._iterate_rounds(location)
        self._run: HolderSet | None = None
        self._timer = services.environment.call_at(services.environment.now, self._advance_rounds)

    def get_sampling(self) -> None:
        return None

    def stop(self) -> None:
        self.is_stopped = True
        self._timer.cancel()
        self._close_run()

    def _advance_rounds(self) -> None:
        """No round starts while the hosts are congested."""
        services, environment, window = self._services, self._services.environment, self._services.window
        self._timer = environment.call_at(environment.now + CHECK_INTERVAL_S, self._advance_rounds)
        if self._run:
            self._run.check_replies(window.host_delay_s, is_idle=True, may_time_out=True)
            if any(holder.is_pending for holder in self._run.holders.values()):
                return
            self._complete.update(key for key, item in self._run.holders.items() if item.has_requested_rows)
            self._close_run()
        if window.is_congested:
            return
        if (requests := next(self._rounds, None)) is None:
            self.stop()
            self._handle_end()
        else:
            self._run = HolderSet(services.runs, self, lambda _satellite, _reply: None, is_bundled=False)
            self._run.request_rows(self.request.prompt_token_ids, requests)

    def _close_run(self) -> None:
        if self._run:
            self._run.close(caching=set(self._run.holders))
        self._run = None

    def _iterate_rounds(self, location: StreamLocation) -> Iterator[Requests]:
        """The holders of location first take the rows under stream_id, which all later copies name."""
        plans, origin = self._services.directory.lanes, location.lane
        requests: Requests = {}
        for stage, holders in zip(plans[origin].stages, location.holders, strict=True):
            layers = tuple(plans[origin].get_attention_layers(stage))
            rows = RowSource(location.stream_id, self._row_count, dict.fromkeys(layers, holders))
            requests |= dict.fromkeys(holders, (layers, rows))
        yield requests
        rings = self._list_ring_holders(origin)
        if not all(rings):
            return
        yield self._plan_band(origin, rings)
        bands = [band for band, plan in plans.items() if plan.model == self.request.model and band != origin]
        bands.sort(key=lambda band: (band - origin) % len(plans))
        middle = len(bands) // 2
        directions = [self._iterate_bands(origin, part) for part in (bands[:middle], bands[middle:][::-1])]
        for first, second in zip_longest(*directions):
            yield (first or {}) | (second or {})
        self.is_complete = True

    def _iterate_bands(self, origin: int, bands: list[int]) -> Iterator[Requests]:
        """Each ring copies from the same ring of the latest band in which a satellite has the rows."""
        rings = self._list_ring_holders(origin)
        for band in bands:
            yield self._plan_band(band, rings)
            rings = [new or old for new, old in zip(self._list_ring_holders(band), rings, strict=True)]

    def _list_ring_holders(self, band: int) -> list[RingHolders]:
        return [
            {column: key for column, key in enumerate(stage.members) if key in self._complete}
            for stage in self._services.directory.lanes[band].stages
        ]

    def _plan_band(self, band: int, rings: list[RingHolders]) -> Requests:
        """One satellite of each ring copies from rings, and two chains of neighbors pass each frame on."""
        services, plan = self._services, self._services.directory.lanes[band]
        contact_plan, now = services.context.contact_plan, services.environment.now
        excluded = services.lost_satellites | services.network.dead_satellites
        requests: Requests = {}
        for ring, (stage, holders) in enumerate(zip(plan.stages, rings, strict=True)):
            layers = tuple(plan.get_attention_layers(stage))
            members = [(column, key) for column, key in enumerate(stage.members) if key not in excluded]
            # The rings' roots are in different columns, so that their rows take different links.
            root = min(len(members) // 2 + ring, len(members) - 1)
            for index, (column, key) in enumerate(members):
                keys = [holders[min(holders, key=lambda other: abs(other - column))]]
                if index != root:
                    neighbor = members[index + (1 if index < root else -1)][1]
                    # Over a pole, the previous band is nearer than the neighbor.
                    if column not in holders or contact_plan.is_scheduled(key, neighbor, now):
                        keys.insert(0, neighbor)
                sources = dict.fromkeys(layers, tuple(dict.fromkeys(keys)))
                rows = RowSource(self.stream_id, self._row_count, sources, may_wait=True)
                requests[key] = (layers, rows)
        return requests
