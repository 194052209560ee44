"""A step loan gives the shares and the times of the interpreted pass. The simulator never lends a pass."""

import ctypes
import heapq
from itertools import count
from math import inf
from random import Random

import numpy as np
import pytest

from orbitmesh.protocol.band_messages import GroupHandoff, Lane, Route
from orbitmesh.protocol.step_loan import CONTINUE, OUTBOX_SIZE, REJECT
from orbitmesh.satellite.bands.group_pass import GroupPass, ShareExchange
from orbitmesh.satellite.bands.lent_steps import LOAN_DTYPE
from orbitmesh.satellite.bands.pass_loan import PassLoan
from orbitmesh.satellite.bands.pass_memory import PassMemory, StepKernels, get_share_key, read_share
from orbitmesh.satellite.kv_cache import LayerRows, StreamRows
from tests.support.group_steps import LastPosition
from tests.support.mesh_cluster import SLICED_BANDS, start_mesh

LoanFunction = ctypes.CFUNCTYPE(ctypes.c_int64, ctypes.c_int64, ctypes.c_char_p, ctypes.c_double)
HEAD_STEP = 9
MAX_DELAY_S = 0.02
"""Longer than a step, so a share can arrive before or after the end of the own work, and out of order."""


class Member:
    """Drives one GroupPass as the decoder does, and is the environment of its ShareExchange."""

    def __init__(self, run, cluster, last, index):
        context, stage, self.node_id = cluster.context, cluster.initial_plan[0].stages[0], run.group[index]
        self.now, self.run, self.kernels = 0.0, run, StepKernels(context)
        self.shares, self.end_times = [], {}
        self.exchange = ShareExchange(self, cluster.get_node(self.node_id).network, self.kernels)
        stream = StreamRows(b"", last.position + 1)
        stream.layers = {layer: LayerRows(rows.copy()) for layer, rows in enumerate(last.rows)}
        quarters = stage.missing_quarters[: len(run.group)]
        schedule = context.group_model.get_schedule(quarters, index, 0, last.position)
        memory = PassMemory(self.kernels, 1, last.position, 1, self.node_id, last.state)
        memory.set_input_time(0.0)
        route = Route(1, 0, Lane(0, 0, (run.group,), ((),), 0), 1, b"", (run.group,), 0.0)
        handoff = GroupHandoff(1, route, last.position + 1, last.position, 0, 1, last.state, 0.0, None)
        self.current = GroupPass(
            handoff, 0, HEAD_STEP, self.node_id, schedule, stream, memory, self.exchange, HEAD_STEP
        )

    def reserve_burst(self, receiver, share, _metadata_bytes, ready_times, byte_counts, _copy_count=0):
        key = get_share_key(share)
        self.shares.append((key, receiver, self.now, share, ready_times, byte_counts))
        delay_s = Random(f"{self.run.seed} {receiver} {key}").uniform(0, MAX_DELAY_S)
        offsets = ready_times[-1] - np.array(ready_times)
        self.run.add_event(max(ready_times[-1], self.now) + delay_s, receiver, share + offsets.tobytes())

    def handle_event(self, burst):
        current = self.current
        if burst:
            self.exchange.receive_burst(burst)
            current.relay_shares()
        while current.step < HEAD_STEP:
            if not current.is_step_started:
                current.start_step(max(current.step_end_time, 0.0))
                self.record_end_time(current.step, current.step_end_time)
                current.relay_shares()
            if not current.has_all_shares():
                return
            if self.now < current.step_end_time:
                self.run.add_event(current.step_end_time, self.node_id, None)
                return
            current.join_step()

    def record_end_time(self, step, end_time):
        assert self.end_times.setdefault(step, end_time) == end_time

    def get_results(self):
        assert self.current.step == HEAD_STEP and not self.exchange.received
        rows = [layer.rows.tobytes() for layer in self.current.stream.layers.values()]
        return self.shares, self.end_times, rows, self.current.memory.get_state()


