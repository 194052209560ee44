"""A mock of the satellites of bands, against which stations and schedulers run unchanged.

Only the satellites that have a ground link are nodes. They run the real link layer, and pass each packet to
one MockFleet, which replies for every satellite after fixed delays. It computes nothing and has no queues.
"""

import math
from collections import defaultdict
from dataclasses import dataclass
from random import Random

import numpy as np

from orbitmesh.model.steps import get_attention_step
from orbitmesh.model.text.vocabulary import create_prompt
from orbitmesh.protocol.codec import decode_message, encode_message
from orbitmesh.protocol.control_messages import ReadinessQuery, ReadinessReply
from orbitmesh.protocol.decode_messages import GroupHandoff, Route, RouteUpdate
from orbitmesh.protocol.holder_messages import HoldRows, RowsHeld, WorkerChain
from orbitmesh.protocol.link_messages import LINK_REPORT_INTERVAL_S, LinkReport
from orbitmesh.protocol.message import Bundle, LazyMessage
from orbitmesh.protocol.run_messages import CloseRun, PrefillProgress, TokenReport
from orbitmesh.protocol.streams import Token
from orbitmesh.routing.counters import RoutingCounters
from orbitmesh.routing.frames import Packet, decode_packet
from orbitmesh.routing.link import Link
from orbitmesh.routing.link_functions import compile_link_functions
from orbitmesh.runtime.common.deployment import Deployment
from orbitmesh.satellite.bands.prefill.progress import REPORT_INTERVAL_S, REPORTING_LAYER_COUNT

TOKEN_TIME_S = 0.5
ROUND_TRIP_S = 0.15
ROW_COPY_S = 0.001
PREFILL_POSITION_S = 0.015
PREFILL_LAYER_S = 0.04
LATENESS_S = 0.001
REPORT_GROUP_COUNT = 100


def list_gateways(context, duration_s):
    """Return the satellites that have a ground link in the first duration_s of the emulation."""
    start_time = context.scenario.emulation.start_time_s
    times = np.arange(start_time, start_time + duration_s + 1)
    return {satellite for time in times for _, satellite, _ in context.contact_plan.get_ground_links(time)}


@dataclass(frozen=True)
class MockDeployment(Deployment):
    fleet: "MockFleet"

    def create_node(self, environment):
        if environment.node_id in self.context.nodes.satellites:
            return Gateway(environment, self.context, self.fleet)
        return super().create_node(environment)

    def preload_satellite(self, *_arguments):
        """No satellite has weights."""


class Gateway:
    """The satellite's end of its ground links."""

    def __init__(self, environment, context, fleet):
        self._environment, self._context, self._fleet = environment, context, fleet
        self._locate_packet = compile_link_functions().locate_packet
        self._links = {}

    def handle_link_change(self, neighbor, is_up):
        if neighbor in self._context.nodes.stations:
            self._get_link(neighbor).set_up(is_up)

    def handle_frame(self, station, frame):
        offset = self._locate_packet(frame)
        if self._get_link(station).channel.receive_frame(frame, offset):
            packet = decode_packet(frame, offset)
            self._fleet.handle_payload(station, packet.destination, packet.payload)

    def get_status(self):
        return {}

    def _get_link(self, station):
        if station not in self._links:
            arguments = (self._environment, self._context, station, RoutingCounters())
            self._fleet.links[station][self._environment.node_id] = self._links[station] = Link(
                *arguments, self._resend_packets
            )
        return self._links[station]

    def _resend_packets(self, _link, packets):
        for packet in packets:
            self._fleet.driver.call_at(self._environment.now, self._fleet.send_packet, packet)


@dataclass
class Run:
    route: Route
    position: int
    end_position: int


