"""The streams of each model on all stations, and how many a model's lanes should carry during a rollout."""

from collections import Counter
from collections.abc import Collection, Mapping

from orbitmesh.placement.design_load import STREAMS_PER_SATELLITE
from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.control_messages import ModelLoads
from orbitmesh.protocol.environment import Environment
from orbitmesh.routing.network import Network

REPORT_TIMEOUT_S = 5.0
MAX_IMBALANCE = 1.1
"""One model's lanes may carry this multiple of the mean, so that a conversation can keep its cached rows."""


class ModelLoadTable:
    def __init__(self, environment: Environment, network: Network) -> None:
        self._environment = environment
        self._reports: dict[int, tuple[float, dict[str, int]]] = {}
        network.subscribe(ModelLoads, self._record_report)

    def count_streams(self) -> Counter[str]:
        """Return the streams that the other stations have reported, by model."""
        counts: Counter[str] = Counter()
        for time, stream_counts in self._reports.values():
            if self._environment.now < time + REPORT_TIMEOUT_S:
                counts.update(stream_counts)
        return counts

    def _record_report(self, station: int, report: ModelLoads) -> None:
        self._reports[station] = self._environment.now, report.stream_counts


def get_stream_limit(lanes: Collection[LanePlan], model: str, stream_counts: Mapping[str, int]) -> float:
    """Return the streams that model's part of lanes should carry: its design load, or else its share."""
    own_lanes = [plan for plan in lanes if plan.model == model]
    design_count = STREAMS_PER_SATELLITE * sum(len(plan.stage_indexes) for plan in own_lanes)
    return max(design_count, MAX_IMBALANCE * sum(stream_counts.values()) * len(own_lanes) / len(lanes))
