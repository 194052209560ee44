"""The store's record of the nodes that are out of service, which launchers write and stations follow."""

import msgspec

from orbitmesh.protocol.lane_records import CONTROL_PREFIX

DRAINS_KEY = CONTROL_PREFIX + "drains"


class DrainRecord(msgspec.Struct, frozen=True):
    """Holds names, because a node's id depends on the scenario. The running one may lack some of them."""

    revision: int = 0
    names_by_owner: dict[str, frozenset[str]] = {}
    """The operator and each stopping host have their own entry, so a restart ends only the host's drain."""

    @property
    def names(self) -> frozenset[str]:
        return frozenset().union(*self.names_by_owner.values())


class DeploymentDrainRecord(msgspec.Struct, frozen=True):
    """What earlier releases saved under DeploymentKeys.drains_key, with the ids of that deployment."""

    nodes_by_owner: dict[str, frozenset[int]] = {}


def decode_drain_record(payload: bytes | None) -> DrainRecord:
    return msgspec.msgpack.decode(payload, type=DrainRecord) if payload else DrainRecord()
