"""The leader's copy of the lane records, and its fenced writes to them."""

from collections.abc import Callable, Mapping, Sequence

import msgspec

from orbitmesh.controller.lease import OWNER_KEY
from orbitmesh.placement.plan import LanePlan, Plan
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.lane_records import LAST_EPOCH_KEY, DeploymentKeys, LaneRecord, encode_first_plan
from orbitmesh.protocol.transactions import Transaction, TransactionResult


class RecordStore:
    """Keeps one request in flight, and reloads after a new term or a write that may not have applied.

    records changes only to what the store has confirmed. handle_change runs after each change.
    """

    def __init__(
        self,
        environment: Environment,
        keys: DeploymentKeys,
        initial_plan: Plan,
        handle_change: Callable[[Mapping[int, LaneRecord]], None],
    ) -> None:
        self._environment = environment
        self._keys = keys
        self._initial_plan = initial_plan
        self._handle_change = handle_change
        self.records: dict[int, LaneRecord] = {}
        self._conditions: dict[str, bytes | None] = {}
        """The values that the store had at the last read or write. Empty when a reload is needed."""
        self._last_epoch = 0
        self._is_busy = False

    def prepare_write(self, token: bytes) -> bool:
        """Return whether write_records may be called in the term of token, and load the records if needed."""
        if self._is_busy:
            return False
        if self._conditions.get(OWNER_KEY) == token:
            return True
        self._is_busy = True
        self._environment.request_store(
            [Transaction(read_prefixes=(LAST_EPOCH_KEY, self._keys.prefix))],
            lambda results: self._handle_read(token, results),
        )
        return False

    def assign_epoch(self, plan: LanePlan) -> LanePlan:
        """Return plan with a new epoch number, which the next write allocates in the store."""
        self._last_epoch += 1
        return msgspec.structs.replace(plan, epoch=self._last_epoch)

    def write_records(self, records: Sequence[LaneRecord]) -> None:
        revisions = {lane: record.revision for lane, record in self.records.items() if record.revision}
        revision = max(revisions.values(), default=0) + 1
        writes = {}
        for record in records:
            revisions[record.plan.lane] = revision
            value = msgspec.msgpack.encode(msgspec.structs.replace(record, revision=revision))
            writes[self._keys.get_lane_key(record.plan.lane)] = value
        self._write_values({**writes, self._keys.revisions_key: msgspec.msgpack.encode(revisions)})

    def _handle_read(self, token: bytes, results: list[TransactionResult] | None) -> None:
        self._is_busy = False
        if results is None:
            return
        values = results[0].values
        self._conditions = {key: values.get(key) for key in (LAST_EPOCH_KEY, self._keys.revisions_key)}
        self._conditions[OWNER_KEY] = token
        self._last_epoch = int(values.get(LAST_EPOCH_KEY, 0))
        self.records = self._keys.decode_records(values)
        if self.records:
            self._handle_change(self.records)
            return
        self._last_epoch += 1
        plan = tuple(msgspec.structs.replace(lane, epoch=self._last_epoch) for lane in self._initial_plan)
        self._write_values({self._keys.first_plan_key: encode_first_plan(plan)})

    def _write_values(self, writes: dict[str, bytes]) -> None:
        writes[LAST_EPOCH_KEY] = b"%d" % self._last_epoch
        self._is_busy = True
        self._environment.request_store(
            [Transaction(conditions=self._conditions, writes=writes)],
            lambda results: self._handle_write(writes, results),
        )

    def _handle_write(self, writes: dict[str, bytes], results: list[TransactionResult] | None) -> None:
        self._is_busy = False
        if results is None or not results[0].succeeded:
            self._conditions = {}
            return
        self._conditions = {key: writes.get(key, value) for key, value in self._conditions.items()}
        self.records.update(self._keys.decode_records(writes))
        self._handle_change(self.records)
