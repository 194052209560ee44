"""What the members of a lane have replied to a run's OpenRun, and whether the run can start."""

import math

from orbitmesh.placement.plan import LanePlan, Stage
from orbitmesh.protocol.lane_messages import RunOpened
from orbitmesh.protocol.timeouts import MEMBER_TIMEOUT_S, RESEND_INTERVAL_S


class RunOpening:
    def __init__(self, plan: LanePlan, sufficient_row_count: int, now: float) -> None:
        """A member that has sufficient_row_count rows is ready even if it is still copying."""
        self._plan = plan
        self._sufficient_row_count = sufficient_row_count
        self._open_time = now
        self._replies: dict[int, RunOpened] = {}
        self._reply_times: dict[int, float] = {}
        self.rejections: set[int] = set()

    @property
    def has_all_rows(self) -> bool:
        """Whether every member is ready. One that gave up its copy is not."""
        return self.has_all_replies and all(
            reply.row_count >= self._sufficient_row_count for reply in self._replies.values()
        )

    @property
    def has_all_replies(self) -> bool:
        return len(self._replies) == len(self._plan.stage_indexes)

    @property
    def has_all_stages(self) -> bool:
        return all(not self._replies.keys().isdisjoint(stage.members) for stage in self._plan.stages)

    @property
    def row_count(self) -> int:
        """The number of leading positions whose rows some member of every stage holds."""
        return min(map(self._get_row_count, self._plan.stages))

    def record_reply(self, member: int, reply: RunOpened, now: float) -> None:
        self._reply_times[member] = now
        if not self._is_finished(member):
            self._replies[member] = reply

    def is_copying(self, member: int) -> bool:
        return member in self._replies and self._replies[member].is_copying

    def is_reply_overdue(self, member: int, now: float) -> bool:
        reply_time = self._reply_times.get(member, -math.inf)
        return not self._is_finished(member) and now - reply_time > RESEND_INTERVAL_S

    def has_failed_stage(self, now: float) -> bool:
        return any(
            not any(self._is_finished(member) or self._is_pending(member, now) for member in stage.members)
            for stage in self._plan.stages
        )

    def has_pending_member(self, now: float) -> bool:
        return any(self._is_pending(member, now) for member in self._plan.stage_indexes)

    def has_quorum(self, now: float) -> bool:
        """Return whether every stage has enough rows, or all the rows that its members could copy."""
        return all(self._is_stage_ready(stage, now) for stage in self._plan.stages)

    def describe_stages(self) -> str:
        """Return the row count or the state of each member, by stage."""
        return ", ".join(
            f"stage {index} ({' '.join(map(self._describe_member, stage.members))})"
            for index, stage in enumerate(self._plan.stages)
        )

    def _is_stage_ready(self, stage: Stage, now: float) -> bool:
        members = [member for member in stage.members if member in self._replies]
        if members and self._get_row_count(stage) >= self._sufficient_row_count:
            return True
        is_copying = any(self._is_pending(member, now) for member in members)
        return not is_copying and any(map(self._is_finished, members))

    def _get_row_count(self, stage: Stage) -> int:
        replies = filter(None, map(self._replies.get, stage.members))
        return max((reply.row_count for reply in replies), default=0)

    def _is_finished(self, member: int) -> bool:
        return member in self._replies and not self._replies[member].is_copying

    def _is_pending(self, member: int, now: float) -> bool:
        is_responsive = now - self._reply_times.get(member, self._open_time) <= MEMBER_TIMEOUT_S
        return is_responsive and not self._is_finished(member) and member not in self.rejections

    def _describe_member(self, member: int) -> str:
        reply = self._replies.get(member)
        if member in self.rejections:
            return f"{member}=rejected"
        if reply is None:
            return f"{member}=silent"
        return f"{member}={reply.row_count}{'+' if reply.is_copying else ''}"
