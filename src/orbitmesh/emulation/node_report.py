"""The gauges and counters of one node."""

from typing import Any

import msgspec


class NodeReport(msgspec.Struct, frozen=True):
    """What a node tells the admin API. Counters start from zero in each incarnation."""

    utilization: float = 0.0
    busy_s: float = 0.0
    frame_count: int = 0
    details: dict[str, Any] = {}
