"""The run that a stream's lost station has left open. It decodes until its credit ends."""

from collections.abc import Callable
from itertools import chain, count, takewhile

from orbitmesh.protocol.holder_messages import TokenLogRequest
from orbitmesh.protocol.prefix_messages import StreamLocation
from orbitmesh.protocol.run_messages import CloseRun, TokenReport
from orbitmesh.protocol.streams import Token
from orbitmesh.protocol.timeouts import RESEND_INTERVAL_S
from orbitmesh.station.bands.run_directory import RunReply
from orbitmesh.station.bands.services import BandServices

REPLY_MARGIN_S = 0.1
"""The holders' tokens are awaited for the round trip plus this. Later ones are decoded again."""


class EarlierRun:
    """Reading its tokens changes nothing, so a generation that is then refused leaves the run alone."""

    def __init__(
        self, services: BandServices, location: StreamLocation, position: int, handle_end: Callable[[], None]
    ) -> None:
        """Request the tokens from position on. handle_end is called once is_reading is False."""
        self.is_reading = True
        self._services = services
        self._location = location
        self._position = position
        self._tokens: dict[int, Token] = {}
        self._reply_run_id = services.runs.open_run(self._record_reply)
        network, environment = services.network, services.environment
        holders = [key for key in location.holders[0] if key not in services.lost_satellites]
        for holder in holders:
            network.send(holder, TokenLogRequest(location.run_id, self._reply_run_id, position))
        timeout_s = max((2 * network.get_route_delay(key) + REPLY_MARGIN_S for key in holders), default=0.0)
        end_time = environment.now + min(timeout_s, RESEND_INTERVAL_S)
        environment.call_at(end_time, self._finish_reading, handle_end)

    def close_run(self) -> list[Token]:
        """Free the lane's boards, and return the consecutive tokens that were read."""
        for holder in sorted(set(chain(*self._location.holders)) - self._services.lost_satellites):
            self._services.network.send(holder, CloseRun(self._location.run_id))
        return [self._tokens[key] for key in takewhile(self._tokens.__contains__, count(self._position))]

    def _record_reply(self, _satellite: int, reply: RunReply) -> None:
        if isinstance(reply, TokenReport):
            self._tokens[reply.token.sequence_number] = reply.token

    def _finish_reading(self, handle_end: Callable[[], None]) -> None:
        self.is_reading = False
        self._services.runs.close_run(self._reply_run_id)
        handle_end()
