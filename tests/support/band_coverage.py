"""Counts the rare situations that the fault seeds on bands must reach. It changes no result."""

from collections import Counter, defaultdict
from itertools import chain

from orbitmesh.protocol.decode_messages import GroupHandoff, RoutedShare
from orbitmesh.protocol.holder_messages import HoldRows, WorkerChain
from orbitmesh.protocol.prefill_messages import PrefillChunk
from orbitmesh.protocol.scheduler_messages import Placements
from orbitmesh.routing.network import Network
from orbitmesh.satellite.bands.decode.group_repair import GroupRepair
from orbitmesh.satellite.bands.decode.pass_output import PassOutput
from orbitmesh.satellite.bands.held_runs import HeldRuns
from orbitmesh.satellite.kv.kv_cache import MEMORY_FULL, KvCache
from orbitmesh.station.bands.generation.generation import BandGeneration, Phase
from orbitmesh.station.bands.kv.remote_replica import RemoteReplica
from orbitmesh.station.bands.prefill.job import PrefillJob
from orbitmesh.station.bands.prefill.layout import PipelineLayout
from orbitmesh.station.bands.scheduler.lane_allocator import LaneAllocator
from orbitmesh.station.bands.scheduler.scheduler_host import HEARTBEAT_INTERVAL_S
from tests.support.cell_faults import create_cell_map

SITUATIONS = frozenset(
    {
        *("group of 2", "group of 3", "change within a stage", "slide", "fork", "share over a detour"),
        *("stale mirror", "full KV memory", "change of lane", "change of epoch"),
        *(f"{kind} stream {event}" for kind in ("sampled", "constrained") for event in ("slides", "resumes")),
        *("third member joins", "third member leaves", "third member dies"),
        *("lost scheduler", "two schedulers"),
        *("killed worker", "paused worker", "duplicated chunk", "replaced worker"),
        *("lost stop", "lost first stop", "scheduler lost during a prompt"),
    }
)
REPLICA_SITUATIONS = frozenset(
    {
        *("token on a replica", "token on a replica in a rollout", "move from a replica"),
        *("replica as a source only", "replica of another station", "lost replica", "lane and replica lost"),
        *("replica catches up", "replayed tail", "prefilled tail"),
    }
)
CELL_SITUATIONS = frozenset(
    {
        *("streams in several cells", "schedulers on several stations", "lost scheduler", "two schedulers"),
        *("decoding stream changes its cell", "stream without a pass changes its cell", "slots in two cells"),
    }
)