class MockFleet:
    def __init__(self, context):
        self.links = defaultdict(dict)
        """By station and gateway."""
        self.lost_nodes = set()
        self._context = context
        self._token_ids = context.tokenizer.encode_text(create_prompt(0, 3000, Random(0)))
        layer_count = context.model.shape.layer_count
        self._reporting_layers = [
            0,
            *range(layer_count - 1, 0, -math.ceil(layer_count / REPORTING_LAYER_COUNT)),
        ]
        self._runs = {}
        self._jobs = {}
        self._copies = {}
        """By (run id, satellite), the latest request's number and row count."""
        self._failed_neighbors = {}

    def start(self, driver, report_stations, report_duration_s=ROUND_TRIP_S):
        """driver has the now, call_at and call_node of Simulation.

        report_stations share the link reports, each round of which takes report_duration_s.
        """
        self.driver, self._report_stations, self._report_duration_s = (
            driver,
            report_stations,
            report_duration_s,
        )
        driver.call_at(driver.now + 1, self._report_links)

    def lose_nodes(self, nodes):
        """The caller stops the gateways and the stations among nodes."""
        self.lost_nodes.update(nodes)
        self.driver.call_at(self.driver.now + 1, self._report_links, False)

    def handle_payload(self, station, satellite, payload):
        if satellite in self.lost_nodes:
            return
        match message := decode_message(payload):
            case Bundle():
                for destination, data in message.payloads.items():
                    self.handle_payload(station, destination, data)
            case ReadinessQuery():
                for host in message.hosts:
                    self._reply(station, host, ReadinessReply(message.plan_digest, True, satellite))
            case HoldRows():
                self._start_copy(station, satellite, message)
            case WorkerChain(request=CloseRun()):
                self._jobs.pop(message.request.run_id, None)
            case WorkerChain():
                self._start_job(station, message.request)
            case GroupHandoff() if message.run_id not in self._runs:
                self._runs[message.run_id] = run = Run(message.route, message.position, message.end_position)
                delay_s = self._get_pipeline_delay() if message.is_trailing else 0.0
                time = self.driver.now + ROUND_TRIP_S + delay_s + TOKEN_TIME_S
                self.driver.call_at(time, self._report_token, station, message.run_id, run, time)
            case RouteUpdate() if run := self._runs.get(message.run_id):
                run.route, run.end_position = message.route, max(run.end_position, message.end_position)
            case CloseRun():
                self._copies.pop((message.run_id, satellite), None)
                if (run := self._runs.get(message.run_id)) and satellite in run.route.lane.groups[0]:
                    del self._runs[message.run_id]

    def send_packet(self, packet):
        links = self.links[packet.destination].items()
        usable = [(key, link) for key, link in links if link.is_usable and key not in self.lost_nodes]
        if usable and packet.source not in self.lost_nodes:
            gateway, link = usable[packet.source % len(usable)]
            self.driver.call_node(gateway, link.channel.send_packet, packet)

    def _reply(self, station, satellite, message, delay_s=ROUND_TRIP_S):
        is_lazy = isinstance(message, LazyMessage)
        packet = Packet(satellite, station, encode_message(message), 0, is_lazy=is_lazy)
        self.driver.call_at(self.driver.now + delay_s, self.send_packet, packet)

    def _get_pipeline_delay(self):
        return PREFILL_LAYER_S * self._context.model.shape.layer_count

    def _report_token(self, station, run_id, run, time):
        if self._runs.get(run_id) is not run:
            return
        groups = [set(group) - self.lost_nodes for group in run.route.lane.groups]
        if all(groups) and run.position < run.end_position:
            run.position += 1
            token_id = self._token_ids[run.position % len(self._token_ids)]
            token = Token(run.position, token_id, run.route.epoch, "0123456789abcdef")
            self._reply(station, min(groups[0]), TokenReport(run_id, token, (), LATENESS_S), 0.0)
        time += TOKEN_TIME_S
        self.driver.call_at(time, self._report_token, station, run_id, run, time)

    def _start_copy(self, station, satellite, request):
        key, source = (request.run_id, satellite), request.source
        request_number, held_count = self._copies.get(key, (0, 0))
        if request.request_number < request_number:
            return
        has_source = source and not any(map(self.lost_nodes.issuperset, source.holders.values()))
        row_count = max(source.row_count if has_source else 0, held_count)
        self._copies[key] = request.request_number, row_count
        duration_s = ROW_COPY_S * (row_count - held_count)
        if row_count > held_count and source.awaits_prefill:
            duration_s += self._get_pipeline_delay()
        for delay_s in (*np.arange(0, duration_s - ROUND_TRIP_S, 0.5).tolist(), duration_s):
            is_copying = delay_s < duration_s
            count = (
                held_count + int((row_count - held_count) * delay_s / duration_s) if is_copying else row_count
            )
            total_count = count * len(request.layers)
            reply = RowsHeld(
                request.run_id,
                request.request_number,
                held_count if is_copying else count,
                is_copying,
                total_count,
            )
            self._reply(station, satellite, reply, ROUND_TRIP_S + delay_s)

    def _start_job(self, station, request):
        if request.run_id not in self._jobs:
            for layer in self._reporting_layers:
                time = self.driver.now + ROUND_TRIP_S + PREFILL_LAYER_S * (layer + 1)
                position = request.prefill.start_position + request.prefill.chunk_size
                self.driver.call_at(time, self._report_progress, station, request.run_id, layer, position)
        self._jobs[request.run_id] = request

    def _report_progress(self, station, run_id, layer, position):
        if (request := self._jobs.get(run_id)) is None:
            return
        position = min(position, len(request.token_ids))
        row_count = position if layer == max(self._reporting_layers) else 0
        report = PrefillProgress(run_id, row_count, LATENESS_S, position, get_attention_step(layer))
        self._reply(station, request.prefill.list_holders(layer)[0], report, 0.0)
        if count := min(len(request.token_ids) - position, int(REPORT_INTERVAL_S / PREFILL_POSITION_S)):
            time = self.driver.now + count * PREFILL_POSITION_S
            self.driver.call_at(time, self._report_progress, station, run_id, layer, position + count)

    def _report_links(self, is_periodic=True):
        """Report the random failures of the present snapshot, and the neighbors that are lost."""
        now, plan, settings = self.driver.now, self._context.contact_plan, self._context.scenario.links
        if is_periodic:
            self.driver.call_at(now + LINK_REPORT_INTERVAL_S, self._report_links)
        random = np.random.default_rng(int(now // settings.snapshot_s))
        is_failed = random.random(len(plan.links)) < settings.failure_probability
        is_failed |= np.isin(plan.links, list(self.lost_nodes)).any(axis=1)
        previous, self._failed_neighbors = self._failed_neighbors, defaultdict(tuple)
        for first, second in plan.links[is_failed & np.isfinite(plan.get_link_delays(now))].tolist():
            self._failed_neighbors[first] += (second,)
            self._failed_neighbors[second] += (first,)
        satellites = random.permutation(sorted(previous.keys() | self._failed_neighbors.keys())).tolist()
        for index in range(REPORT_GROUP_COUNT):
            time = now + self._report_duration_s * index / REPORT_GROUP_COUNT
            self.driver.call_at(time, self._send_link_reports, satellites[index::REPORT_GROUP_COUNT])

    def _send_link_reports(self, satellites):
        stations = [key for key in self._report_stations if key not in self.lost_nodes]
        for satellite in satellites:
            failed = self._failed_neighbors.get(satellite, ())
            silent = tuple(key for key in failed if key in self.lost_nodes)
            report = LinkReport(satellite, self.driver.now, failed, silent)
            self._reply(stations[satellite % len(stations)], satellite, report, 0.0)
