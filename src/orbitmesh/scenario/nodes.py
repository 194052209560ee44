"""The ids, names and roles of a scenario's nodes."""

from collections.abc import Iterable
from random import Random
from typing import Literal

from orbitmesh.errors import UsageError
from orbitmesh.scenario.settings import Scenario

Role = Literal["satellite", "station", "controller", "store"]
STORE_COUNT = 3


class NodeDirectory:
    """Consecutive id ranges: satellites (by plane, then by slot), then the ground nodes."""

    def __init__(self, scenario: Scenario) -> None:
        self.coordinates = scenario.constellation.list_coordinates()
        """The plane and the slot of each satellite."""
        self.satellites = range(scenario.constellation.satellite_count)
        self.stations = _create_next_range(self.satellites, len(scenario.ground.stations))
        self.controllers = _create_next_range(self.stations, scenario.service.controller_count)
        self.stores = _create_next_range(self.controllers, STORE_COUNT)
        self._names = [
            *(f"sat-{plane:02}-{slot:02}" for plane, slot in self.coordinates),
            *(f"station-{index:02}" for index in range(len(self.stations))),
            *(f"controller-{index}" for index in range(len(self.controllers))),
            *(f"store-{index}" for index in range(len(self.stores))),
        ]
        self._ids = {name: node for node, name in enumerate(self._names)}
        self.dead_satellites = self._select_satellites(scenario.constellation.dead_satellites)
        """The satellites that never start."""

    def get_name(self, node: int) -> str:
        return self._names[node]

    def join_names(self, nodes: Iterable[int]) -> str:
        return " ".join(map(self.get_name, nodes))

    def get_id(self, name: str) -> int:
        if name not in self._ids:
            groups = (self.satellites, self.stations, self.controllers, self.stores)
            valid = ", ".join(f"{self._names[ids[0]]} to {self._names[ids[-1]]}" for ids in groups if ids)
            raise UsageError(f"node {name!r} does not exist; use {valid}")
        return self._ids[name]

    def find_ids(self, names: Iterable[str]) -> frozenset[int]:
        """Omit the names that this scenario lacks."""
        return frozenset(self._ids[name] for name in names if name in self._ids)

    def get_role(self, node: int) -> Role:
        if node in self.satellites:
            return "satellite"
        if node in self.stations:
            return "station"
        return "controller" if node in self.controllers else "store"

    def _select_satellites(self, selection: tuple[str, ...] | float) -> frozenset[int]:
        """A share always selects the same satellites of a shell, and a larger one adds to them."""
        if not isinstance(selection, tuple):
            order = Random(0).sample(self.satellites, len(self.satellites))
            return frozenset(order[: round(selection * len(order))])
        for name in selection:
            if self._ids.get(name, -1) not in self.satellites:
                raise UsageError(
                    f"constellation.dead_satellites has {name!r:.80}, which is no satellite; "
                    f"use {self._names[0]} to {self._names[self.satellites[-1]]}"
                )
        return frozenset(map(self.get_id, selection))


def _create_next_range(previous: range, count: int) -> range:
    return range(previous.stop, previous.stop + count)
