"""Messages between the processes of one station, and the announcement of its workers to the others."""

from orbitmesh.protocol.message import Message


class WorkerHeartbeat(Message):
    """From a worker to its main process, which replies with StationLinks."""


class StationLinks(Message):
    """From a main process to its workers."""

    neighbors: tuple[int, ...]
    """The satellites with a usable link, in ascending order."""
    unavailable_reason: str | None
    """Why no lane can produce a token for the station now."""


class ActiveWorkers(Message):
    """From a main process to all ground nodes, which then send their broadcasts to these workers too."""

    workers: tuple[int, ...]


class UplinkPackets(Message):
    """From a worker to its main process, which sends each encoded packet to its satellite."""

    packets: list[bytes]


class DownlinkPayload(Message):
    """From a main process to the worker that has the run of a satellite's encoded message."""

    satellite: int
    payload: bytes


WorkerMessage = WorkerHeartbeat | StationLinks | ActiveWorkers | UplinkPackets | DownlinkPayload
