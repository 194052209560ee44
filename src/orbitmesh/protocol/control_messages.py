"""Messages of the control plane: plans, blocks and reports."""

from orbitmesh.protocol.message import Message


class PlanRequest(Message):
    lane: int


ControlMessage = PlanRequest
