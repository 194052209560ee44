"""Gives a request the slot, KV memory or prefill time of lower-ranked streams on its model's lanes."""

from collections.abc import Sequence
from dataclasses import replace

from orbitmesh.protocol.accounts import AccountTable
from orbitmesh.protocol.tiers import FLEX_TIER, NO_TIER
from orbitmesh.station.admission.preemption import Contender, StreamCounts, VictimSearch
from orbitmesh.station.generation_base import GenerationBase
from orbitmesh.station.lanes.lane_chooser import Demand, LaneChooser


class LanePreemption:
    """Its victims are RunOwner.key values, and may run at any station."""

    def __init__(self, chooser: LaneChooser, accounts: AccountTable) -> None:
        self._chooser = chooser
        self._loads = chooser.loads
        self._accounts = accounts

    def choose_victims(self, generation: GenerationBase, demand: Demand) -> list[int]:
        """Return the streams whose end admits generation, which can_admit has refused."""
        chooser, loads = self._chooser, self._loads
        if generation.preemptible_tier == NO_TIER:
            return []
        if loads.has_prefill(generation.request.scope) and chooser.lacks_prefill_time(demand):
            return []  # It waits for its own key's prompts.
        search, lanes = self._create_search(generation, generation.preemptible_tier)
        demand = replace(demand, has_taken_seat=True)

        def admits_request(keys: Sequence[int]) -> bool:
            with loads.exclude_streams(keys):
                return chooser.can_admit(demand, generation.is_resume) and chooser.can_open_run(demand)

        return search.choose_victims(admits_request, lambda a, b: not lanes[a].isdisjoint(lanes[b]))

    def may_need_memory(self, demand: Demand, victims: Sequence[int]) -> bool:
        """Return whether some lane has the KV memory for demand only without victims."""
        lane_count = self._chooser.find_memory(demand).sum()
        with self._loads.exclude_streams(victims):
            return bool(self._chooser.find_memory(demand).sum() > lane_count)

    def choose_flex_victims(self, generation: GenerationBase) -> list[int]:
        """Return the stream, if any, that leaves headroom for generation."""
        return self._create_search(generation, FLEX_TIER)[0].candidates[:1]

    def _create_search(
        self, generation: GenerationBase, first_tier: int
    ) -> tuple[VictimSearch[int], dict[int, set[int]]]:
        """Also return the lanes of each stream of the generation's model."""
        request, runs = generation.request, self._loads.list_runs()
        has_model = self._chooser.outlook.get_model_mask(request.model)
        contenders, lanes = {}, dict[int, set[int]]()
        for load, owner in runs:
            if has_model[load[0]]:
                weight = self._accounts.get_limits(owner.scope).weight
                contenders[owner.key] = Contender(
                    owner.scope, owner.tier, weight, owner.admission_time, owner.stream_digest
                )
                lanes.setdefault(owner.key, set()).add(load[0])
        counts = StreamCounts({owner.key: (owner.scope, owner.tier) for _, owner in runs}.values())
        weight = self._accounts.get_limits(request.scope).weight
        contender = Contender(request.scope, request.tier, weight, stream_digest=generation.stream_digest)
        return VictimSearch(contender, first_tier, contenders, counts), lanes
