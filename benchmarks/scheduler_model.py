"""Runs the real scheduler against a fluid model of the fleet, under the sessions of `chat`.

    python -m benchmarks.scheduler_model [--sessions 400] [--duration-s 600] [--seed 0]

A pipeline is a rate and a transit time, a copy takes a fixed time, and a token takes its lane's forecast.
There are no frames and no hosts, so it compares the scheduler's policies, and cannot show a collapse.
"""

import argparse
import math
from collections import Counter, defaultdict
from dataclasses import dataclass
from itertools import chain, count
from random import Random

import numpy as np
from msgspec.structs import replace

from orbitmesh.model.checkpoint.loading import load_checkpoint
from orbitmesh.protocol.link_messages import LINK_REPORT_INTERVAL_S, LinkReport
from orbitmesh.protocol.scheduler_messages import StationRequirements, StreamRequirements
from orbitmesh.runtime.common.deployment import create_deployment
from orbitmesh.scenario.loading import load_scenario
from orbitmesh.station.admission.queue import MAX_QUEUE_TIME_S
from orbitmesh.station.bands.scheduler.fleet_view import REFRESH_INTERVAL_S
from orbitmesh.station.bands.scheduler.lane_search import predict_layer_time
from orbitmesh.station.bands.scheduler.scheduler import BandScheduler
from orbitmesh.station.bands.scheduler.scheduler_host import REVIEW_INTERVAL_S

STEP_S = 0.25
TRANSIT_S = 2.2
"""From a prompt's last chunk at the entrance to its first token, as measured on processes."""
COPY_S = 1.0
CONTEXT_LIMIT = 2048
RAMP_S = 95.0


@dataclass(eq=False)
class Session:
    station: int
    start_time: float
    end_time: float = math.inf
    turn_lengths: tuple[int, ...] = ()
    stream: StreamRequirements | None = None
    unstarted_count: float = 0.0
    finish_time: float = math.inf
    token_count: float = 0.0


