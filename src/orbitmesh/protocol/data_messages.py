"""Messages of the data plane."""

from orbitmesh.protocol.message import Message


class CloseRun(Message):
    run_id: int


DataMessage = CloseRun
