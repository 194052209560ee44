"""Whether this station has a working link, and which other station generates while it has none.

See journal/bad-weather.md.
"""

import math
from collections import Counter
from collections.abc import Callable, Container, Set
from typing import NamedTuple

import numpy as np

from orbitmesh.orbit.link_graph import search_tree
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.stream_messages import GenerationOffer, GenerationOfferQuery
from orbitmesh.routing.channel import SILENCE_TIMEOUT_S
from orbitmesh.routing.network import Network

QUERY_INTERVAL_S = 0.5
OFFER_LIFETIME_S = 3 * QUERY_INTERVAL_S
OUTAGE_DELAY_S = SILENCE_TIMEOUT_S
"""A shorter time without a link, as in the handover of a single antenna, is no outage."""
RECOVERY_DELAY_S = 2.0
"""A new link to a lost satellite looks usable until the station's next health check has used it."""
STREAM_COST_S = 0.002
"""One more stream at a station weighs as much as this route delay between it and the stream's KV rows."""
MAX_ROUTE_DELAY_S = 1.0


class _Offer(NamedTuple):
    running_count: int
    expiry_time: float


class LinkOutage:
    """Stations exchange messages only while one of them has no link."""

    def __init__(
        self,
        environment: Environment,
        context: NodeContext,
        network: Network,
        get_running_count: Callable[[], int | None],
    ) -> None:
        """get_running_count returns this station's generations, or None if it cannot generate."""
        self._environment = environment
        self._contact_plan = context.contact_plan
        self._network = network
        self._get_station = context.nodes.get_station
        self._get_running_count = get_running_count
        self.is_active = False
        self._confirmation_time = environment.now
        """When the links last agreed with is_active."""
        self._lacks_link = False
        self._query_time = -math.inf
        self._offers: dict[int, _Offer] = {}
        self._assigned_counts: Counter[int] = Counter()
        """By station, the streams that were sent to it since the last query."""
        network.subscribe(GenerationOfferQuery, self._send_offer)
        network.subscribe(GenerationOffer, self._record_offer)

    @property
    def can_delegate(self) -> bool:
        return self.is_active and bool(self._offers)

    @property
    def must_delegate(self) -> bool:
        """A link that has just returned is used at once, because the other stations may have lost theirs."""
        return self.can_delegate and self._lacks_link

    def update_state(self, lost_satellites: Set[int]) -> None:
        now = self._environment.now
        self._lacks_link = lacks_link = lost_satellites >= set(self._network.list_usable_neighbors())
        if now >= self._confirmation_time + (RECOVERY_DELAY_S if self.is_active else OUTAGE_DELAY_S):
            self.is_active = lacks_link
        if lacks_link == self.is_active:
            self._confirmation_time = now
        self._offers = {station: offer for station, offer in self._offers.items() if now < offer.expiry_time}
        if (lacks_link or self.is_active) and now >= self._query_time + QUERY_INTERVAL_S:
            self._query_time = now
            self._assigned_counts.clear()
            self._network.send_to_stations(GenerationOfferQuery())

    def get_relay_station(self) -> int:
        """Return a station with a link. Call only if can_delegate."""
        return self._get_station(min(self._offers, key=self._offers.__getitem__))

    def choose_station(self, holder: int | None, excluded_stations: Container[int]) -> int | None:
        """Return the station for a stream whose KV rows the satellite holder has, or None if none offers."""
        costs = {
            station: STREAM_COST_S * (offer.running_count + self._assigned_counts[station])
            for station, offer in self._offers.items()
            if station not in excluded_stations
        }
        if not costs:
            return None
        if holder is not None:
            plan, now = self._contact_plan, self._environment.now
            delays = search_tree(plan.graph, plan.get_link_delays(now), np.array([holder]), np.zeros(1))[0]
            for station in costs:
                links = plan.get_station_links(self._get_station(station), now)
                routes = (delays.item(key) + delay_s for key, delay_s in links)
                costs[station] += min([MAX_ROUTE_DELAY_S, *routes])
        station = min(costs, key=costs.__getitem__)
        self._assigned_counts[station] += 1
        return station

    def _send_offer(self, station: int, _query: GenerationOfferQuery) -> None:
        if self.is_active or self._get_station(station) == self._get_station(self._environment.node_id):
            return
        if (running_count := self._get_running_count()) is not None:
            self._network.send(station, GenerationOffer(running_count))

    def _record_offer(self, station: int, offer: GenerationOffer) -> None:
        self._offers[station] = _Offer(offer.running_count, self._environment.now + OFFER_LIFETIME_S)
