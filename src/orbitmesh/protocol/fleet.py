"""The store's record of the satellites that an operator has added or retired, which launchers write."""

from dataclasses import dataclass
from typing import Literal

import msgspec

from orbitmesh.protocol.lane_records import CONTROL_PREFIX
from orbitmesh.scenario.nodes import NodeDirectory

FLEET_KEY = CONTROL_PREFIX + "fleet"

Membership = Literal["joining", "added", "retiring", "retired"]


@dataclass(frozen=True)
class FleetState:
    """A FleetRecord in the ids of the running scenario."""

    revision: int
    dead: frozenset[int]
    """The satellites without a process: the retired ones, and the scenario's that have not been added."""
    joining: frozenset[int]
    """They run and relay, and are fetching their blocks."""
    retiring: frozenset[int]
    """They run and relay until no stream depends on them."""
    retired: frozenset[int]

    @property
    def drained(self) -> frozenset[int]:
        """A fixed lane with one of these stays closed until the controller has replaced it."""
        return self.retiring | self.retired


class FleetRecord(msgspec.Struct, frozen=True):
    """Holds names, because a satellite's id depends on the scenario. It overrides dead_satellites."""

    revision: int = 0
    memberships: dict[str, Membership] = {}

    def list_names(self, membership: Membership) -> list[str]:
        return sorted(name for name, value in self.memberships.items() if value == membership)

    def get_state(self, nodes: NodeDirectory) -> FleetState:
        retired = nodes.find_ids(self.list_names("retired"))
        return FleetState(
            self.revision,
            dead=(nodes.dead_satellites - nodes.find_ids(self.memberships)) | retired,
            joining=nodes.find_ids(self.list_names("joining")),
            retiring=nodes.find_ids(self.list_names("retiring")),
            retired=retired,
        )


def decode_fleet_record(payload: bytes | None) -> FleetRecord:
    return msgspec.msgpack.decode(payload, type=FleetRecord) if payload else FleetRecord()
