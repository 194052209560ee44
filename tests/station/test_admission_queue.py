"""The admission queue alone, on stations that share a fixed number of slots."""

import math
from collections import Counter
from dataclasses import dataclass
from random import Random
from types import SimpleNamespace

import pytest

from orbitmesh.protocol.accounts import Account, AccountTable
from orbitmesh.protocol.admission_messages import CapacityShortage
from orbitmesh.protocol.stream_messages import Admission
from orbitmesh.protocol.streams import StreamRequest
from orbitmesh.protocol.tiers import FLEX_TIER, NO_TIER
from orbitmesh.station.admission.preemption import Contender, VictimSearch
from orbitmesh.station.admission.queue import (
    MAX_QUEUE_LENGTH,
    MAX_QUEUE_TIME_S,
    ROUND_INTERVAL_S,
    SHORTAGE_DELAY_S,
    AdmissionQueue,
)

TICK_INTERVAL_S = 0.1


@dataclass(eq=False)
class FakeGeneration:
    request: StreamRequest
    has_output: bool
    slot_count: int
    state: str = "waiting"
    is_unplaced: bool = False
    preemptible_tier: int = NO_TIER
    needs_headroom: bool = False
    is_retry: bool = False
    stream_id: str = ""
    admission: Admission = Admission.NONE

    @property
    def is_stopped(self):
        return self.state not in ("waiting", "running")

    def fail(self, error):
        assert self.state == ("running" if error.code == "overloaded" else "waiting")
        self.state = "preempted" if error.code == "overloaded" else error.code


class FakeNetwork:
    def __init__(self, mesh, node_id):
        self.handlers = {}
        self.subscribe = self.handlers.__setitem__
        self.list_siblings = list
        self.send_to_stations = lambda message: mesh.messages.append((node_id, message))
        self.send = lambda receiver, message: mesh.networks[receiver].handlers[type(message)](
            node_id, message
        )


class SlotMesh:
    """Owns the slots, as a scheduler does, and delivers each broadcast twice."""

    def __init__(self, slot_count, *accounts):
        self.slot_count = slot_count
        self.accounts = AccountTable({account.name: account for account in accounts})
        self.generations, self.messages = [], []
        self.delivered_count = 0
        self.may_preempt = True
        self.window_size = math.inf
        self.admission_indexes = {}
        self.environments = [
            SimpleNamespace(node_id=node_id, now=0.0, random=Random(node_id)) for node_id in range(3)
        ]
        self.networks = [FakeNetwork(self, node_id) for node_id in range(3)]
        self.queues = [
            AdmissionQueue(
                environment,
                network,
                self.accounts,
                self.try_start,
                self.refuse_generation,
                lambda _: self.count_used_slots() >= self.window_size,
                self.get_load,
            )
            for environment, network in zip(self.environments, self.networks, strict=True)
        ]

    def count_used_slots(self):
        return sum(other.slot_count for other in self.generations if other.state == "running")

    def get_load(self):
        return self.count_used_slots() / self.slot_count

    def describe_generation(self, generation):
        request = generation.request
        weight = self.accounts.get_limits(request.scope).weight
        return Contender(request.scope, request.tier, weight, self.admission_indexes.get(generation, 0))

    def try_start(self, generation, has_victim):
        def has_room(victims):
            used_count = self.count_used_slots() - sum(victim.slot_count for victim in victims)
            return used_count + generation.slot_count <= self.slot_count

        if self.count_used_slots() >= self.window_size and not has_victim:
            return False
        streams = {
            item: self.describe_generation(item) for item in self.generations if item.state == "running"
        }
        request, counts = (
            self.describe_generation(generation),
            Counter(item.group for item in streams.values()),
        )
        if has_room([]):
            victims = VictimSearch(request, FLEX_TIER, streams, counts).candidates[
                : generation.needs_headroom
            ]
        else:
            search = VictimSearch(request, generation.preemptible_tier, streams, counts)
            if not (self.may_preempt and (victims := search.choose_victims(has_room, lambda *_: True))):
                return False
        for victim in victims:
            victim.state = "preempted"
        generation.state, self.admission_indexes[generation] = "running", len(self.admission_indexes)
        return True

    def refuse_generation(self, generation):
        assert generation.state == "waiting"
        generation.state = "refused"

    def submit_requests(self, scope, count, station=0, is_resume=False, slot_count=1, tier="default"):
        request = StreamRequest(prompt_token_ids=(1,), max_tokens=1, scope=scope, service_tier=tier)
        generations = [FakeGeneration(request, is_resume, slot_count) for _ in range(count)]
        for generation in generations:
            self.generations.append(generation)
            self.queues[station].submit_generation(generation)
        return generations

    def run_for(self, duration_s):
        for _ in range(round(duration_s / TICK_INTERVAL_S)):
            for environment, queue in zip(self.environments, self.queues, strict=True):
                environment.now += TICK_INTERVAL_S
                queue.serve_queue()
                self.deliver_messages()

    def deliver_messages(self):
        for source, message in self.messages[self.delivered_count :] * 2:
            for node_id, network in enumerate(self.networks):
                if node_id != source:
                    network.handlers[type(message)](source, message)
        self.delivered_count = len(self.messages)

    def count_scopes(self, state):
        return Counter(item.request.scope for item in self.generations if item.state == state)


