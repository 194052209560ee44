"""A station's generations on the bands, and its conversation with the scheduler."""

import math
import zlib
from collections.abc import Sequence, Set
from typing import ClassVar

from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.decode_messages import Group
from orbitmesh.protocol.scheduler_messages import CompleteListRequest, Placements
from orbitmesh.protocol.streams import StreamError
from orbitmesh.station.backend import StationServices
from orbitmesh.station.bands.generation.generation import BandGeneration
from orbitmesh.station.bands.prefill.running_prefills import RunningPrefills
from orbitmesh.station.bands.requirement_changes import RequirementEncoder
from orbitmesh.station.bands.run_directory import RunDirectory
from orbitmesh.station.bands.scheduler.band_lanes import get_stream_limit
from orbitmesh.station.bands.scheduler.row_budget import get_row_limit
from orbitmesh.station.bands.scheduler.scheduler_host import (
    HEARTBEAT_INTERVAL_S,
    SchedulerHost,
    get_batch_delay,
)
from orbitmesh.station.bands.services import BandServices
from orbitmesh.station.generation_base import GenerationBase

SLOT_HOLD_S = 2 * HEARTBEAT_INTERVAL_S
"""Exceeds the time in which another station reads a stream from the store, and reports it."""
SLOW_LINKS_ERROR = StreamError(
    "overloaded",
    "The links are too slow for bands: one token's link time exceeds the gap timeout. "
    'The operator must raise links.rate_mbit_s or set service.layout = "lanes".',
)


class BandBackend:
    generation_type: ClassVar[type[GenerationBase]] = BandGeneration

    def __init__(self, services: StationServices) -> None:
        environment, context, network = services.environment, services.context, services.network
        directory = services.directory
        plan = directory.lanes[0]
        self.max_row_count = get_row_limit(context, plan)
        self._environment = environment
        self._network = network
        self._row_count_limit = self.max_row_count * len(directory.lanes) * len(plan.stages[0].members)
        self._host = SchedulerHost(environment, context, network, directory)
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
        self._encoder = RequirementEncoder(environment.random)
        self._generations: dict[int, BandGeneration] = {}
        self._suspects: set[int] = set()
        self._is_report_due = False
        self._hold_end_time = -math.inf
        self._free_slot_count = 1
        self._load = 0.0
        self._full_until = -math.inf
        """A scheduler's report that no slot is free is valid until this time."""
        self._backlogged_scopes: tuple[str, ...] = ()
        network.subscribe(Placements, self._handle_placements)
        network.subscribe(CompleteListRequest, self._handle_list_request)

    @staticmethod
    def find_scenario_error(context: NodeContext) -> StreamError | None:
        assert context.group_model is not None
        return None if get_stream_limit(context.group_model) else SLOW_LINKS_ERROR

    def try_start(self, generation: GenerationBase) -> bool:
        assert isinstance(generation, BandGeneration)
        if not (generation.has_output or self._may_request_slot(generation)):
            return False
        generation.start(self._services)
        self._generations[generation.key] = generation
        generation.report_change()
        return True

    def is_full(self, generation: GenerationBase) -> bool:
        """Return whether generation waits for a slot, and not for a scheduler or its key's backlog."""
        is_backlogged = generation.request.scope in self._backlogged_scopes
        return self._environment.now < self._full_until and not is_backlogged

    def run_tick(self, is_congested: bool) -> None:
        """The scheduler does the periodic work."""

    def get_lost_satellites(self) -> Set[int]:
        return self._services.lost_satellites

    def hold_slots(self) -> None:
        self._hold_end_time = self._environment.now + SLOT_HOLD_S

    def get_epochs_in_use(self) -> set[tuple[int, int]]:
        return {key for item in self._list_running() for key in item.routes.get_epochs_in_use()}

    def get_load(self) -> float:
        return self._load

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

    def list_pipelines(self) -> list[tuple[int, ...]]:
        return self._host.list_pipelines()

    def _may_request_slot(self, generation: BandGeneration) -> bool:
        """The offer limits each key's requests that wait at the scheduler.

        Without a free slot, one per key waits there, and competes with the resumes.
        """
        scope = generation.request.scope
        offered_count = 0 if scope in self._backlogged_scopes else self._free_slot_count
        limit = 1 if self.is_full(generation) else offered_count
        return limit > 0 and limit > sum(
            item.is_unplaced and item.request.scope == scope for item in self._list_running()
        )

    def _list_running(self) -> list[BandGeneration]:
        return [generation for generation in self._generations.values() if not generation.is_stopped]

    def _handle_placements(self, station: int, message: Placements) -> None:
        if station != self._host.leader:
            return
        self._free_slot_count = message.free_slot_count
        self._load = message.load
        self._full_until = self._environment.now + 2 * HEARTBEAT_INTERVAL_S if message.is_full else -math.inf
        self._backlogged_scopes = message.backlogged_scopes
        lost = self._services.lost_satellites
        new_losses = message.lost_satellites - lost
        lost.clear()
        lost.update(message.lost_satellites)
        for key, placement in message.placements.items():
            if (generation := self._generations.get(key)) and not generation.is_stopped:
                generation.handle_placement(placement)
        for generation in self._list_running() if new_losses else ():
            if not new_losses.isdisjoint(generation.list_satellites()):
                generation.handle_losses(new_losses)
        self._report_change(())

    def _handle_list_request(self, _station: int, request: CompleteListRequest) -> None:
        self._encoder.record_request(request)
        self._report_change(())

    def _report_change(self, suspects: Sequence[int]) -> None:
        self._suspects.update(suspects)
        if not self._is_report_due:
            self._is_report_due = True
            time = self._environment.now + get_batch_delay(self._environment)
            self._environment.call_at(time, self._send_requirements)

    def _send_requirements(self) -> None:
        if self._environment.now < self._hold_end_time:
            self._is_report_due = False  # The next heartbeat repeats the report.
            return
        changed = [self._generations[key] for key in self._services.changed_keys if key in self._generations]
        self._services.changed_keys.clear()
        ended_keys = [self._generations.pop(item.key).key for item in changed if item.is_stopped]
        streams = [generation.get_requirements() for generation in changed if not generation.is_stopped]
        for stream in streams:
            stream.weight = self._services.accounts.get_limits(stream.scope).weight
            stream.stream_digest = zlib.crc32(self._generations[stream.key].stream_id.encode())
        suspects, lateness_s = tuple(sorted(self._suspects)), self._services.window.average_lateness_s
        self._network.send(
            self._host.leader, self._encoder.create_message(streams, ended_keys, suspects, lateness_s)
        )
        self._suspects.clear()
        self._is_report_due = False
