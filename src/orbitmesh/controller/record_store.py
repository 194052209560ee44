"""The leader's copy of the lane records, and its fenced writes to them."""

import logging
from collections.abc import Callable, Mapping, Sequence

import msgspec

from orbitmesh.placement.plan import LanePlan, Plan
from orbitmesh.protocol.drains import DRAINS_KEY, decode_drain_record
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.fleet import FLEET_KEY, FleetRecord, decode_fleet_record
from orbitmesh.protocol.lane_records import (
    COPY_PREFIX,
    DEPLOYMENT_KEY,
    LAST_EPOCH_KEY,
    LEASE_PREFIX,
    DeploymentKeys,
    LaneRecord,
    add_checksums,
    encode_first_plan,
    verify_values,
)
from orbitmesh.protocol.rollouts import (
    MODEL_PREFIX,
    ROLLOUT_KEY,
    Rollout,
    decode_models,
    decode_rollout,
    rebuild_rollout,
    select_rollout,
)
from orbitmesh.protocol.transactions import Transaction, TransactionResult
from orbitmesh.scenario.nodes import NodeDirectory
from orbitmesh.store.lease import get_owner_key

OWNER_KEY = get_owner_key(LEASE_PREFIX)
REQUEST_KEYS = (ROLLOUT_KEY, DRAINS_KEY, FLEET_KEY)
RELOAD_INTERVAL_S = 60.0
"""A damaged value stops the stations that read it, until the leader has read and replaced it too."""

logger = logging.getLogger(__name__)