def test_one_key_uses_all_capacity_and_its_excess_is_refused():
    mesh = SlotMesh(20)
    mesh.submit_requests("a", 100)
    assert mesh.queues[0].waiting_count == MAX_QUEUE_LENGTH
    mesh.submit_requests("a", 5, station=1)
    mesh.run_for(MAX_QUEUE_TIME_S + 0.2)
    assert (mesh.count_scopes("running"), mesh.count_scopes("refused")) == ({"a": 20}, {"a": 85})


@pytest.mark.parametrize("station", [0, 1])
def test_waiting_key_preempts_only_the_newest_generations_that_it_needs(station):
    mesh = SlotMesh(20)
    first_generations = mesh.submit_requests("a", 20)
    mesh.submit_requests("b", 3, station)
    for _ in range(5):
        mesh.submit_requests("a", 70)
        mesh.submit_requests("a", 5, station=2, is_resume=True)
        mesh.run_for(1)
    assert mesh.count_scopes("running") == {"a": 17, "b": 3}
    assert [generation.state for generation in first_generations] == ["running"] * 17 + ["preempted"] * 3


def test_overloading_keys_converge_to_similar_shares_and_stay_there():
    mesh = SlotMesh(30)
    for second in range(30):
        for station, scope in enumerate("abc"):
            mesh.submit_requests(scope, 40, station)
        mesh.run_for(1)
        if second == 14:
            preempted_counts = mesh.count_scopes("preempted")
    assert all(8 <= mesh.count_scopes("running")[scope] <= 12 for scope in "abc")
    assert mesh.count_scopes("preempted") == preempted_counts


def test_free_slot_goes_to_the_key_with_the_fewest_generations_on_all_stations():
    mesh = SlotMesh(4)
    running = mesh.submit_requests("a", 3, station=1) + mesh.submit_requests("b", 1)
    mesh.run_for(1)
    waiting = mesh.submit_requests("a", 1) + mesh.submit_requests("b", 1)
    running[0].state = "finished"
    waiting += mesh.submit_requests("a", 1, is_resume=True)
    mesh.run_for(0.1)
    assert [generation.state for generation in waiting] == ["waiting", "running", "waiting"]
    running[1].state = "finished"
    mesh.run_for(0.1)
    assert [generation.state for generation in waiting] == ["waiting", "running", "running"]


def test_large_request_preempts_until_it_fits():
    mesh = SlotMesh(20)
    mesh.submit_requests("a", 60)
    mesh.submit_requests("b", 1, station=1, slot_count=3)
    mesh.run_for(MAX_QUEUE_TIME_S)
    assert mesh.count_scopes("running") == {"a": 17, "b": 1}


def test_requests_that_never_fit_preempt_nothing():
    mesh = SlotMesh(20)
    mesh.submit_requests("a", 20)
    for _ in range(9):
        mesh.submit_requests("b", 50, slot_count=21)
        mesh.run_for(1)
    assert mesh.count_scopes("running")["a"] == 20
    mesh.submit_requests("c", 1)
    mesh.run_for(ROUND_INTERVAL_S + 0.1)
    assert mesh.count_scopes("running")["c"] == 1


@pytest.mark.parametrize(("request_count", "expected_types"), [(5, set()), (9, {CapacityShortage})])
def test_stations_without_keys_report_only_a_shortage(request_count, expected_types):
    mesh = SlotMesh(5)
    mesh.submit_requests("", request_count)
    mesh.run_for(2)
    assert {type(message) for _, message in mesh.messages} == expected_types
    mesh.run_for(MAX_QUEUE_TIME_S + 0.2 - 2)
    message_count = len(mesh.messages)
    assert message_count <= (MAX_QUEUE_TIME_S - SHORTAGE_DELAY_S) / ROUND_INTERVAL_S + 1
    assert all(station == 0 for station, _ in mesh.messages)
    mesh.run_for(2)
    assert len(mesh.messages) == message_count


@pytest.mark.parametrize("first_scope", "ab")
def test_keys_share_by_weight_and_then_preempt_no_more(first_scope):
    mesh = SlotMesh(40, Account("a", weight=3), Account("b"))
    mesh.submit_requests(first_scope, 40, station=2)
    preempted_counts = []
    for _ in range(30):
        mesh.submit_requests("a", 10)
        mesh.submit_requests("b", 10, station=1)
        mesh.run_for(1)
        preempted_counts.append(mesh.count_scopes("preempted"))
    running = mesh.count_scopes("running")
    assert running.total() == 40 and 28 <= running["a"] <= 32
    assert preempted_counts[15] == preempted_counts[-1]