class FleetModel:
    prefill_slowdown = 1.0
    """Stretches the pipelines' time, unknown to the scheduler."""

    def __init__(self, deployment, sessions, seed):
        self.now = deployment.scenario.emulation.start_time_s
        self.counts, self.token_times, self.waits_s = Counter(), Counter(), []
        self._deployment, self._sessions, self._random, self._keys = (
            deployment,
            sessions,
            Random(seed),
            count(),
        )
        plans = dict(enumerate(deployment.initial_plan))
        self._scheduler = BandScheduler(deployment.context, plans, (), Random(seed), self.now)
        self._holder_times, self._failures = defaultdict(dict), {}

    def run_step(self):
        scheduler, now = self._scheduler, self.now
        if now % REFRESH_INTERVAL_S == 0:
            scheduler.view.refresh_links(now)
        if now % LINK_REPORT_INTERVAL_S == 0:
            self._report_links()
        streams = defaultdict(list)
        for session in self._sessions:
            if session.stream is None and session.start_time <= now < session.end_time:
                self._start_turn(session)
            if session.stream:
                streams[session.station].append(replace(session.stream))
        for station in self._deployment.context.nodes.stations:
            scheduler.record_requirements(station, StationRequirements(streams[station], ()), now)
        for _ in range(round(len(scheduler.view.members) * STEP_S / REVIEW_INTERVAL_S)):
            list(scheduler.review_band(lambda _band: False))
        list(scheduler.schedule(now))
        active = {session.stream.key: session for session in self._sessions if session.stream}
        self._advance_pipelines(active)
        for scheduled in scheduler._streams.values():
            for key, stream in scheduled.items():
                self._advance_stream(active[key], stream)
        self.counts["prompt steps"] += len(scheduler._prefill._prompts)
        self.counts["pipeline steps"] += sum(1 / item.slowdown for item in scheduler._prefill._queues)
        self.now += STEP_S

    def _report_links(self):
        failures = defaultdict(list)
        for a, b in self._deployment.context.contact_plan.links.tolist():
            if self._deployment.failure_draw.is_failed(a, b, self.now + STEP_S, self.now + STEP_S):
                failures[a].append(b)
                failures[b].append(a)
        for key in sorted({*failures, *self._failures}):
            self._scheduler.record_links(
                LinkReport(key, self.now, tuple(failures.get(key, ())), ()), self.now
            )
        self._failures = failures

    def _draw_length(self, mean, sigma):
        return self._random.lognormvariate(math.log(mean) - sigma**2 / 2, sigma)

    def _start_turn(self, session):
        new_count = min(math.ceil(self._draw_length(70, 1.2)) + 4, CONTEXT_LIMIT // 2)
        reply_count = min(math.ceil(self._draw_length(215, 0.9)), CONTEXT_LIMIT - new_count)
        history = session.turn_lengths
        while sum(history) + new_count + reply_count > CONTEXT_LIMIT:
            history = history[1:]
        length = sum(history) + new_count
        missing_count = new_count if history == session.turn_lengths else length
        session.turn_lengths = (*history, new_count + reply_count)
        fields = (next(self._keys), length, length + reply_count, missing_count, 0, -1, False, None, None, "")
        session.stream, session.unstarted_count = StreamRequirements(*fields), missing_count
        session.start_time, session.finish_time, session.token_count = self.now, math.inf, 0.0

    def _advance_pipelines(self, active):
        for pipeline, prompts in self._scheduler._prefill._queues.items():
            time_s = STEP_S / pipeline.slowdown / self.prefill_slowdown
            for prompt in sorted(prompts, key=lambda item: item.sort_key):
                session = active[prompt.stream.requirements.key]
                if session.unstarted_count and time_s > 0:
                    position_count = min(session.unstarted_count, time_s / prompt._position_s)
                    time_s -= position_count * prompt._position_s
                    session.unstarted_count -= position_count
                    session.stream.prefill_count = max(math.ceil(session.unstarted_count), 1)
                    if not session.unstarted_count:
                        session.finish_time = self.now + TRANSIT_S

    def _advance_stream(self, session, scheduled):
        stream, placement, now = session.stream, scheduled.placement, self.now
        if placement is None:
            if now > session.start_time + 2 * MAX_QUEUE_TIME_S:
                self.counts["refusals"] += 1
                session.stream, session.turn_lengths = None, session.turn_lengths[:-1]
                session.start_time = now + 10 * self._random.uniform(1, 1.5)
            return
        previous, stream.placement = stream.placement, placement
        times = self._holder_times[stream.key]
        times = self._holder_times[stream.key] = {
            key: times.get(key, now) for key in chain(*placement.holders)
        }
        if stream.ready_holders is None:
            stream.prefill_count *= now < session.finish_time
            if stream.prefill_count or not (placement.is_vacant or now > session.finish_time + 3):
                return
            self.waits_s.append(now - session.start_time)
            times.update(dict.fromkeys(times, -math.inf))
        elif previous.lane.lane_id != placement.lane.lane_id:
            self.counts["moves off a detour" if previous.has_detour else "other moves"] += 1
        elif previous.lane.groups != placement.lane.groups:
            is_snapshot = now % self._deployment.scenario.links.snapshot_s == 0
            self.counts["regroups at a snapshot" if is_snapshot else "other regroups"] += 1
        stream.ready_holders = tuple(sorted(key for key, time in times.items() if now >= time + COPY_S))
        token_s = self._predict_token_time(scheduled.lane)
        self.token_times[round(1000 * token_s)] += STEP_S / token_s
        self.counts["seconds on a detour"] += STEP_S * placement.has_detour
        session.token_count += STEP_S / token_s
        stream.context_length += int(session.token_count)
        session.token_count %= 1
        if stream.context_length >= stream.row_capacity:
            del self._holder_times[stream.key]
            session.stream, session.start_time = None, now + self._draw_length(25, 0.5)
            session.turn_lengths = session.turn_lengths if self._random.random() < 0.5 else ()

    def _predict_token_time(self, lane):
        pricing, streams = self._scheduler._allocator._pricings[0], lane.list_decoding_streams()
        length = max((stream.requirements.context_length for stream in streams), default=0)
        delays = self._scheduler.view.get_live_delays(lane.band)
        table = self._deployment.context.group_model.layer_times
        stages_s = [
            predict_layer_time(pricing, table, end - first, delays[ring, first : end - 1].max(), length)
            for ring, (first, end) in enumerate(lane.spans)
        ]
        layer_count = pricing["layer_count"] / len(stages_s)
        return pricing["fixed_s"] + layer_count * max(sum(stages_s), len(streams) * max(stages_s))

    def print_window(self, duration_s):
        """Print the figures since the last call. Events are per 100,000 tokens."""
        counts, step_count = self.counts, duration_s / STEP_S
        times, weights = np.array(sorted(self.token_times.items())).T
        quantiles = times[np.searchsorted(weights.cumsum() / weights.sum(), (0.5, 0.9, 0.99))]
        print(
            f"{self.now:.0f} s: {weights.sum() / duration_s:.0f} tokens/s, forecast {quantiles} ms,",
            f"first token {np.percentile(self.waits_s, (50, 90, 99)).round(1)} s,",
            f"{counts.pop('refusals', 0)} refusals, {counts.pop('prompt steps') / step_count:.0f} prompts,",
            f"{counts.pop('pipeline steps') / step_count:.1f} pipelines,",
            ", ".join(f"{1e5 * value / weights.sum():.0f} {name}" for name, value in sorted(counts.items())),
            flush=True,
        )
        self.counts, self.token_times, self.waits_s = Counter(), Counter(), []


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--set", action="append", default=[], dest="overrides", metavar="KEY=VALUE")
    parser.add_argument("--sessions", type=int, default=400)
    parser.add_argument("--duration-s", type=int, default=600)
    parser.add_argument("--window-s", type=int, default=100)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    scenario, random = load_scenario("lumara", options.overrides), Random(options.seed)
    deployment = create_deployment(scenario, load_checkpoint(None), "mesh", options.seed)
    stations, start = deployment.context.nodes.stations, scenario.emulation.start_time_s
    times = [start + RAMP_S * random.random() for _ in range(options.sessions)]
    choices = random.choices(stations, [1 / (rank + 1) for rank in range(len(stations))], k=len(times))
    sessions = list(map(Session, choices, times))
    model = FleetModel(deployment, sessions, options.seed)
    for _ in range(options.duration_s // options.window_s):
        for _ in range(round(options.window_s / STEP_S)):
            model.run_step()
        model.print_window(options.window_s)


if __name__ == "__main__":
    main()
