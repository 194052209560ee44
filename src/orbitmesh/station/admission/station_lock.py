"""Lets one process of a station at a time admit requests, so that a burst cannot exceed max_streams."""

import math
from collections.abc import Callable

from orbitmesh.protocol.admission_messages import LockGrant, LockRelease, LockRequest
from orbitmesh.protocol.environment import Cancellable, Environment
from orbitmesh.routing.network import Network

LOCK_TIMEOUT_S = 0.25
"""A request is repeated, and a lost holder replaced, after this time. Two holders can only exceed a limit."""


class StationLock:
    def __init__(self, environment: Environment, network: Network, use_lock: Callable[[], None]) -> None:
        """This process holds the lock during use_lock."""
        self._environment = environment
        self._network = network
        self._use_lock = use_lock
        self._is_held = False
        self._request_time = -math.inf
        self._waiting_processes: dict[int, None] = {}
        self._holder: tuple[int, Cancellable] | None = None
        """In the main process, the holder and the timer of its timeout."""
        network.subscribe(LockRequest, self._queue_request)
        network.subscribe(LockGrant, self._handle_grant)
        network.subscribe(LockRelease, self._handle_release)

    def try_acquire(self) -> bool:
        """Return whether this process holds the lock or is alone. Otherwise request a call of use_lock."""
        if self._is_held or not (siblings := self._network.list_siblings()):
            return True
        if self._environment.now >= self._request_time + LOCK_TIMEOUT_S:
            self._request_time = self._environment.now
            main_process = min(self._environment.node_id, *siblings)
            self._network.send(main_process, LockRequest())
        return False

    def _handle_grant(self, main_process: int, _grant: LockGrant) -> None:
        self._is_held, self._request_time = True, -math.inf
        self._use_lock()
        self._is_held = False
        self._network.send(main_process, LockRelease())

    def _queue_request(self, process: int, _request: LockRequest) -> None:
        self._waiting_processes[process] = None
        if self._holder is None:
            self._grant_next_request()

    def _handle_release(self, process: int, _release: LockRelease) -> None:
        if self._holder and self._holder[0] == process:
            self._holder[1].cancel()
            self._grant_next_request()

    def _grant_next_request(self) -> None:
        self._holder = None
        if self._waiting_processes:
            process = next(iter(self._waiting_processes))
            del self._waiting_processes[process]
            timeout_time = self._environment.now + LOCK_TIMEOUT_S
            self._holder = process, self._environment.call_at(timeout_time, self._grant_next_request)
            self._network.send(process, LockGrant())