def test_max_streams_covers_all_stations_and_preempts_nobody():
    mesh = SlotMesh(20, Account("a", max_streams=3))
    mesh.submit_requests("b", 17)
    first, *_ = mesh.submit_requests("a", 4)
    mesh.run_for(1)
    mesh.submit_requests("a", 2, station=1)
    mesh.run_for(MAX_QUEUE_TIME_S + 0.2)
    assert (mesh.count_scopes("rate_limit_exceeded"), mesh.count_scopes("preempted")) == ({"a": 3}, {})
    first.state, mesh.slot_count = "finished", 30
    mesh.submit_requests("a", 2, station=2)
    mesh.run_for(2)
    assert mesh.count_scopes("running") == {"a": 3, "b": 17}


def test_tokens_per_day_refuses_new_requests_and_no_resume():
    mesh = SlotMesh(20, Account("a", tokens_per_day=100), Account("b", tokens_per_day=101))
    mesh.accounts.daily_token_counts = {"a": 100, "b": 100}
    for scope, is_resume in (("a", False), ("a", True), ("b", False)):
        mesh.submit_requests(scope, 1, is_resume=is_resume)
    assert [item.state for item in mesh.generations] == ["insufficient_quota", "running", "running"]


@pytest.mark.parametrize(("token_count", "expected"), [(59, "running"), (60, "insufficient_quota")])
def test_other_choices_must_fit_in_the_rest_of_tokens_per_day(token_count, expected):
    mesh = SlotMesh(20, Account("a", tokens_per_day=100))
    mesh.accounts.daily_token_counts = {"a": 40}
    request = StreamRequest(
        prompt_token_ids=(1,), max_tokens=999, scope="a", other_choices_token_count=token_count
    )
    mesh.queues[0].submit_generation(generation := FakeGeneration(request, False, 1))
    assert generation.state == expected


def test_tokens_per_day_spares_the_later_choices_of_an_admitted_request():
    mesh = SlotMesh(20, Account("a", tokens_per_day=100))
    mesh.accounts.daily_token_counts = {"a": 100}
    request = StreamRequest(prompt_token_ids=(1,), max_tokens=1, scope="a", choice_index=8)
    mesh.queues[0].submit_generation(generation := FakeGeneration(request, False, 1))
    assert generation.state == "running"


@pytest.mark.parametrize(
    ("totals", "expected"), [({}, "running"), ({"a": 100}, "insufficient_quota"), (None, "store_unavailable")]
)
def test_key_with_tokens_per_day_waits_until_the_station_knows_its_usage(totals, expected):
    mesh = SlotMesh(20, Account("a", tokens_per_day=100), Account("b"))
    others, (limited,) = mesh.submit_requests("b", 9), mesh.submit_requests("a", 1)
    mesh.run_for(1)
    assert limited.state == "waiting"
    mesh.accounts.daily_token_counts = totals
    mesh.run_for(MAX_QUEUE_TIME_S)
    assert (limited.state, {other.state for other in others}) == (expected, {"running"})


def test_preempted_slot_does_not_go_to_a_heavier_key_at_another_station():
    mesh = SlotMesh(4)
    mesh.submit_requests("a", 2)
    mesh.submit_requests("b", 30, station=0)
    mesh.submit_requests("light", 1, station=2)
    mesh.run_for(1)
    assert mesh.count_scopes("running")["light"] == mesh.count_scopes("preempted").total() == 1


def test_flex_requests_leave_headroom_and_neither_preempt_nor_report_a_shortage():
    mesh = SlotMesh(20)
    mesh.submit_requests("a", 30, tier="flex")
    assert mesh.count_scopes("running") == {"a": 10}
    mesh.submit_requests("b", 10, station=1)
    mesh.submit_requests("c", 5, station=2, tier="flex")
    mesh.run_for(MAX_QUEUE_TIME_S + 0.2)
    assert mesh.count_scopes("running") == {"a": 2, "b": 10}
    assert mesh.count_scopes("refused") == {"a": 20, "c": 5}
    assert not any(isinstance(message, CapacityShortage) for _, message in mesh.messages)


@pytest.mark.parametrize("station", [0, 1])
def test_flex_request_waits_while_another_request_waits_at_any_station(station):
    mesh = SlotMesh(20)
    (oversized,) = mesh.submit_requests("a", 1, station, slot_count=21)
    mesh.run_for(SHORTAGE_DELAY_S + ROUND_INTERVAL_S + 0.1)
    (flex,) = mesh.submit_requests("b", 1, tier="flex")
    mesh.run_for(1)
    assert (oversized.state, flex.state) == ("waiting", "waiting")
    mesh.run_for(1.8)
    assert (oversized.state, flex.state) == ("refused", "running")


def test_full_queue_refuses_flex_requests_first():
    mesh = SlotMesh(1)
    mesh.submit_requests("a", 1)
    mesh.submit_requests("b", 5, tier="flex")
    mesh.submit_requests("a", MAX_QUEUE_LENGTH)
    assert mesh.count_scopes("refused") == {"b": 5}


def test_flex_requests_leave_their_key_half_of_its_max_streams():
    mesh = SlotMesh(100, Account("a", max_streams=4))
    mesh.submit_requests("a", 10, tier="flex")
    assert mesh.count_scopes("running") == {"a": 2}
    assert [each.state for each in mesh.submit_requests("a", 2)] == ["running"] * 2
    assert not mesh.queues[0].has_limited_request("a")
