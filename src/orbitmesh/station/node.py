"""The station: the composition of its parts."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from orbitmesh.model.checkpoint.loading import Checkpoint
from orbitmesh.protocol.accounts import AccountTable
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Environment
from orbitmesh.routing.station_networks import create_network
from orbitmesh.station.generator import DRAIN_GRACE_PERIOD_S, Generator
from orbitmesh.station.public_prefixes import PublicPrefixes
from orbitmesh.station.streams import StreamManager
from orbitmesh.station.wall_clocks import WallClocks

DRAIN_REPLY_TIMEOUT_S = DRAIN_GRACE_PERIOD_S + 5.0
"""A drain waits this long for the last bytes of open replies, which a slow client can delay for longer."""


class Station:
    """A station's main process, or one of its workers. Other processes treat each as a station."""

    def __init__(
        self, environment: Environment, context: NodeContext, checkpoint: Checkpoint, deployment: str
    ) -> None:
        self.context = context
        self.tokenizer = checkpoint.tokenizer
        self.accounts = AccountTable()
        self.network = network = create_network(environment, context)
        self.handle_frame = network.handle_frame
        self.handle_terrestrial = network.handle_terrestrial
        self.handle_link_change = network.handle_link_change
        self.environment = environment
        self._generator = Generator(environment, context, network, self.accounts, deployment)
        self.models = self._generator.models
        self.changed_recorders = self._generator.changed_recorders
        self.is_worker = environment.node_id in context.nodes.workers
        self.clocks = WallClocks(environment, network, context.scenario, self.is_worker)
        self.public_prefixes = PublicPrefixes(environment, context, network, self._generator)
        self.streams = StreamManager(
            environment,
            context,
            self.tokenizer,
            self._generator,
            self.accounts,
            self.clocks,
            network,
            self.public_prefixes.count_public_rows,
            maintains_store=not self.is_worker,
        )
        self._open_request_count = 0

    @property
    def has_prefix_index(self) -> bool:
        return self._generator.has_prefix_index

    def can_serve(self) -> bool:
        return self.find_unavailable_reason() is None

    def find_unavailable_reason(self) -> str | None:
        """Return what is missing to produce and save a token now, or None."""
        if self._generator.is_drained:
            return "the station is drained"
        if not self.streams.is_store_reachable:
            return self.environment.store_refusal or "the store does not confirm writes"
        return self._generator.find_unavailable_reason()

    @contextmanager
    def track_request(self) -> Iterator[None]:
        """A drain that begins inside this block waits for its end."""
        is_counted = not self._generator.is_drained
        self._open_request_count += is_counted
        try:
            yield
        finally:
            self._open_request_count -= is_counted

    def get_counts(self) -> dict[str, Any]:
        """Return the part of get_status that lists no streams."""
        return self._generator.get_counts() | self.streams.get_status()

    def get_status(self) -> dict[str, Any]:
        status = {**self.network.get_status(), **self._generator.get_status(), **self.streams.get_status()}
        if self._generator.is_drained:
            # A stream ends once its last token is saved, and a request once that is sent.
            request_count = (
                self._open_request_count if self._generator.drained_s < DRAIN_REPLY_TIMEOUT_S else 0
            )
            counts = status["draining_stream_count"], status["stream_count"], request_count
            status["draining_stream_count"] = max(counts)
        return status | {
            "unavailable_reason": self.find_unavailable_reason(),
            "public_prefixes": self.public_prefixes.get_states(),
        }
