"""The store's record of the nodes that are out of service, which launchers write and stations follow."""

import msgspec


class DrainRecord(msgspec.Struct, frozen=True):
    revision: int = 0
    nodes_by_owner: dict[str, frozenset[int]] = {}
    """The operator and each stopping host have their own entry, so a restart ends only the host's drain."""

    @property
    def nodes(self) -> frozenset[int]:
        return frozenset().union(*self.nodes_by_owner.values())


def decode_drain_record(payload: bytes | None) -> DrainRecord:
    return msgspec.msgpack.decode(payload, type=DrainRecord) if payload else DrainRecord()
