"""The shape of a prompt's pipelines, and the choice of the satellites that compute their layers."""

import math
from collections.abc import Callable, Sequence

import numpy as np

from orbitmesh.model import steps
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.placement.plan import NO_QUARTER, LanePlan
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.prefill_messages import Workers
from orbitmesh.protocol.scheduler_messages import StreamRequirements
from orbitmesh.station.bands.prefill.worker_search import (
    NO_ROUTE_COST,
    NO_WORKER,
    STOP_DTYPE,
    WEIGHTS_DTYPE,
    place_stops,
)
from orbitmesh.station.bands.scheduler.fleet_view import FleetView
from orbitmesh.station.bands.scheduler.row_budget import RowBudget

POSITIONS_PER_PIPELINE = 150
"""p pipelines compute up to p * p times this many positions. Each one sends its rows to all the others."""
CHUNKS_PER_POSITION = 6
"""A pipeline has about this many chunks for each position of a chunk. Larger chunks need fewer frames, and
fill the pipeline later."""
MAX_CHUNK_INTERVAL_S = 1.0
"""On a slow link, a larger chunk could not show progress before the prefill's timeout."""
FRAME_COST = 0.25
"""A frame that travels for one second longer costs as much as a prompt that ends this much later."""
SWITCH_HOP_COUNT = 100
"""The cost of replacing a worker, in hops. It covers the error that stale reports put into a prediction."""
SWITCH_FACTOR = 2.5
"""Beyond that cost, a replacement must also be this many times faster."""
DISPLACEMENT_COST = 0.1
"""The cost of each second of board time that a new prompt may take from a longer one."""
SLOT_COUNT = 96
SLOT_GROWTH = 1.05
"""Each slot of the timetable is this much longer than the one before it."""
FIRST_SLOT_POSITION_COUNT = 8
SHARE_EXPONENT = 2
"""A free seat is soon taken, so its board time counts for less."""
MIN_IDLE_SHARE = 1e-4
"""The board of a full lane gives prefill almost nothing. Above 0, such boards can still be compared."""


