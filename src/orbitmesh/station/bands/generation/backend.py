"""A station's generations on the bands, and their cells."""

import math
from collections.abc import Callable, Sequence, Set
from statistics import fmean
from typing import Any, ClassVar

from orbitmesh.protocol.decode_messages import Group
from orbitmesh.protocol.scheduler_messages import CompleteListRequest, Placements
from orbitmesh.protocol.stream_messages import Admission
from orbitmesh.protocol.streams import StreamRequest
from orbitmesh.protocol.tiers import NO_TIER, PRIORITY_TIER
from orbitmesh.station.admission.preemption import get_preemption_error
from orbitmesh.station.backend import StationServices
from orbitmesh.station.bands.generation.cell_chooser import CellChooser
from orbitmesh.station.bands.generation.cell_client import CellClient
from orbitmesh.station.bands.generation.generation import BandGeneration
from orbitmesh.station.bands.kv.prefix_spread import PrefixSpread, get_spread_limit
from orbitmesh.station.bands.kv.spread_table import SpreadTable
from orbitmesh.station.bands.prefill.running_prefills import RunningPrefills
from orbitmesh.station.bands.run_directory import RunDirectory
from orbitmesh.station.bands.scheduler.cell_hosts import CellHosts, describe_schedulers
from orbitmesh.station.bands.scheduler.row_budget import get_row_limit
from orbitmesh.station.bands.scheduler.scheduler_host import HEARTBEAT_INTERVAL_S, get_batch_delay
from orbitmesh.station.bands.services import BandServices
from orbitmesh.station.generation_base import GenerationBase

SLOT_HOLD_S = 2 * HEARTBEAT_INTERVAL_S
"""Exceeds the time in which another station reads a stream from the store, and reports it."""
MOVE_INTERVAL_S = 2.0
"""A stream changes its cell at most this often, because the offers that it follows may be out of date."""
PREEMPTION_MARGIN_S = HEARTBEAT_INTERVAL_S
"""A generation preempts nothing this shortly before its refusal, which its placement might not precede."""
MIN_PRIORITY_OFFER = 8
"""This many priority requests of a key may wait at the schedulers, whatever those have offered."""


