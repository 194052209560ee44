"""The log probabilities of a prompt's tokens, which satellites report in any order."""

from orbitmesh.model.sampling_options import TokenLogprobs
from orbitmesh.protocol.run_messages import PromptLogprobs


class PromptLogprobTable:
    """Entry p comes from the pass at position p, and is that of the token at p + 1."""

    def __init__(self, size: int) -> None:
        self.entries: list[TokenLogprobs] = []
        """The gapless prefix."""
        self._size = size
        self._later_entries: dict[int, TokenLogprobs] = {}

    @property
    def is_complete(self) -> bool:
        return len(self.entries) == self._size

    def record_report(self, report: PromptLogprobs) -> bool:
        """Return whether entries has grown."""
        previous_count = len(self.entries)
        for position, entry in enumerate(report.logprobs, report.position):
            if len(self.entries) <= position < self._size:
                self._later_entries[position] = entry
        while len(self.entries) in self._later_entries:
            self.entries.append(self._later_entries.pop(len(self.entries)))
        return len(self.entries) > previous_count

    def limit_row_count(self, row_count: int) -> int:
        """Return how many of row_count existing rows need no new pass. KV rows do not yield the entries."""
        return row_count if self.is_complete else min(row_count, len(self.entries))
