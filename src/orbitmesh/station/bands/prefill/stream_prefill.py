"""The station's side of prefill: computes the rows that a stream's KvReplicaSet lacks, in successive jobs."""

from collections.abc import Collection

from orbitmesh.protocol.holder_messages import HolderAbsent, RowsHeld
from orbitmesh.protocol.kv_messages import RowSource
from orbitmesh.protocol.prefill_messages import Workers
from orbitmesh.protocol.run_messages import PrefillProgress, PromptLogprobs, RunRejected
from orbitmesh.protocol.scheduler_messages import Placement
from orbitmesh.station.bands.kv.replica_set import KvReplicaSet
from orbitmesh.station.bands.prefill.job import PrefillJob
from orbitmesh.station.bands.prefill.prefix_wait import PrefixWait
from orbitmesh.station.bands.run_directory import ReplyHandler, RunOwner, RunReply
from orbitmesh.station.bands.services import BandServices


class StreamPrefill:
    """A job stays open until the lane's members have its rows, so that it can recompute a lost layer."""

    def __init__(
        self, services: BandServices, owner: RunOwner, replicas: KvReplicaSet, handle_reply: ReplyHandler
    ) -> None:
        """handle_reply gets the workers' replies, and passes them to record_reply."""
        self.job_number = 0
        """See StreamRequirements."""
        self.cached_count = len(owner.token_ids) - 1
        """The leading rows that no job has computed."""
        self._services = services
        self._owner = owner
        self._replicas = replicas
        self._handle_reply = handle_reply
        self._job: PrefillJob | None = None
        self._first_job_token_count = self._first_job_position = 0
        """Of the first job since the last token. The positions before its start are new work too."""
        self._wait = PrefixWait(services, owner, replicas)
        self._wait.update_wait()

    @property
    def awaited_count(self) -> int:
        """The leading rows that were not cached at the start, and that other prompts have computed."""
        return self._wait.taken_count

    def count_own_positions(self) -> int:
        """Return the rows that are missing or may be, without those that another prompt is computing."""
        if awaited_count := self._wait.count_awaited_rows():
            return self._replicas.count_missing_rows() - awaited_count
        return self._replicas.count_missing_rows() + self._replicas.count_unverified_rows()

    def list_satellites(self) -> list[int]:
        return self._job.list_workers() if self._job else []

    def list_finished_counts(self) -> tuple[int, ...]:
        return self._job.list_finished_counts() if self._job else ()

    def is_intermediate(self, report: PrefillProgress) -> bool:
        """Only the first layer, the last one and a lost one end something for which the stream waits."""
        last_layer = self._services.context.model.shape.layer_count - 1
        has_loss = self._job is None or self._job.loss_count > 0
        return 0 < report.step // 2 < last_layer and not has_loss

    def get_final_source(self) -> RowSource | None:
        """After the loss of a layer there is none, because only an ordinary copy reports further losses."""
        if self._job is None or self._job.has_lost_layer(self._services.lost_satellites):
            return None
        return self._job.get_final_source()

    def advance_job(self, placement: Placement) -> bool:
        """Start a job on the placement's workers, or follow their changes. Return whether it has finished."""
        if self._wait.update_wait():
            if self._job:
                self.cached_count = len(self._owner.token_ids) - 1
                self.close_job()
                self.release_workers()
                self._owner.report_change()
            return False
        if self._job is None and not self._replicas.count_missing_rows():
            return True
        workers = placement.workers if placement.job_number == self.job_number else ()
        if workers and self._job is None:
            self._job = self._create_job(workers)
            self._wait.announce_job(self._job.get_source)
        if (job := self._job) is None:
            return False
        if not self._is_job_needed(job, placement):
            return True
        if workers:
            if failed_workers := job.find_workers(self._services.lost_satellites).difference(workers):
                self._record_failover(failed_workers)
                self._replicas.restart_copies(failed_workers)
            job.replace_workers(workers, self._services.lost_satellites)
            if job.row_count > job.start_position:
                self._replicas.record_computed_rows(job.get_source())
        return False

    def repair_job(self, placement: Placement) -> bool:
        """Recompute the finished layers that the lane cannot copy. Return whether an open job has work."""
        if (job := self._job) is None:
            return False
        if job.row_count >= len(self._owner.token_ids) - 1:
            layers = self._replicas.find_refused_layers(placement, job.row_count)
            job.rebuild_layers(layers, self._services.lost_satellites)
        return self._is_job_needed(job, placement)

    def record_reply(self, satellite: int, reply: RunReply) -> bool:
        """Take a reply from the open job's workers, and return whether it has caused restart_job."""
        job = self._job
        assert job is not None
        if isinstance(reply, RunRejected):
            self._replicas.report_rejection(satellite, reply)
            self.restart_job([satellite])
        elif isinstance(reply, HolderAbsent):
            job.record_absences({satellite})
        elif isinstance(reply, RowsHeld):
            self._record_copy(job, satellite, reply.total_row_count)
            if self._replicas.source and not reply.is_copying and job.find_workers([satellite]):
                # The source lacks some of the rows after which the job has started.
                self._replicas.truncate_source(reply.row_count)
                self.restart_job()
        elif isinstance(reply, PrefillProgress | PromptLogprobs):
            self._record_report(job, satellite, reply)
        return self._job is None

    def repeat_requests(self, expects_reports: bool) -> None:
        """Call periodically. expects_reports is False while the job only keeps its rows for the lane."""
        if self._job:
            now = self._services.environment.now
            self._job.renew_leases(now)
            if expects_reports:
                self._job.repeat_plan_if_silent(now - self._services.window.host_delay_s)

    def restart_job(self, failed_workers: Collection[int] = ()) -> None:
        """Ask for new workers, which copy the finished rows from the old ones or from the lane."""
        self._record_failover(failed_workers)
        self._wait.disable_waiting()
        self._replicas.merge_sources(failed_workers)
        self.close_job()
        self.release_workers()

    def release_workers(self) -> None:
        """Have the scheduler free the present workers, and choose new ones if rows are missing."""
        self.job_number += 1

    def close_job(self, is_handover: bool = True) -> None:
        if self._job:
            self._job.close(self._services.lost_satellites, is_handover)
        self._job = None
        self._wait.withdraw_job()

    def suspend_job(self) -> None:
        """Close the job, and keep its finished rows cached for a resume."""
        if self._job:
            self.close_job(is_handover=not self._replicas.announce_source())

    def _is_job_needed(self, job: PrefillJob, placement: Placement) -> bool:
        """Until the members have all rows, job can recompute a lost layer alone. A new one repeats all."""
        row_count = len(self._owner.token_ids) - 1
        return job.row_count < row_count or (
            job.has_lost_layer(self._services.lost_satellites)
            and not self._replicas.have_members_rows(placement, row_count)
        )

    def _create_job(self, workers: Workers) -> PrefillJob:
        owner, source = self._owner, self._replicas.source
        owner.record_activity()
        start_position = source.row_count if source else 0
        self.cached_count = min(self.cached_count, start_position)
        if self._first_job_token_count != len(owner.token_ids):
            self._first_job_token_count, self._first_job_position = len(owner.token_ids), start_position
        callbacks = (self._handle_reply, self._replicas.get_lane_source)
        return PrefillJob(self._services, owner, owner.token_ids[:-1], source, workers, *callbacks)

    def _record_copy(self, job: PrefillJob, satellite: int, row_count: int) -> None:
        if job.progress.record_count(satellite, row_count):
            self._owner.record_activity()
        if (stop := job.find_stop(satellite)) is not None:
            self._owner.record_progress(("worker", stop), row_count)

    def _record_report(
        self, job: PrefillJob, satellite: int, report: PrefillProgress | PromptLogprobs
    ) -> None:
        owner, row_count = self._owner, job.row_count
        if isinstance(report, PromptLogprobs):
            owner.prompt_logprobs.record_report(report)
        else:
            job.record_progress(satellite, report.step // 2, report.position)
        if job.row_count > row_count:
            self._replicas.record_computed_rows(job.get_source())
            owner.record_activity()
            owner.record_progress("positions", job.row_count)
        # No position can finish while a lost worker has no replacement.
        if isinstance(report, PrefillProgress) and not job.find_workers(self._services.lost_satellites):
            if job.progress.record_count((report.step, job.loss_count), report.position):
                owner.record_activity()
            is_prefix = report.position <= self._first_job_position
            owner.record_progress(("step", report.step, is_prefix), report.position)

    def _record_failover(self, workers: Collection[int]) -> None:
        if workers:
            names = self._services.context.nodes.join_names(sorted(workers))
            self._owner.record_event("failover", f"without workers {names}")
