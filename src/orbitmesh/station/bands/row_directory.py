"""Which satellites hold the rows of running and of recent streams."""

from collections import OrderedDict
from collections.abc import Sequence

from msgspec.structs import replace

from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.band_messages import Group, HolderLocation
from orbitmesh.protocol.data_messages import RowSource
from orbitmesh.routing.network import Network
from orbitmesh.station.lane_run import RowLocation
from orbitmesh.station.prefix_index import MAX_ENTRY_COUNT, PrefixIndex


class RowDirectory:
    """A hint only: a satellite serves rows after it has checked their model, scope and token ids."""

    def __init__(self, network: Network, prefixes: PrefixIndex, plan: LanePlan) -> None:
        """plan is any band's. All of them divide the layers in the same way."""
        self._network = network
        self._prefixes = prefixes
        self._plan = plan
        self._holders: OrderedDict[str, tuple[Group, ...]] = OrderedDict()
        network.subscribe(HolderLocation, self._record_location)

    def announce_stream(self, stream_id: str, holders: tuple[Group, ...]) -> None:
        location = HolderLocation(stream_id, holders)
        self._record_location(0, location)
        self._network.send_to_stations(location)

    def add_prefix(
        self, stream_id: str, scope: str, token_ids: Sequence[int], holders: tuple[Group, ...]
    ) -> None:
        self._prefixes.add_prefix(scope, token_ids, self._locate_rows(stream_id, holders, len(token_ids) - 1))

    def find_rows(self, stream_id: str, scope: str, token_ids: Sequence[int]) -> RowSource | None:
        """Return the stream's own rows, or else the longest cached prefix."""
        if holders := self._holders.get(stream_id):
            location: RowLocation | None = self._locate_rows(stream_id, holders, len(token_ids) - 1)
        else:
            location = self._prefixes.find_prefix(scope, token_ids)
        return (
            location.get_source(range(len(self._plan.expert_hosts)), 0)
            if location and location.row_count
            else None
        )

    def _locate_rows(self, stream_id: str, holders: tuple[Group, ...], row_count: int) -> RowLocation:
        stages = tuple(
            replace(stage, members=group) for stage, group in zip(self._plan.stages, holders, strict=True)
        )
        return RowLocation(stream_id, replace(self._plan, stages=stages), row_count)

    def _record_location(self, _station: int, location: HolderLocation) -> None:
        self._holders.pop(location.stream_id, None)
        self._holders[location.stream_id] = location.holders
        if len(self._holders) > MAX_ENTRY_COUNT:
            self._holders.popitem(last=False)
