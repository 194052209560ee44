"""The tokens that this satellite has last reported, for a station that has missed them or takes over."""

from collections import deque
from typing import Final

from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.holder_messages import TokenLogRequest
from orbitmesh.protocol.run_messages import RUN_AHEAD_TOKEN_COUNT, TokenReport
from orbitmesh.protocol.streams import Token
from orbitmesh.routing.network import Network
from orbitmesh.satellite.bands.held_runs import HeldRun, HeldRuns


class TokenLog:
    """A lane decodes to the end of its credit, so the log has every token that may not be saved."""

    def __init__(self, environment: Environment, network: Network, held: HeldRuns) -> None:
        self._environment = environment
        self._network = network
        self._held = held
        self._tokens: Final[dict[int, deque[Token]]] = {}
        """By run id."""
        held.close_handlers.append(self._close_run)
        network.subscribe(TokenLogRequest, self._send_tokens)

    def record_token(self, run_id: int, token: Token) -> None:
        if run_id not in self._held.runs:
            return
        if run_id not in self._tokens:
            self._tokens[run_id] = deque(maxlen=RUN_AHEAD_TOKEN_COUNT + 1)
        self._tokens[run_id].append(token)

    def _close_run(self, run: HeldRun) -> None:
        self._tokens.pop(run.run_id, None)

    def _send_tokens(self, station: int, request: TokenLogRequest) -> None:
        lateness_s, pause_s = self._environment.lateness_s, self._environment.pause_s
        for token in self._tokens.get(request.run_id) or []:
            if token.sequence_number >= request.first_position:
                report = TokenReport(request.reply_run_id, token, (), lateness_s, pause_s)
                self._network.send(station, report)
