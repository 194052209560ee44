"""Adds the stations' admission queues and the workload `surge` to the fluid model of scheduler_model.py.

    python -m benchmarks.surge_model [--end-s 320] [--duration-s 480] [--prefill-slowdown 1.1] [--seed 0]

From 200 s to --end-s there are four times the sessions. A refused request is repeated after its Retry-After.
With --distinct-retries, no station can recognize a retry.
"""

import argparse
import math
from dataclasses import dataclass
from random import Random
from types import SimpleNamespace

import numpy as np
from msgspec.structs import replace

from benchmarks.scheduler_model import RAMP_S, FleetModel, Session
from orbitmesh.model.checkpoint.loading import load_checkpoint
from orbitmesh.protocol.accounts import AccountTable
from orbitmesh.protocol.http_codes import OVERLOAD_RETRY_AFTER_S
from orbitmesh.protocol.scheduler_messages import StreamRequirements
from orbitmesh.protocol.stream_messages import Admission
from orbitmesh.protocol.streams import StreamRequest
from orbitmesh.runtime.common.deployment import create_deployment
from orbitmesh.scenario.loading import load_scenario
from orbitmesh.station.admission.queue import MAX_QUEUE_TIME_S, AdmissionQueue

SESSION_COUNT, SURGE_SESSION_COUNT = 400, 1200
SURGE_START_S, SURGE_RAMP_S = 200.0, 10.0


@dataclass(eq=False)
class SurgeSession(Session):
    seed: int = 0
    turn_count: int = 0
    turn: StreamRequirements | None = None
    """Until it has a slot."""
    turn_time: float = 0.0
    """That of the turn's first attempt."""
    attempt: "Attempt | None" = None


@dataclass(eq=False)
class Attempt:
    """The Admissible of one request."""

    session: SurgeSession
    request: StreamRequest
    arrival_time: float
    deadline: float = math.inf
    is_stopped = is_unplaced = is_retry = has_output = False
    stream_id, admission = "", Admission.NONE


class SurgeModel(FleetModel):
    def __init__(self, deployment, sessions, seed, has_distinct_retries):
        super().__init__(deployment, sessions, seed)
        self.refusals, self.first_tokens = [], []
        """(time, session), and (time, seconds since the request, seconds since the turn's first attempt)."""
        self.node_id, self.random, self._has_distinct_retries = 0, self._random, has_distinct_retries
        network = SimpleNamespace(subscribe=lambda *_: None, send_to_stations=lambda _: None)
        callbacks = (self._try_start, self._refuse_attempt, lambda _: False, lambda: 0.0)
        self._queues = {
            station: AdmissionQueue(self, network, AccountTable({}), *callbacks)
            for station in deployment.context.nodes.stations
        }
        self._unplaced = {station: set() for station in self._queues}

    def run_step(self):
        for queue in self._queues.values():
            queue.serve_queue()
        super().run_step()

    def _start_turn(self, session):
        if session.turn is None:
            session.turn_count += 1
            self._random = Random(f"{session.seed}/{session.turn_count}")  # Refusals change no draw.
            super()._start_turn(session)
            session.turn, session.stream, session.turn_time = session.stream, None, self.now
        token_id = next(self._keys) if self._has_distinct_retries else session.turn.key
        session.attempt = Attempt(
            session, StreamRequest(prompt_token_ids=(token_id,), max_tokens=1), self.now
        )
        session.start_time = math.inf
        self._queues[session.station].submit_generation(session.attempt)

    def _try_start(self, attempt, _has_victim):
        """As BandBackend.try_start."""
        session, unplaced = attempt.session, self._unplaced[attempt.session.station]
        offer = self._scheduler.create_message(session.station, {})
        limit = max(0 if offer.backlogged_scopes else offer.free_slot_count, 1)
        if limit <= sum(other.is_retry <= attempt.is_retry for other in unplaced):
            return False
        unplaced.add(attempt)
        attempt.is_unplaced, attempt.deadline = True, self.now + MAX_QUEUE_TIME_S
        session.stream = replace(session.turn, key=next(self._keys), is_retry=attempt.is_retry)
        session.start_time = attempt.arrival_time
        return True

    def _refuse_attempt(self, attempt):
        session, attempt.is_stopped = attempt.session, True
        self._unplaced[session.station].discard(attempt)
        self.refusals.append((self.now, session))
        delay_s = OVERLOAD_RETRY_AFTER_S * self.random.uniform(1, 1.5)
        session.stream, session.start_time = None, self.now + delay_s

    def _advance_stream(self, session, scheduled):
        attempt = session.attempt
        if scheduled.placement is None:
            if self.now > attempt.deadline:
                self._refuse_attempt(attempt)
            return
        self._unplaced[session.station].discard(attempt)
        session.turn, attempt.is_unplaced, self.waits_s = None, False, []
        super()._advance_stream(session, scheduled)
        attempt.is_stopped = session.stream is None
        self.first_tokens += [(self.now, wait_s, self.now - session.turn_time) for wait_s in self.waits_s]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name, default in {"end-s": 320.0, "duration-s": 480.0, "prefill-slowdown": 1.1, "seed": 0}.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--distinct-retries", action="store_true")
    options = parser.parse_args()
    scenario, random, end_s = load_scenario("lumara", []), Random(options.seed), options.end_s
    deployment = create_deployment(scenario, load_checkpoint(None), "mesh", options.seed)
    stations = deployment.context.nodes.stations
    spans = [(RAMP_S * random.random(), math.inf) for _ in range(SESSION_COUNT)]
    spans += [(SURGE_START_S + SURGE_RAMP_S * random.random(), end_s) for _ in range(SURGE_SESSION_COUNT)]
    weights = [1 / (rank + 1) for rank in range(len(stations))]
    sessions = [
        SurgeSession(random.choices(stations, weights)[0], *span, seed=random.getrandbits(32))
        for span in spans
    ]
    model = SurgeModel(deployment, sessions, options.seed, options.distinct_retries)
    model.prefill_slowdown = options.prefill_slowdown
    token_counts = []
    for time in (SURGE_START_S, end_s, options.duration_s):
        while model.now < time:
            model.run_step()
        token_counts.append(model.token_times.total())
    times = np.array([time for time, _ in model.refusals]) - end_s
    refused_count = len({session for _, session in model.refusals}.intersection(sessions[:SESSION_COUNT]))
    waits_s = np.array([waits for time, *waits in model.first_tokens if time > SURGE_START_S])
    print(
        f"{(token_counts[1] - token_counts[0]) / (end_s - SURGE_START_S):.0f} tokens/s in the surge.",
        f"Last refusal {times.max():.0f} s after it, and",
        f"{np.histogram(times, np.arange(0, options.duration_s - end_s + 1, 20))[0]} in each 20 s.",
        f"{refused_count} of the first {SESSION_COUNT} sessions had one.",
        f"First token p50 and p99 {np.percentile(waits_s[:, 0], (50, 99)).round(1)} s,",
        f"and {np.percentile(waits_s[:, 1], (50, 99)).round(1)} s from the first attempt.",
    )


if __name__ == "__main__":
    main()
