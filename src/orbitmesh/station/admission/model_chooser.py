"""Which model a new stream gets, and which models' streams can replay or continue."""

import math
from collections import Counter
from collections.abc import Callable

from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.control_messages import ModelLoads, UnreadySatellites
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.streams import StreamRequest
from orbitmesh.protocol.tiers import FLEX_TIER
from orbitmesh.routing.network import Network
from orbitmesh.station.admission.model_loads import ModelLoadTable, get_stream_limit
from orbitmesh.station.plan_directory import POLL_INTERVAL_S, PlanDirectory
from orbitmesh.station.prefix_index import PrefixIndex

REQUEST_LIFETIME_S = 2.0
"""A request counts as use of its model for this long, so that the controller's tick cannot miss it."""


class ModelChooser:
    def __init__(
        self,
        environment: Environment,
        context: NodeContext,
        network: Network,
        directory: PlanDirectory,
        prefixes: PrefixIndex,
        count_streams: Callable[[], Counter[str]],
    ) -> None:
        """count_streams returns this station's running streams, by model."""
        self._environment = environment
        self._context = context
        self._network = network
        self._directory = directory
        self._prefixes = prefixes
        self._count_streams = count_streams
        self._loads = ModelLoadTable(environment, network)
        self._unready_satellites: frozenset[int] = frozenset()
        self._old_model_request_time = -math.inf
        network.subscribe(UnreadySatellites, self._record_unready_satellites)
        environment.call_at(environment.now, self._report_loads)

    @property
    def is_loaded(self) -> bool:
        return bool(self._directory.lanes)

    def is_served(self, model: str) -> bool:
        """Return False if model is known to be retired, so that its streams cannot continue."""
        directory = self._directory
        if model == directory.rollout.target_model or not self.is_loaded:
            return True
        return directory.is_rollout_pending and any(
            plan.model == model and directory.rollout_phases.get(lane) != "switching"
            for lane, plan in directory.lanes.items()
        )

    def find_model_name(self, model: str) -> str | None:
        """Return None if model has never been served here."""
        entry = self._directory.model_entries.get(model)
        return entry.name if entry else None if model else self._context.model.name

    def list_names(self) -> list[str]:
        """Return the names for GET /v1/models. A name that two models share is last, and selects neither."""
        names = list(self._name_selectable_models().values())
        counts = Counter(name for name, _ in names)
        own_names = [name if counts[name] == 1 else full_name for name, full_name in names]
        return own_names + [name for name, count in counts.items() if count > 1]

    def is_selectable(self, name: str) -> bool:
        return any(name in names for names in self._name_selectable_models().values())

    def has_open_lane(self, model: str) -> bool:
        directory = self._directory
        if not directory.is_rollout_pending:
            return model == directory.rollout.target_model
        return any(
            plan.model == model and lane not in directory.draining_lanes
            for lane, plan in directory.lanes.items()
        )

    def list_open_models(self) -> list[str]:
        """Return the models that a new stream can get, without one that a rollout is about to retire."""
        return list(filter(self.has_open_lane, self._name_selectable_models())) if self.is_loaded else []

    def record_request(self, request: StreamRequest) -> None:
        """Call for each new stream and each resume, also if it is refused.

        A flex request can be refused and repeated for as long as other load lasts, so it does not count.
        """
        if request.model != self._directory.rollout.target_model and request.tier != FLEX_TIER:
            self._old_model_request_time = self._environment.now

    def is_retirement_delayed(self, model: str) -> bool:
        """Return whether the last lanes of model are closing, and a client has just asked for it."""
        directory = self._directory
        return self._environment.now < self._old_model_request_time + REQUEST_LIFETIME_S and all(
            lane in directory.rollout_phases for lane, plan in directory.lanes.items() if plan.model == model
        )

    def choose_model(self, request: StreamRequest) -> str:
        """Return the named model, even without a lane.

        Otherwise return the one with the fewest streams per lane, unless the preferred one has room.
        """
        named = [
            model for model, names in self._name_selectable_models().items() if request.model_name in names
        ]
        if len(named) == 1:
            return named[0]
        rollout = self._directory.rollout
        lanes = self._list_lasting_lanes() if self._directory.is_rollout_pending else []
        lane_counts = Counter(plan.model for plan in lanes)
        if len(lane_counts) < 2:
            return next(iter(lane_counts), rollout.target_model)
        counts = self._loads.count_streams() + self._count_streams()
        preferred = (
            self._prefixes.find_model(request, lane_counts)
            if rollout.intent == "running"
            else rollout.target_model
        )
        if preferred is not None and counts[preferred] + 1 <= get_stream_limit(lanes, preferred, counts):
            return preferred
        return min(lane_counts, key=lambda model: (counts[model] + 1) / lane_counts[model])

    def _name_selectable_models(self) -> dict[str, tuple[str, str]]:
        """Return each model's NAME and NAME@FINGERPRINT, the target of the rollout first.

        A model whose last lane is emptying has none, so that requests for it cannot prevent its retirement.
        """
        directory, context = self._directory, self._context
        lanes = directory.lanes.items() if directory.is_rollout_pending else ()
        models = (plan.model for lane, plan in lanes if lane not in directory.rollout_phases)
        names = {}
        for model in dict.fromkeys([directory.rollout.target_model, *models]):
            name = self.find_model_name(model) or context.model.name
            names[model] = name, f"{name}@{context.model_identity.get_fingerprint(model)}"
        return names

    def _list_lasting_lanes(self) -> list[LanePlan]:
        """Return the working lanes, without the one that the rollout empties now or will empty next."""
        directory = self._directory
        lanes = directory.list_serving_lanes(self._unready_satellites) or directory.list_serving_lanes(
            frozenset()
        )
        old_lanes = [plan for plan in lanes if plan.model != directory.rollout.target_model]
        if old_lanes and len(lanes) > 1 and not directory.rollout_phases:
            lanes.remove(old_lanes[0])
        return lanes

    def _record_unready_satellites(self, _controller: int, message: UnreadySatellites) -> None:
        self._unready_satellites = message.satellites

    def _report_loads(self) -> None:
        self._environment.call_at(self._environment.now + POLL_INTERVAL_S, self._report_loads)
        if self._directory.is_rollout_pending:
            report = ModelLoads(dict(self._count_streams()))
            self._network.send_to_stations(report)
            for controller in self._context.nodes.controllers:
                self._network.send(controller, report)