class BandCoverage:
    def __init__(self, monkeypatch, run):
        self.counts = Counter()
        self._cluster = run.cluster
        self._cell_map = create_cell_map(run.cluster)
        self._groups, self._chunk_keys = {}, set()
        self._scheduler_times = defaultdict(dict)
        """By cell and station, when it last sent a placement."""
        for owner, name, observer in (
            (GroupRepair, "regroup_pass", self._observe_regroup),
            (PassOutput, "take_next_pass", self._observe_next_pass),
            (BandGeneration, "_start_decoding", self._observe_first_pass),
            (BandGeneration, "_fail_over", self._observe_failover),
            (BandGeneration, "_handle_token", self._observe_token),
            (BandGeneration, "_restart_prefill", self._observe_rebuild),
            (BandGeneration, "_record_route_change", self._observe_route_change),
            (BandGeneration, "handle_placement", self._observe_placement),
            (RemoteReplica, "close_run", self._observe_replica_end),
            (LaneAllocator, "complete_move", self._observe_move),
            (PrefillJob, "_record_losses", self._observe_losses),
            (PipelineLayout, "adopt_pipeline", self._observe_adoption),
            (HeldRuns, "fetch_rows", self._observe_fetch),
            (KvCache, "acquire_stream", self._observe_acquisition),
            (KvCache, "record_tokens", self._observe_growth),
            (Network, "send", self._observe_send),
            (Network, "_dispatch_message", self._observe_delivery),
        ):
            monkeypatch.setattr(owner, name, wrap_method(getattr(owner, name), observer))

    def _get_state(self, node):
        return self._cluster._faults.get_node_state(node)

    def _observe_regroup(self, call, _repair, run, route):
        current = run.current
        call()
        if run.handoff.route is route:
            old, new = current.group, route.lane.groups[current.ring]
            self.counts["change within a stage"] += run.handoff.step > current.handoff.step + 1
            if len(old) == len(new) == 2 and route.attempt > 0:
                sampling = run.held.request.sampling
                kind = get_stream_kind(sampling and sampling.options)
                self.counts.update(["slide", f"{kind} stream slides"])
            self.counts["third member joins"] += len(old) < len(new)
            if len(old) > len(new):
                is_dead = any(self._get_state(node) == "killed" for node in set(old) - set(new))
                self.counts["third member dies" if is_dead else "third member leaves"] += 1

    def _observe_next_pass(self, call, _output, run):
        if handoff := call():
            old, new = run.handoff.route, handoff.route
            self.counts.update(f"group of {len(group)}" for group in old.lane.groups)
            self.counts["change of lane"] += old.lane.lane_id != new.lane.lane_id
            self.counts["change of epoch"] += old.lane.band == new.lane.band and old.epoch != new.epoch
        return handoff

    def _observe_first_pass(self, call, generation, _absent_members):
        """A resume is a run that starts after the stream's first token, at the same or another station."""
        kind = get_stream_kind(generation.request.sampling)
        self.counts[f"{kind} stream resumes"] += generation.has_output
        call()

    def _is_any_down(self, groups):
        return any(self._get_state(node) != "running" for node in chain(*groups))

    def _observe_failover(self, call, generation, replica):
        call()
        self.counts["replica as a source only"] += generation._placement.lane != replica
        self.counts["replica of another station"] += not generation.has_token

    def _observe_token(self, call, generation, report):
        self.counts["replayed tail"] += report.token.sequence_number in generation._replayed_positions
        if generation._placement.is_failover and report.token.sequence_number == len(generation.token_ids):
            self.counts["token on a replica"] += 1
            self.counts["token on a replica in a rollout"] += (
                generation._services.directory.is_rollout_pending
            )
        call()

    def _observe_rebuild(self, call, generation):
        """The call itself may fail over, and then nothing is rebuilt."""
        replica = generation._replicas.remote.get_complete_lane() or generation._placement.lane
        is_replica = generation._placement.is_failover or replica != generation._placement.lane
        call()
        if is_replica and generation.phase is Phase.PREFILLING:
            has_rows = generation._replicas.source is not None
            self.counts["prefilled tail"] += has_rows
            self.counts["lane and replica lost"] += not has_rows and self._is_any_down(replica.groups)

    def _observe_route_change(self, call, _generation, previous, route):
        self.counts["decoding stream changes its cell"] += self._get_cell(previous.lane) != self._get_cell(
            route.lane
        )
        call()

    def _observe_placement(self, call, generation, placement):
        previous, lane = generation._placement, generation.get_decoding_lane()
        if previous and self._get_cell(previous.lane) != self._get_cell(placement.lane):
            self.counts["stream without a pass changes its cell"] += lane is None
            self.counts["slots in two cells"] += len(self._find_slot_cells(generation.key)) > 1
        call()

    def _get_cell(self, lane):
        return self._cell_map.get_cell(lane.groups[0][0])

    def _find_slot_cells(self, key):
        stations = filter(None, map(self._cluster.get_node, self._cluster.nodes.stations))
        backends = filter(None, (station._generator._backend for station in stations))
        return {
            cell
            for backend in backends
            for cell, host in enumerate(backend._hosts)
            if host._scheduler
            and any(key in items and items[key].lane for items in host._scheduler._streams.values())
        }

    def _observe_replica_end(self, call, remote, *_):
        route = remote.get_route()
        self.counts["lost replica"] += bool(route) and self._is_any_down(route.groups)
        call()

    def _observe_move(self, call, _allocator, stream):
        self.counts["move from a replica"] += stream.lane.is_failover and bool(
            stream.requirements.ready_holders
        )
        call()

    def _observe_losses(self, call, job, lost, previous_plan):
        """A stop counts if it is down, and its prompt has unfinished positions."""
        down = {worker for worker in lost if self._get_state(worker) != "running"}
        if job.row_count < len(job._request.token_ids):
            self.counts["lost first stop"] += previous_plan.workers[0] in down
            self.counts["lost stop"] += bool(
                down.intersection(previous_plan.workers) - {previous_plan.workers[0]}
            )
        call()

    def _observe_adoption(self, call, _layout, _model, workers):
        times = self._scheduler_times[self._cell_map.get_cell(workers[0])]
        is_lost = bool(times) and self._get_state(max(times, key=times.get)) != "running"
        self.counts["scheduler lost during a prompt"] += is_lost
        return call()

    def _observe_fetch(self, call, _held, run, *_):
        situation = "replica catches up" if run.request.is_replica else "stale mirror"
        self.counts[situation] += run.request.prefill is None and run.row_copy is None
        call()

    def _observe_acquisition(self, call, *_):
        self.counts["full KV memory"] += (stream := call()) is None
        return stream

    def _observe_growth(self, call, *_):
        self.counts["full KV memory"] += (error := call()) is MEMORY_FULL
        return error

    def _observe_send(self, call, network, destination, message, *_):
        if isinstance(message, GroupHandoff):
            route = message.route
            key = (message.run_id, message.position, route.version, route.attempt)
            self.counts["fork"] += self._groups.setdefault(key, route.lane.groups) != route.lane.groups
        elif isinstance(message, PrefillChunk) and (state := self._get_state(destination)) != "running":
            self.counts[f"{state} worker"] += 1
        elif isinstance(message, RoutedShare):
            self.counts["share over a detour"] += not network.is_link_usable(destination)
        elif isinstance(message, WorkerChain) and isinstance(message.request, HoldRows):
            self.counts["replaced worker"] += any(message.request.prefill.earlier_workers)
        elif isinstance(message, Placements) and message.placements:
            self._record_scheduler(message.cell, network._environment.node_id)
        return call()

    def _record_scheduler(self, cell, station):
        times, now = self._scheduler_times[cell], self._cluster.now
        previous = max(times, key=times.get, default=station)
        if previous != station and self._get_state(previous) == "killed":
            self.counts["lost scheduler"] += 1
        elif previous != station:
            self.counts["two schedulers"] += now < times[previous] + HEARTBEAT_INTERVAL_S
        times[station] = now
        leaders = [max(items, key=items.get) for items in self._scheduler_times.values() if items]
        self.counts["streams in several cells"] += len(leaders) > 1
        self.counts["schedulers on several stations"] += len(set(leaders)) > 1

    def _observe_delivery(self, call, network, _sender, message):
        if isinstance(message, PrefillChunk):
            key = (network._environment.node_id, message.run_id, message.position, message.task)
            self.counts["duplicated chunk"] += key in self._chunk_keys
            self._chunk_keys.add(key)
        call()


def get_stream_kind(sampling):
    if sampling and sampling.grammar:
        return "constrained"
    return "sampled" if sampling and sampling.temperature else "greedy"


def wrap_method(method, observer):
    """observer gets a function that makes the original call, then the call's positional arguments."""
    return lambda *arguments, **options: observer(lambda: method(*arguments, **options), *arguments)
