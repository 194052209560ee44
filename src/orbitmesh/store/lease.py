"""Leader election by compare-and-swap, with no comparison between the clocks of different nodes."""

import logging
import math

from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.transactions import Transaction, TransactionResult

RENEWAL_INTERVAL_S = 1.0
LEADERSHIP_TIMEOUT_S = 4.0
"""A leader stops acting this long after it sent its last successful renewal."""
TAKEOVER_TIMEOUT_S = 5.0
"""A standby takes a lease that it has seen unchanged for this long."""

logger = logging.getLogger(__name__)


def get_owner_key(prefix: str) -> str:
    """Its value is the fencing token: the leader's node id and a random number that is new for each term."""
    return prefix + "owner"


class Lease:
    """The timeouts serve only liveness. Safety comes from conditional writes, such as on the token."""

    def __init__(self, environment: Environment, prefix: str) -> None:
        self._environment = environment
        self._prefix = prefix
        self._owner_key = get_owner_key(prefix)
        self._heartbeat_key = prefix + "heartbeat"
        self._token_prefix = b"%d:" % environment.node_id
        self._token: bytes | None = None
        self._expiry_time = -math.inf
        self._observed_values: dict[str, bytes] = {}
        self._observed_time = environment.now
        environment.call_at(environment.now, self._read_lease)

    def get_token(self) -> bytes | None:
        """Return the value of the owner key while this node leads, and otherwise None."""
        return self._token if self._environment.now < self._expiry_time else None

    def is_held_by_other_node(self) -> bool:
        """Return whether a read has shown a recent renewal by another node."""
        owner = self._observed_values.get(self._owner_key)
        is_vacant = owner is None or owner.startswith(self._token_prefix)
        return not is_vacant and self._environment.now - self._observed_time < TAKEOVER_TIMEOUT_S

    def _read_lease(self) -> None:
        self._environment.request_store([Transaction(read_prefixes=(self._prefix,))], self._handle_read)

    def _handle_read(self, results: list[TransactionResult] | None) -> None:
        now = self._environment.now
        if results is None:
            self._environment.call_at(now + RENEWAL_INTERVAL_S, self._read_lease)
            return
        values = results[0].values
        if values != self._observed_values:
            self._observed_values, self._observed_time = values, now
        if self.is_held_by_other_node():
            self._environment.call_at(now + RENEWAL_INTERVAL_S, self._read_lease)
        else:
            conditions = {key: values.get(key) for key in (self._owner_key, self._heartbeat_key)}
            self._write_lease(self._token_prefix + self._create_nonce(), conditions)

    def _write_lease(self, token: bytes, conditions: dict[str, bytes | None]) -> None:
        send_time = self._environment.now
        writes = {self._owner_key: token, self._heartbeat_key: self._create_nonce()}
        self._environment.request_store(
            [Transaction(conditions=conditions, writes=writes)],
            lambda results: self._handle_write(token, send_time, results),
        )

    def _handle_write(self, token: bytes, send_time: float, results: list[TransactionResult] | None) -> None:
        previous_token = self._token
        if results is not None and results[0].succeeded:
            self._token, self._expiry_time = token, send_time + LEADERSHIP_TIMEOUT_S
        elif results is not None:
            self._token = None
        if self._token != previous_token:
            action = "took" if self._token else "lost"
            logger.info("node %d %s the lease %s", self._environment.node_id, action, self._prefix)
        next_time = max(self._environment.now, send_time + RENEWAL_INTERVAL_S)
        if self._token:
            self._environment.call_at(next_time, self._write_lease, token, {self._owner_key: token})
        else:
            self._environment.call_at(next_time, self._read_lease)

    def _create_nonce(self) -> bytes:
        return b"%016x" % self._environment.random.getrandbits(64)