class LendingMember(Member):
    """Lends its pass as the satellite's driver does, and interrupts a loan with that probability."""

    def __init__(self, run, cluster, last, index, interruption_probability):
        super().__init__(run, cluster, last, index)
        self.lender = PassLoan(self.node_id, cluster.context, self.kernels, self.exchange, 1.0)
        self.terms, self.lent_step_count = None, 0
        self.random, self.interruption_probability = Random(run.seed), interruption_probability

    def handle_event(self, burst):
        if self.terms:
            status = self.advance_loan(burst)
            if status == CONTINUE and not self.is_interrupted():
                return
            self.lender.return_pass()
            self.terms, burst = None, burst if status == REJECT else None
        super().handle_event(burst)
        if self.current.step < HEAD_STEP - 1 and not self.current.has_any_share():
            self.terms = self.lender.lend_pass(self.current, HEAD_STEP - 1, inf)

    def is_interrupted(self):
        return self.random.random() < self.interruption_probability

    def advance_loan(self, burst):
        address, *neighbors = self.terms
        loan = np.frombuffer((ctypes.c_char * LOAN_DTYPE.itemsize).from_address(address), LOAN_DTYPE)[0]
        step = int(loan["step"])
        status = LoanFunction(int(loan["function"]))(address, burst, self.now)
        self.lent_step_count += loan["step"] - step
        self.record_end_time(int(loan["step"]), float(loan["free_time"]))
        outbox = bytearray(ctypes.string_at(int(loan["outbox"]), OUTBOX_SIZE * self.kernels.slot_bytes))
        while loan["sent_count"] < loan["written_count"]:
            if self.is_interrupted():
                return None  # As before a lost frame: return_pass sends the remaining shares.
            index = int(loan["sent_count"]) % OUTBOX_SIZE
            share, ready_times, byte_counts = read_share(outbox, index, self.kernels)
            self.reserve_burst(neighbors[loan["outbox_sides"][index]], share, 0, ready_times, byte_counts)
            loan["sent_count"] += 1
        if loan["wake_time"] < inf:
            self.run.add_event(float(loan["wake_time"]), self.node_id, None)
        return status


class GroupRun:
    """All layers of one pass on the first members of a ring."""

    def __init__(self, cluster, last, size, seed, member_class, *arguments):
        self.group, self.seed = cluster.initial_plan[0].stages[0].members[:size], seed
        self._events, self._numbers = [], count()
        self.members = [member_class(self, cluster, last, index, *arguments) for index in range(size)]
        for node_id in self.group:
            self.add_event(0.0, node_id, None)
        while self._events:
            time, _, node_id, burst = heapq.heappop(self._events)
            member = self.members[self.group.index(node_id)]
            member.now = time
            member.handle_event(burst)

    def add_event(self, time, node_id, burst):
        heapq.heappush(self._events, (time, next(self._numbers), node_id, burst))


@pytest.fixture(scope="module")
def cluster(tiny_model):
    return start_mesh(tiny_model, None, *SLICED_BANDS)


@pytest.mark.parametrize("interruption_probability", [0, 0.2])
@pytest.mark.parametrize("size", [2, 3])
def test_loan_gives_the_shares_and_times_of_the_interpreted_pass(
    tiny_model, cluster, size, interruption_probability
):
    last, lent_step_counts = LastPosition(tiny_model, 0), np.zeros(size, int)
    for seed in range(40):
        expected = GroupRun(cluster, last, size, seed, Member)
        actual = GroupRun(cluster, last, size, seed, LendingMember, interruption_probability)
        for member, expected_member in zip(actual.members, expected.members, strict=True):
            assert member.get_results() == expected_member.get_results(), (seed, member.node_id)
            assert member.get_results()[2] == [rows.tobytes() for rows in last.expected_rows]
        lent_step_counts += [member.lent_step_count for member in actual.members]
    assert lent_step_counts.min() >= 40
