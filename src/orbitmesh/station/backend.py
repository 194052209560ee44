"""The interface between a station's generator and its layout: fixed lanes or bands."""

from collections.abc import Callable, Set
from dataclasses import dataclass
from typing import Any, ClassVar, Protocol

from orbitmesh.protocol.accounts import AccountTable
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.streams import StreamRequest
from orbitmesh.routing.network import Network
from orbitmesh.station.admission.congestion_window import CongestionWindow
from orbitmesh.station.generation_base import GenerationBase
from orbitmesh.station.plan_directory import PlanDirectory
from orbitmesh.station.prefix_index import PrefixIndex


@dataclass(frozen=True)
class StationServices:
    """What the generations of one station share in every layout."""

    environment: Environment
    context: NodeContext
    network: Network
    accounts: AccountTable
    directory: PlanDirectory
    prefixes: PrefixIndex
    window: CongestionWindow
    count_event: Callable[[str, int], None]


class Stoppable(Protocol):
    def stop(self) -> None: ...


class GenerationBackend(Protocol):
    """Created once services.directory has a plan. The class-level members are also used before that."""

    generation_type: ClassVar[type[GenerationBase]]

    def __init__(self, services: StationServices) -> None: ...

    @property
    def max_row_count(self) -> int:
        """The most KV rows that one stream can have."""

    @property
    def max_spread_count(self) -> int:
        """The most rows of all the public prefixes that every satellite caches."""

    def spread_prefix(self, request: StreamRequest, handle_end: Callable[[], None]) -> Stoppable | None:
        """Start to copy the cached public rows of request to every satellite, or return None."""

    def try_start(self, generation: GenerationBase) -> bool:
        """Start generation if there is capacity or it can preempt some, and return whether it has started."""

    def run_tick(self, is_congested: bool) -> None: ...

    def get_lost_satellites(self) -> Set[int]:
        """Return the satellites that are known to be useless, even with a usable link to them."""

    def hold_slots(self) -> None:
        """Keep the slots of the generations that stop now, for the stations that continue them."""

    def get_epochs_in_use(self) -> set[tuple[int, int]]:
        """Return each (lane or band, epoch) that a pass of this station may use."""

    def get_load(self) -> float:
        """Return the higher of the shares of the decode and prefill capacity that all stations use."""

    def get_kv_usage(self) -> float:
        """Return the reserved share of the KV memory."""

    def get_lane_groups(self) -> dict[str, tuple[tuple[int, ...], ...]]:
        """Return, by lane id, the groups of this station's lanes, unless the plan determines them."""

    def get_scheduler_status(self) -> dict[str, Any]:
        """Return the cells whose scheduler runs in this process, and their pipelines' satellites."""
