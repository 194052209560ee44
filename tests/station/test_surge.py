"""The workload `surge` at a quarter of its size, against the admission queue and a fixed number of slots."""

import math
from dataclasses import dataclass
from itertools import count
from random import Random

import pytest

from orbitmesh.protocol.http_codes import OVERLOAD_RETRY_AFTER_S
from tests.station.test_admission_queue import FakeGeneration, SlotMesh
from tests.station.test_retry_order import submit_request

SESSION_COUNT = 100
SLOT_COUNT = 98
"""A quarter of the 390 streams that `lumara` holds while its pipelines are saturated."""
SURGE_START_S, SURGE_END_S, DURATION_S = 200, 320, 440
STEP_S = 0.5


@dataclass
class Session:
    token_id: int
    next_time: float
    """That of its next request, or of its reply's end."""
    end_time: float = math.inf
    generation: FakeGeneration | None = None


def draw_duration(random, mean_s, sigma):
    return random.lognormvariate(math.log(mean_s) - sigma**2 / 2, sigma)


def list_refusals(seed):
    """Return the time and the session's index of each refusal. The surge's sessions are the last ones."""
    mesh, random, token_ids, refusals = SlotMesh(SLOT_COUNT), Random(seed), count(), []
    sessions = [Session(next(token_ids), random.uniform(0, 95)) for _ in range(SESSION_COUNT)]
    for _ in range(3 * SESSION_COUNT):
        sessions.append(Session(next(token_ids), SURGE_START_S + random.uniform(0, 10), SURGE_END_S))
    while (now := mesh.environments[0].now) < DURATION_S:
        for index, session in enumerate(sessions):
            generation = session.generation
            if generation is None:
                if session.next_time <= now < session.end_time:
                    session.generation, session.next_time = submit_request(mesh, session.token_id), math.inf
            elif generation.state == "refused":
                refusals.append((now, index))
                session.generation = None
                session.next_time = now + OVERLOAD_RETRY_AFTER_S * random.uniform(1, 1.5)
            elif generation.state == "running" and session.next_time == math.inf:
                session.next_time = now + draw_duration(random, 115, 0.9)
            elif session.next_time <= now:
                generation.state, session.generation, session.token_id = "finished", None, next(token_ids)
                session.next_time = now + draw_duration(random, 25, 0.5)
        mesh.generations = [item for item in mesh.generations if not item.is_stopped]
        mesh.run_for(STEP_S)
    return refusals


@pytest.fixture(scope="module")
def runs():
    return [list_refusals(seed) for seed in range(3)]


def test_most_earlier_sessions_get_no_refusal(runs):
    for refusals in runs:
        assert refusals[0][0] > SURGE_START_S
        assert len({index for _, index in refusals if index < SESSION_COUNT}) < SESSION_COUNT / 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The surge's streams keep the spare slots")
def test_refusals_end_within_a_minute_of_the_surge(runs):
    assert max(refusals[-1][0] for refusals in runs) <= SURGE_END_S + 60
