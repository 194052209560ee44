"""Adds sessions of the priority and flex tiers to the fluid model of scheduler_model.py.

    python -m benchmarks.tier_model [--sessions 400] [--priority 10] [--flex 0] [--duration-s 250] [--seed 0]

Priority sessions send 20 tokens for a reply of 4. Flex sessions have the turns of `chat` without pauses.
Only flex streams are preempted, which counts as a refusal. No chunk is overdue, and transit time is constant.
"""

import argparse
from collections import Counter, defaultdict
from dataclasses import dataclass
from random import Random

import numpy as np

from benchmarks.scheduler_model import RAMP_S, STEP_S, FleetModel, Session
from orbitmesh.model.checkpoint.loading import load_checkpoint
from orbitmesh.protocol.tiers import DEFAULT_TIER, FLEX_TIER, PRIORITY_TIER, TIER_BY_NAME
from orbitmesh.runtime.common.deployment import create_deployment
from orbitmesh.scenario.loading import load_scenario
from orbitmesh.station.admission.queue import FLEX_PREEMPTION_LOAD, MAX_FLEX_LOAD

PRIORITY_PROMPT_COUNT, PRIORITY_REPLY_COUNT, PRIORITY_PAUSE_S = 20, 4, 4.0


@dataclass(eq=False)
class TierSession(Session):
    tier: int = DEFAULT_TIER
    seed: int = 0
    turn_count: int = 0


class TierModel(FleetModel):
    def __init__(self, deployment, sessions, seed):
        super().__init__(deployment, sessions, seed)
        self.reset_figures()

    def reset_figures(self):
        self.figures = defaultdict(lambda: (Counter(), Counter(), []))
        """By tier: counts, token_times and waits_s."""

    def _start_turn(self, session):
        if session.tier == FLEX_TIER and not self._has_spare_capacity(session.station):
            return
        if session.tier != FLEX_TIER and self._get_load() >= FLEX_PREEMPTION_LOAD:
            self._preempt_flex_stream()
        session.turn_count += 1
        self._random = Random(f"{session.seed}/{session.turn_count}")  # Other sessions change no draw.
        super()._start_turn(session)
        stream = session.stream
        stream.tier = session.tier
        if session.tier == PRIORITY_TIER:
            stream.context_length = stream.prefill_count = session.unstarted_count = PRIORITY_PROMPT_COUNT
            stream.row_capacity = PRIORITY_PROMPT_COUNT + PRIORITY_REPLY_COUNT

    def _get_load(self):
        return self._scheduler.create_message(self._sessions[0].station, {}).load

    def _preempt_flex_stream(self):
        """The flex sessions are the last ones, and so have not reported their streams in this step."""
        if sessions := [item for item in self._sessions if item.tier == FLEX_TIER and item.stream]:
            session = max(sessions, key=lambda item: item.start_time)
            session.stream, session.turn_lengths = None, ()
            self.figures[FLEX_TIER][0]["refusals"] += 1

    def _has_spare_capacity(self, station):
        return self._get_load() < MAX_FLEX_LOAD and not any(
            item.station == station and item.stream and not item.stream.placement for item in self._sessions
        )

    def _advance_stream(self, session, scheduled):
        self.counts, self.token_times, self.waits_s = self.figures[session.tier]
        self._random = Random(f"{session.seed}/{session.turn_count}/end")
        super()._advance_stream(session, scheduled)
        if session.stream is None and session.tier != DEFAULT_TIER:
            session.start_time = self.now + PRIORITY_PAUSE_S * (session.tier == PRIORITY_TIER)


def print_figures(model, duration_s):
    for name, tier in TIER_BY_NAME.items():
        counts, token_times, waits_s = model.figures[tier]
        if waits_s:
            times, weights = np.array(sorted(token_times.items())).T
            quantiles = times[np.searchsorted(weights.cumsum() / weights.sum(), (0.5, 0.99))]
            print(
                f"{name}: {len(waits_s)} requests, {counts['refusals']} refusals,",
                f"{weights.sum() / duration_s:.0f} tokens/s, forecast p50 and p99 {quantiles} ms,",
                f"first token p50, p90 and p99 {np.percentile(waits_s, (50, 90, 99)).round(2)} s",
            )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    defaults = {"sessions": 400, "priority": 10, "flex": 0, "duration-s": 250, "seed": 0}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    scenario, random = load_scenario("lumara", []), Random(options.seed)
    deployment = create_deployment(scenario, load_checkpoint(None), "mesh", options.seed)
    stations, start = deployment.context.nodes.stations, scenario.emulation.start_time_s
    weights = [1 / (rank + 1) for rank in range(len(stations))]
    counts = {DEFAULT_TIER: options.sessions, PRIORITY_TIER: options.priority, FLEX_TIER: options.flex}
    sessions = [
        TierSession(
            random.choices(stations, weights)[0],
            start + RAMP_S * random.random(),
            tier=tier,
            seed=random.getrandbits(32),
        )
        for tier, count in counts.items()
        for _ in range(count)
    ]
    model = TierModel(deployment, sessions, options.seed)
    for duration_s in (RAMP_S, options.duration_s - RAMP_S):
        model.reset_figures()
        for _ in range(round(duration_s / STEP_S)):
            model.run_step()
    print_figures(model, options.duration_s - RAMP_S)


if __name__ == "__main__":
    main()
