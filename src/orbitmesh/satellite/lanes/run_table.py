"""The runs that stations have opened on this satellite."""

from functools import partial
from math import inf

from msgspec.structs import replace

from orbitmesh.protocol.lane_messages import BackupRequest, Credit, OpenRun, Presence, RunOpened
from orbitmesh.protocol.run_messages import CloseRun, RunRejected
from orbitmesh.satellite.kv.kv_cache import KvCache, get_backup_id
from orbitmesh.satellite.kv.row_transfer import RowTransfers
from orbitmesh.satellite.kv.run_lease import COPY_REPORT_INTERVAL_S, HANDOVER_CACHE_S, RUN_LEASE_S, RunLeases
from orbitmesh.satellite.lanes.executor import Executor
from orbitmesh.satellite.lanes.runner import Services
from orbitmesh.satellite.lanes.state import Run
from orbitmesh.satellite.message_checks import MessageChecks
from orbitmesh.satellite.run_sampler import RunSampler


class RunTable:
    def __init__(self, services: Services) -> None:
        self._environment = environment = services.environment
        self._network = network = services.network
        self._inventory = services.inventory
        self._context = services.context
        self._runs: dict[int, Run] = {}
        self._cache = KvCache(services.context)
        self._checks = MessageChecks(services.context)
        self._transfers = RowTransfers(environment, services.context, network, self._cache)
        self._executor = Executor(services, self._runs, self._cache)
        network.subscribe(OpenRun, self._handle_open)
        network.subscribe(BackupRequest, self._back_up_rows)
        network.subscribe(Credit, self._handle_credit)
        network.subscribe(CloseRun, self._handle_close)
        self._leases = RunLeases(environment, services.context, network, self._cache, self._close_idle_runs)
        services.inventory.switch_handlers.append(self._drop_runs)

    def get_status(self) -> dict[str, int]:
        return {
            "run_count": len(self._runs),
            "pass_count": sum(len(run.visits) for run in self._runs.values()),
            "copied_row_count": self._transfers.copied_row_count,
            **{f"{kind}_pass_total": count for kind, count in self._executor.pass_counts.items()},
            **self._cache.get_status(),
        }

    def _handle_open(self, station: int, request: OpenRun) -> None:
        if self._leases.is_closed(request.credit.run_id, request.request_number):
            return
        if not self._checks.is_valid_open(request, self._cache.get_stream(request.stream_id)):
            self._network.count_malformed_message()
            return
        run = self._runs.get(request.credit.run_id) or self._create_run(station, request)
        if run is None:
            self._network.send(station, RunRejected(request.credit.run_id, request.credit.epoch))
            return
        if request.request_number < run.request.request_number:
            return
        if not self._executor.record_tokens(run, 0, request.token_ids):
            self._close_run(run)
            return
        is_repeated = request is not run.request and request.request_number == run.request.request_number
        run.request = request
        self._handle_credit(station, request.credit)
        if not is_repeated:
            self._copy_rows(run)
        if request.start_position is None:
            self._report_rows(run)
        elif run.stage.first_step == 0 and run.start_request is None:
            run.start_request, run.feed_position = request, request.start_position
            self._executor.feed_prompt(run)

    def _create_run(self, station: int, request: OpenRun) -> Run | None:
        credit, node_id, now = request.credit, self._environment.node_id, self._environment.now
        plan = self._inventory.get_plan(request.lane, credit.epoch, credit.plan_digest)
        if plan is None or plan.model != request.model:
            return None
        if node_id not in plan.stage_indexes or not self._inventory.is_ready(plan):
            return None
        stage = plan.stages[plan.stage_indexes[node_id]]
        layers = plan.get_attention_layers(stage)
        stream = self._cache.acquire_stream(request, layers)
        if stream is None:
            return None
        run = self._runs[credit.run_id] = Run(
            credit.run_id,
            station,
            request,
            credit,
            stream,
            stage,
            member_index=stage.members.index(node_id),
            partner=next((member for member in stage.members if member != node_id), None),
            layers=layers,
            activity_time=now,
            report_time=now,
            is_finished=bytearray(request.row_capacity),
            sampler=None
            if request.sampling is None
            else RunSampler(self._environment, self._context, request.sampling, stream),
        )
        return run

    def _copy_rows(self, run: Run) -> None:
        if run.row_copy:
            run.row_copy.cancel()
        run.row_copy = None
        if source := run.request.source:
            run.row_copy = self._transfers.start_copy(run.stream, source, partial(self._handle_copy, run))

    def _handle_copy(self, run: Run, is_finished: bool) -> None:
        run.activity_time = now = self._environment.now
        if is_finished:
            run.row_copy = None
        if run.request.start_position is None and (
            is_finished or now - run.report_time > COPY_REPORT_INTERVAL_S
        ):
            self._report_rows(run)

    def _back_up_rows(self, _station: int, request: BackupRequest) -> None:
        """Admission does not count these rows, so they are a cache that any run may evict."""
        run, source = self._runs.get(request.run_id), request.source
        if run is None or run.backup_copy:
            return
        if not self._checks.is_valid_backup(request, run.stream):
            self._network.count_malformed_message()
            return
        token_ids = run.stream.read_tokens(0, run.stream.count_known_tokens(source.row_count))
        backup_id = get_backup_id(run.request.stream_id)
        backup = self._cache.acquire_stream(
            replace(run.request, stream_id=backup_id, token_ids=token_ids), list(source.holders)
        )
        if backup is None:
            return
        if backup.record_tokens(0, token_ids):
            source = replace(source, row_count=len(token_ids))
            run.backup_copy = self._transfers.start_copy(backup, source, partial(self._handle_backup, run))
        self._cache.release_stream(backup, self._environment.now + HANDOVER_CACHE_S)

    def _handle_backup(self, run: Run, is_finished: bool) -> None:
        if is_finished:
            run.backup_copy = None

    def _report_rows(self, run: Run) -> None:
        run.report_time = self._environment.now
        row_count, source = run.get_row_count(), run.request.source
        layer_row_count = sum(run.stream.layers[layer].row_count for layer in run.layers)
        self._network.send(
            run.station, RunOpened(run.run_id, row_count, run.row_copy is not None, layer_row_count)
        )
        if run.partner is not None and source and row_count >= source.row_count:
            # A standby member sends nothing else that would end its absence.
            self._network.send(run.partner, Presence(run.run_id, is_present=True))

    def _handle_credit(self, _station: int, credit: Credit) -> None:
        run = self._runs.get(credit.run_id)
        if run and credit.end_position >= run.credit.end_position:
            run.credit = credit
            run.activity_time = self._environment.now
            self._executor.forwarder.start_next_pass(run, is_sharded=False)

    def _handle_close(self, _station: int, request: CloseRun) -> None:
        self._leases.record_close(request)
        if run := self._runs.get(request.run_id):
            self._close_run(run, request.is_handover)

    def _close_run(self, run: Run, is_handover: bool = False) -> None:
        del self._runs[run.run_id]
        for copy in filter(None, (run.row_copy, run.backup_copy)):
            copy.cancel()
        run.row_copy = run.backup_copy = run.start_request = None
        self._executor.drop_visits(run)
        if run.sampler is not None:
            run.sampler.close()
        is_spare = run.member_index != run.run_id % len(run.stage.members)
        self._leases.release_stream(run.stream, is_handover, is_spare)
        if backup := self._cache.get_stream(get_backup_id(run.request.stream_id)):
            backup.expiry_time = min(backup.expiry_time, run.stream.expiry_time)

    def _drop_runs(self) -> None:
        """The runs and rows belong to the previous model."""
        for run in list(self._runs.values()):
            self._close_run(run)
        self._cache.expire_streams(inf)

    def _close_idle_runs(self) -> None:
        for run in list(self._runs.values()):
            if self._environment.now - run.activity_time > RUN_LEASE_S:
                self._close_run(run)