class RecordStore:
    """Keeps one request in flight, and reloads after a new term or a write that may not have applied.

    records changes only to what the store has confirmed. handle_change runs after each change.
    """

    def __init__(
        self,
        environment: Environment,
        nodes: NodeDirectory,
        keys: DeploymentKeys,
        initial_plan: Plan,
        handle_change: Callable[[Mapping[int, LaneRecord]], None],
    ) -> None:
        self._environment = environment
        self._nodes = nodes
        self._keys = keys
        self._initial_plan = initial_plan
        self._handle_change = handle_change
        self.records: dict[int, LaneRecord] = {}
        self.rollout = Rollout()
        self.fleet = FleetRecord().get_state(nodes)
        self._drained_nodes: frozenset[int] = frozenset()
        self._conditions: dict[str, bytes | None] = {}
        """The values that the store had at the last read or write. Empty when a reload is needed."""
        self._request_values: dict[str, bytes | None] = {}
        """The stored values of REQUEST_KEYS. A write that was decided before they changed fails."""
        self._last_epoch = 0
        self._read_token = b""
        self._reload_time = 0.0
        self._is_busy = False

    @property
    def drained_nodes(self) -> frozenset[int]:
        return self._drained_nodes | self.fleet.drained

    def prepare_write(self, token: bytes) -> bool:
        """Return whether write_records may be called in the term of token, and load the records if needed."""
        if self._is_busy:
            return False
        if self._conditions.get(OWNER_KEY) == token and self._environment.now < self._reload_time:
            return True
        self._is_busy = True
        prefixes = (
            DEPLOYMENT_KEY,
            LAST_EPOCH_KEY,
            *REQUEST_KEYS,
            COPY_PREFIX,
            MODEL_PREFIX,
            self._keys.prefix,
        )
        self._environment.request_store(
            [Transaction(read_prefixes=prefixes)],
            lambda results: self._handle_read(token, results),
        )
        return False

    def poll_requests(self) -> None:
        """Read the operator's rollout, drains and fleet, which launchers write."""
        self._environment.request_store([Transaction(read_prefixes=REQUEST_KEYS)], self._handle_poll)

    def assign_epoch(self, plan: LanePlan) -> LanePlan:
        """Return plan with a new epoch number, which the next write allocates in the store."""
        self._last_epoch += 1
        return msgspec.structs.replace(plan, epoch=self._last_epoch)

    def write_records(self, records: Sequence[LaneRecord]) -> None:
        self._write_values(self._encode_records(records, _get_revisions(self.records)), self._handle_write)

    def _handle_poll(self, results: list[TransactionResult] | None) -> None:
        if results:
            payloads, damaged_keys = verify_values(results[0].values)
            self._apply_requests(results[0].values, payloads)
            if damaged_keys:
                self._reload_time = self._environment.now

    def _apply_requests(self, values: Mapping[str, bytes], payloads: Mapping[str, bytes]) -> None:
        self._request_values = {key: values.get(key) for key in REQUEST_KEYS}
        if ROLLOUT_KEY in payloads:
            self.rollout = select_rollout(decode_rollout(payloads[ROLLOUT_KEY]), self._keys.deployment)
        if DRAINS_KEY in payloads:
            self._drained_nodes = self._nodes.find_ids(decode_drain_record(payloads[DRAINS_KEY]).names)
        if FLEET_KEY in payloads:
            self.fleet = decode_fleet_record(payloads[FLEET_KEY]).get_state(self._nodes)

    def _encode_records(
        self, records: Sequence[LaneRecord], revisions: Mapping[int, int]
    ) -> dict[str, bytes]:
        """Give records the next revision. revisions has those of all lanes so far."""
        revision = max(revisions.values(), default=0) + 1
        payloads = {
            self._keys.get_lane_key(record.plan.lane): msgspec.msgpack.encode(
                msgspec.structs.replace(record, revision=revision)
            )
            for record in records
        }
        new_revisions = {**revisions, **{record.plan.lane: revision for record in records}}
        return {**payloads, self._keys.revisions_key: msgspec.msgpack.encode(new_revisions)}

    def _handle_read(self, token: bytes, results: list[TransactionResult] | None) -> None:
        self._is_busy = False
        if results is None:
            return
        values = results[0].values
        self._conditions = {key: values.get(key) for key in (LAST_EPOCH_KEY, self._keys.revisions_key)}
        self._conditions[OWNER_KEY] = token
        self._reload_time = self._environment.now + RELOAD_INTERVAL_S
        payloads, damaged_keys = verify_values(values)
        if token != self._read_token:
            self._read_token, self.rollout = token, Rollout()  # It may have changed in another leader's term.
        self._apply_requests(values, payloads)
        records = self._keys.decode_records(payloads)
        intact = [item for lane, item in records.items() if self._keys.get_lane_key(lane) not in damaged_keys]
        is_lost = ROLLOUT_KEY in damaged_keys and not self.rollout.deployment
        if is_lost or not self.rollout.covers_lanes(intact):
            entries = decode_models(payloads, damaged_keys)
            self.rollout = rebuild_rollout(self._keys.deployment, intact, entries)
            damaged_keys.append(ROLLOUT_KEY)
        # Launchers replace the fleet's record.
        damaged_keys = sorted({key for key in damaged_keys if not key.startswith((MODEL_PREFIX, FLEET_KEY))})
        epochs = [plan.epoch for item in records.values() for plan in (item.plan, item.other_plan) if plan]
        self._last_epoch = max(self._last_epoch, int(payloads.get(LAST_EPOCH_KEY, 0)), *epochs)
        if damaged_keys or self._keys.first_plan_key not in payloads:
            self._write_values(
                self._create_missing_values(payloads, damaged_keys, records), self._request_reload
            )
        else:
            self.records = records
            self._handle_change(records)

    def _create_missing_values(
        self, payloads: Mapping[str, bytes], damaged_keys: list[str], records: Mapping[int, LaneRecord]
    ) -> dict[str, bytes]:
        """Start each lane that has no intact plan from its first placement, in a new epoch."""
        keys = self._keys
        self._last_epoch += 1
        plan = tuple(msgspec.structs.replace(lane, epoch=self._last_epoch) for lane in self._initial_plan)
        writes = {} if keys.first_plan_key in payloads else {keys.first_plan_key: encode_first_plan(plan)}
        if not damaged_keys:
            return writes
        logger.error("replacing damaged values in the store: %s", ", ".join(damaged_keys))
        if DEPLOYMENT_KEY in damaged_keys:
            writes[DEPLOYMENT_KEY] = keys.deployment.encode()
        if DRAINS_KEY in damaged_keys:
            writes[DRAINS_KEY] = payloads.get(DRAINS_KEY, b"")
        if ROLLOUT_KEY in damaged_keys:
            writes[ROLLOUT_KEY] = msgspec.msgpack.encode(self.rollout)
        new_records = [
            LaneRecord(msgspec.structs.replace(lane, model=self._choose_model(lane, records)))
            for lane in plan
            if lane.lane not in records or keys.get_lane_key(lane.lane) in damaged_keys
        ]
        revisions = _get_revisions(self.records) | _get_revisions(records)
        return writes | self._encode_records(new_records, revisions | keys.decode_revisions(payloads))

    def _choose_model(self, plan: LanePlan, records: Mapping[int, LaneRecord]) -> str:
        """Return the rollout's target, or the model of a lane that shares a satellite with plan."""
        satellites = plan.satellite_blocks.keys()
        sharing = (item.plan for item in records.values() if satellites & item.plan.satellite_blocks.keys())
        return next((other.model for other in sharing if other.lane != plan.lane), self.rollout.target_model)

    def _write_values(
        self, payloads: dict[str, bytes], handle_success: Callable[[dict[str, bytes]], None]
    ) -> None:
        payloads = {**payloads, LAST_EPOCH_KEY: b"%d" % self._last_epoch}

        def handle_results(results: list[TransactionResult] | None) -> None:
            self._is_busy = False
            (handle_success if results and results[0].succeeded else self._request_reload)(payloads)

        self._is_busy = True
        self._environment.request_store(
            [Transaction(conditions=self._conditions | self._request_values, writes=add_checksums(payloads))],
            handle_results,
        )

    def _request_reload(self, _payloads: dict[str, bytes]) -> None:
        self._conditions = {}

    def _handle_write(self, payloads: dict[str, bytes]) -> None:
        writes = add_checksums(payloads)
        self._conditions = {key: writes.get(key, value) for key, value in self._conditions.items()}
        self.records.update(self._keys.decode_records(payloads))
        self._handle_change(self.records)


def _get_revisions(records: Mapping[int, LaneRecord]) -> dict[int, int]:
    return {lane: record.revision for lane, record in records.items() if record.revision}