class BandBackend:
    generation_type: ClassVar[type[GenerationBase]] = BandGeneration

    def __init__(self, services: StationServices) -> None:
        environment, context, network = services.environment, services.context, services.network
        directory = services.directory
        plan = directory.lanes[0]
        self.max_row_count = get_row_limit(context, plan)
        self.max_spread_count = get_spread_limit(context, plan, len(directory.lanes))
        self._environment = environment
        self._network = network
        self._row_count_limit = self.max_row_count * len(directory.lanes) * len(plan.stages[0].members)
        cell_hosts = CellHosts(environment, context, network, directory)
        self._hosts, self._cell_map = cell_hosts.hosts, cell_hosts.cell_map
        runs = RunDirectory(environment, network)
        assert context.group_model is not None
        token_time_s = context.group_model.get_typical_token_time()
        self._services = BandServices(
            **vars(services),
            runs=runs,
            prefills=RunningPrefills(environment, network),
            report_change=self._report_change,
            token_time_s=token_time_s,
        )
        self._spreads = SpreadTable(self._services, self.max_spread_count)
        self._clients = [CellClient(environment, cell) for cell in range(len(self._hosts))]
        self._chooser = CellChooser(
            services, self._cell_map, self._clients, self._services.lost_satellites, cell_hosts.stream_counts
        )
        self._generations: dict[int, BandGeneration] = {}
        self._previous_cells: dict[int, set[int]] = {}
        """By key, the cells that a stream has left, and in which it still has a slot."""
        self._move_times: dict[int, float] = {}
        self._preemptible_tiers: dict[int, int] = {}
        """By key, as last reported for each generation without a placement."""
        self._is_report_due = False
        self._hold_end_time = -math.inf
        network.subscribe(Placements, self._handle_placements)
        network.subscribe(CompleteListRequest, self._handle_list_request)

    def spread_prefix(self, request: StreamRequest, handle_end: Callable[[], None]) -> PrefixSpread | None:
        return self._spreads.start_spread(request, handle_end)

    def try_start(self, generation: GenerationBase) -> bool:
        assert isinstance(generation, BandGeneration)
        if not (generation.is_resume or self._may_request_slot(generation)):
            return False
        generation.spread_count = self._spreads.record_use(generation.request)
        generation.start(self._services)
        self._generations[generation.key] = generation
        anchor = -1 if generation.is_stopped else generation.anchor
        generation.cell = self._chooser.choose_cell(generation.request, anchor, generation.is_resume)
        self._clients[generation.cell].stream_count += 1
        generation.report_change()
        return True

    def run_tick(self, is_congested: bool) -> None:
        """Report each change in what a waiting generation may preempt. The schedulers do the other work."""
        self._spreads.run_tick()
        for key, tier in self._preemptible_tiers.items():
            if self._get_preemptible_tier(self._generations[key]) != tier:
                self._generations[key].report_change()

    def get_lost_satellites(self) -> Set[int]:
        return self._services.lost_satellites

    def hold_slots(self) -> None:
        self._hold_end_time = self._environment.now + SLOT_HOLD_S

    def get_epochs_in_use(self) -> set[tuple[int, int]]:
        return {key for item in self._list_running() for key in item.routes.get_epochs_in_use()}

    def get_load(self) -> float:
        return fmean(client.offer.load for client in self._clients)

    def get_kv_usage(self) -> float:
        """Return the share of the fleet's KV memory that this station's streams have reserved."""
        holder_count = 2 + 2 * self._services.context.scenario.service.mirror_count
        return (
            holder_count
            * sum(item.reserved_row_count for item in self._list_running())
            / self._row_count_limit
        )

    def get_lane_groups(self) -> dict[str, tuple[Group, ...]]:
        """Return, by lane id, the groups on which this station's streams decode."""
        lanes = (generation.get_decoding_lane() for generation in self._list_running())
        return {str(lane.lane_id): lane.groups for lane in lanes if lane}

    def get_scheduler_status(self) -> dict[str, Any]:
        return describe_schedulers(self._hosts)

    def _may_request_slot(self, generation: BandGeneration) -> bool:
        """The offers limit each key's requests that wait at the schedulers.

        Without an offer, one per cell waits there, so that the scheduler orders the requests of all stations.
        Retries and lower tiers do not count against those that precede them.
        """
        scope, tier = generation.request.scope, generation.request.tier
        clients = self._chooser.list_serving_cells(generation.request.model)
        limit = sum(max(item.count_offered_slots(scope), 1) for item in clients)
        if tier == PRIORITY_TIER:
            limit = max(limit, MIN_PRIORITY_OFFER)
        rank = (tier, generation.is_retry)
        return limit > sum(
            item.is_unplaced and item.request.scope == scope and (item.request.tier, item.is_retry) <= rank
            for item in self._list_running()
        )

    def _get_preemptible_tier(self, generation: BandGeneration) -> int:
        """A generation first tries one other cell that has room, or lower-ranked streams."""
        is_due = self._environment.now > generation.queue_deadline - PREEMPTION_MARGIN_S
        if is_due or not generation.is_unplaced:
            return NO_TIER
        may_move = generation.key not in self._move_times and self._find_other_cell(generation) is not None
        return NO_TIER if may_move else generation.preemptible_tier

    def _find_other_cell(self, generation: BandGeneration) -> int | None:
        cell = self._chooser.find_other_cell(generation.request, generation.cell, generation.is_resume)
        # A delegated stream can take the slot of its earlier generation.
        is_new_load = generation.is_unplaced and generation.admission is not Admission.COMPLETE
        if cell is None and is_new_load and generation.preemptible_tier != NO_TIER:
            return self._chooser.find_victim_cell(generation.request, generation.cell)
        return cell

    def _list_running(self) -> list[BandGeneration]:
        return [generation for generation in self._generations.values() if not generation.is_stopped]

    def _handle_placements(self, station: int, message: Placements) -> None:
        if station != self._hosts[message.cell].leader:
            return
        client, lost = self._clients[message.cell], self._services.lost_satellites
        previous_losses, new_losses = client.offer.lost_satellites, message.lost_satellites - lost
        has_new_silence = not message.silent_satellites <= client.offer.silent_satellites
        client.record_offer(message)
        if message.lost_satellites != previous_losses:
            returned = previous_losses - message.lost_satellites
            self._services.return_times.update(dict.fromkeys(returned, self._environment.now))
            lost.clear()
            lost.update(*(item.offer.lost_satellites for item in self._clients))
        for key, tier in message.preemptor_tiers.items():
            if (generation := self._generations.get(key)) and not generation.is_stopped:
                generation.fail(get_preemption_error(generation.request.tier, tier))
        for key in message.reserved_keys:
            if generation := self._find_generation(key, message.cell):
                generation.restart_queue_timeout()
        for key, placement in message.placements.items():
            if generation := self._find_generation(key, message.cell):
                generation.handle_placement(placement)
        for generation in self._list_running() if new_losses else ():
            if not new_losses.isdisjoint(generation.list_satellites()):
                generation.handle_losses(new_losses)
        for generation in self._list_running() if has_new_silence else ():
            generation.may_lack_reports = True
        for key in message.stranded_keys:
            if generation := self._find_generation(key, message.cell):
                self._move_generation(generation)
        self._report_change(message.cell, ())

    def _find_generation(self, key: int, cell: int) -> BandGeneration | None:
        generation = self._generations.get(key)
        return generation if generation and not generation.is_stopped and generation.cell == cell else None

    def _move_generation(self, generation: BandGeneration) -> None:
        """The other cell's placement then moves the stream, as that of a new lane in its own cell would."""
        key, now = generation.key, self._environment.now
        if now < self._move_times.get(key, -math.inf) + MOVE_INTERVAL_S:
            return
        if self._preemptible_tiers.get(key, NO_TIER) != NO_TIER:
            return  # Its scheduler may be preempting for it.
        if (cell := self._find_other_cell(generation)) is not None:
            self._previous_cells[key] = (self._previous_cells.get(key, set()) | {generation.cell}) - {cell}
            generation.cell, self._move_times[key] = cell, now
            self._clients[cell].stream_count += 1
            self._services.count_event("cell_move_total", 1)
            generation.report_change()

    def _leave_previous_cells(self, generation: BandGeneration) -> None:
        """A stream keeps its slot in the cell in which it still decodes."""
        lane = None if generation.is_stopped else generation.get_decoding_lane()
        cells = self._previous_cells.pop(generation.key)
        if lane and (decoding_cell := self._cell_map.get_cell(lane.groups[0][0])) in cells:
            self._previous_cells[generation.key] = {decoding_cell}
            cells.remove(decoding_cell)
        for cell in cells:
            self._clients[cell].remove_stream(generation.key)
            self._clients[cell].is_report_due = True

    def _handle_list_request(self, _station: int, request: CompleteListRequest) -> None:
        self._clients[request.cell].encoder.record_request(request)
        self._report_change(request.cell, ())

    def _report_change(self, cell: int, suspects: Sequence[int]) -> None:
        self._clients[cell].is_report_due = True
        for satellite in suspects:
            client = self._clients[self._cell_map.get_cell(satellite)]
            client.suspects.add(satellite)
            client.is_report_due = True
        if not self._is_report_due:
            self._is_report_due = True
            time = self._environment.now + get_batch_delay(self._environment, len(self._clients))
            self._environment.call_at(time, self._send_requirements)

    def _send_requirements(self) -> None:
        self._is_report_due = False
        if self._environment.now < self._hold_end_time:
            return  # The next heartbeat repeats the report.
        changed = [self._generations[key] for key in self._services.changed_keys if key in self._generations]
        self._services.changed_keys.clear()
        for generation in changed:
            self._record_requirements(generation)
        for client, host in zip(self._clients, self._hosts, strict=True):
            if client.is_report_due:
                self._network.send(host.leader, client.create_report(self._services.window))

    def _record_requirements(self, generation: BandGeneration) -> None:
        key, client = generation.key, self._clients[generation.cell]
        self._preemptible_tiers.pop(key, None)
        if key in self._previous_cells:
            self._leave_previous_cells(generation)
        if generation.is_stopped:
            del self._generations[key]
            self._move_times.pop(key, None)
            client.remove_stream(key)
            return
        stream = generation.get_requirements()
        stream.weight = self._services.accounts.get_limits(stream.scope).weight
        stream.is_retry, stream.is_first_prefill = generation.is_retry, not generation.has_output
        stream.stream_digest = generation.stream_digest
        if generation.is_unplaced:
            stream.preemptible_tier = self._preemptible_tiers[key] = self._get_preemptible_tier(generation)
            stream.needs_headroom = generation.needs_headroom
        client.update_stream(stream)