def choose_chunk_size(context: NodeContext, position_count: float) -> int:
    """position_count is that of one pipeline."""
    size = context.scenario.service.prefill_chunk_size or math.sqrt(position_count / CHUNKS_PER_POSITION)
    costs = context.costs
    position_s = costs.get_prefill_interval(2 * costs.state_bytes + costs.kv_row_bytes)
    return min(max(round(min(size, MAX_CHUNK_INTERVAL_S // position_s)), 1), costs.frame_row_count // 2)


class WorkerChooser:
    """Plans the prompts shortest first, each in the board time that the lanes and the earlier ones leave."""

    def __init__(
        self,
        context: NodeContext,
        view: FleetView,
        plan: LanePlan,
        list_closed_bands: Callable[[str], list[int]],
        budget: RowBudget,
    ) -> None:
        """list_closed_bands returns the bands that cannot compute a model."""
        assert context.group_model is not None
        self._context = context
        self._view = view
        self._budget = budget
        self._list_closed_bands = list_closed_bands
        self._hop_s = 2 * context.group_model.get_hop_time()
        self._rings = np.full(view.satellite_count, -1)
        self._rings[view.members] = np.arange(view.members.shape[1])[:, None]
        self._missing_quarters = np.full(view.satellite_count, NO_QUARTER)
        self._missing_quarters[view.members] = view.missing_quarters
        rings = plan.layer_stage_indexes
        has_slices = bool((view.missing_quarters != NO_QUARTER).any())
        # A ring's last layer needs one more stop, for its missing quarter. The model's last layer needs that
        # quarter only for the prompt's log probabilities, and can use its ring's previous stop.
        next_rings = (*rings[1:], rings[-2] if len(rings) > 1 else None)
        stops = [
            (layer, is_first)
            for layer, ring in enumerate(rings)
            for is_first in (True, False)
            if is_first or (has_slices and next_rings[layer] != ring)
        ]
        self._layers = np.array([layer for layer, _ in stops])
        self._is_first = np.array([is_first for _, is_first in stops])
        self._first_stops = np.flatnonzero(self._is_first)
        self._second_stops = np.where(self._first_stops < len(stops) - 1, self._first_stops + 1, -2)
        self._stops = np.zeros(len(stops), STOP_DTYPE)
        self._stops["ring"] = np.array(rings)[self._layers]
        self._stops["holds_rows"] = self._is_first
        self._stops["adds_quarter"][1:] = np.diff(self._stops["ring"]) == 0
        widths = FIRST_SLOT_POSITION_COUNT * self._time_position(0)[0] * SLOT_GROWTH ** np.arange(SLOT_COUNT)
        self._edges = np.append(0.0, widths.cumsum())
        self._backlogs = np.zeros(view.satellite_count)
        """By satellite, the board time of the jobs in the timetable."""
        self._copied_counts: dict[tuple[int, int], FloatArray] = {}
        """By stream key and pipeline count, [pipeline, stop]: the rows that preceded the present worker."""
        self.reset_reservation_table((), ())

    def reset_reservation_table(self, satellites: Sequence[int], start_times: Sequence[float]) -> None:
        """Each of satellites gives one seat's share of its time to a stream, from that many seconds on."""
        self._previous_backlogs, self._backlogs = self._backlogs, np.zeros_like(self._backlogs)
        self._previous_copied_counts, self._copied_counts = self._copied_counts, {}
        seat_counts = np.zeros((self._view.satellite_count, SLOT_COUNT + 1))
        slots = np.searchsorted(self._edges[1:], start_times)
        np.add.at(seat_counts, (np.array(satellites, np.int64), slots), 1)
        shares = 1 - seat_counts.cumsum(axis=1)[:, :-1] / self._view.members.shape[1]
        self._is_in_full_lane = shares[:, 0] <= 0
        self._timetable = np.maximum(shares.clip(0) ** SHARE_EXPONENT, MIN_IDLE_SHARE)
        self.idle_board_count = float(shares[self._view.get_usable() & (self._rings >= 0), 0].clip(0).sum())

    def place_job(
        self, requirements: StreamRequirements, origin: int, workers: Workers, may_switch: bool
    ) -> tuple[Workers, float]:
        """Choose the job's workers, or replace the slow ones among workers. Also return its remaining time.

        origin is a satellite of the stream's lane.
        """
        finished_counts = np.zeros(len(self._stops))
        if workers and requirements.finished_counts:
            # A second stop has the next layer's count, and the last layer's has that layer's.
            layers = self._layers + ~self._is_first
            finished_counts = np.array(requirements.finished_counts).take(layers, mode="clip")
        count = requirements.prefill_count + int(finished_counts[-1])
        pipeline_count = len(workers) or math.ceil(math.sqrt(count / POSITIONS_PER_PIPELINE))
        chunk_size = choose_chunk_size(self._context, count / pipeline_count)
        counts = (count - finished_counts) / pipeline_count
        position_times = self._time_position(requirements.context_length - count // 2)
        stops = self._stops.copy()
        stops["has_started"] = finished_counts > 0
        stops["work_s"] = counts * position_times
        stops["chunk_s"] = np.minimum(counts, chunk_size) * position_times
        frame_weight = FRAME_COST * count / pipeline_count / chunk_size
        weights = (self._hop_s, 1 + frame_weight, frame_weight, SWITCH_FACTOR)
        extra_costs = np.where(self._view.get_usable(), 0.0, NO_ROUTE_COST)
        extra_costs[self._view.members[self._list_closed_bands(requirements.model)]] = NO_ROUTE_COST**2
        chosen = np.full((pipeline_count, len(stops)), NO_WORKER)
        row_counts = requirements.context_length - 1 - count + finished_counts
        job_key, copied_counts = (requirements.key, pipeline_count), np.zeros(chosen.shape) + row_counts
        if workers:
            chosen[:] = np.array(workers)[:, 2 * self._layers + ~self._is_first]
            copied_counts = self._previous_copied_counts.get(job_key, copied_counts)
        else:
            # A layer's rows travel to the lane, and a cached prefix's from there too.
            row_count = 2 * requirements.context_length - count
            frame_count = 1 + row_count / self._context.costs.background_row_count / pipeline_count
            origin_delays = np.minimum(self._view.get_route_delays(origin), NO_ROUTE_COST)
            extra_costs += FRAME_COST * frame_count * origin_delays
            extra_costs += DISPLACEMENT_COST * np.minimum(self._previous_backlogs, stops["work_s"][0])
        # A replacement copies all rows of its layer. A worker that can continue therefore stays until those
        # rows have doubled, so that a slow job causes few copies (journal/bugs/302-worker-churn.md).
        is_replaceable = row_counts >= 2 * copied_counts
        is_replaceable |= self._is_in_full_lane[chosen] | (extra_costs[chosen] >= NO_ROUTE_COST)
        if origin in self._view.get_lost():
            # No route leaves origin, so a search from there would prefer lost workers to all others.
            delays = np.minimum(self._view.get_route_delays(origin), NO_ROUTE_COST / 2)
            origin = int(np.argmin(delays + extra_costs))
        previous = chosen.copy()
        remaining_s = place_stops(
            self._timetable,
            self._edges,
            self._context.contact_plan.graph,
            self._view.get_link_delays(),
            self._rings,
            self._missing_quarters,
            extra_costs,
            self._budget.count_fitting_layers(requirements),
            np.array([weights], WEIGHTS_DTYPE),
            stops,
            origin,
            chosen,
            np.where(is_replaceable & may_switch, SWITCH_HOP_COUNT * self._hop_s, np.inf),
        )
        is_replaced = (previous != NO_WORKER) & (previous != chosen)
        self._copied_counts[job_key] = np.where(is_replaced, np.maximum(row_counts, 1), copied_counts)
        np.add.at(self._backlogs, chosen, np.broadcast_to(stops["work_s"], chosen.shape))
        firsts = chosen[:, self._first_stops]
        successors = chosen[:, self._second_stops]
        seconds = np.where(self._missing_quarters[firsts] == NO_QUARTER, firsts, successors)
        pipelines = np.stack([firsts, seconds], axis=-1).reshape(pipeline_count, -1).tolist()
        return tuple(map(tuple, pipelines)), remaining_s

    def _time_position(self, position: int) -> FloatArray:
        """Return the board time of one position at each stop. The last layer only makes its rows."""
        costs = self._context.costs
        experts_s = costs.shape.top_k * costs.get_duration(costs.get_expert_work(1))
        layer_s = costs.get_duration(costs.get_attention_work(position, 1)) + experts_s
        times = np.where(self._is_first, layer_s, experts_s / steps.QUARTER_COUNT)
        times[self._first_stops[-1] :] = costs.get_duration(costs.get_projection_work("key", "value"))
        return times
