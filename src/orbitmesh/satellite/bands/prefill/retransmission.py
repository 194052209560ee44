"""Sends a worker's chunks, keeps them until the run closes, and finds those that must be sent again."""

from collections.abc import Callable, Iterable

from msgspec.structs import replace

from orbitmesh.protocol.prefill_messages import MissingChunks, PrefillChunk, SentChunks
from orbitmesh.routing.network import Network
from orbitmesh.satellite.bands.prefill.prefill_run import ChunkKey, PrefillRun


class ChunkSender:
    def __init__(
        self,
        network: Network,
        runs: dict[int, PrefillRun],
        add_chunks: Callable[[PrefillRun, list[PrefillChunk]], None],
    ) -> None:
        """add_chunks takes back the chunks that their receiver has lost."""
        self._network = network
        self._runs = runs
        self._add_chunks = add_chunks
        network.subscribe(SentChunks, self._report_missing_chunks)
        network.subscribe(MissingChunks, self._resend_missing_chunks)

    def send_chunks(self, run: PrefillRun, chunks: list[PrefillChunk]) -> None:
        """Send each chunk to its worker. Consecutive unstarted chunks are one message."""
        messages: list[PrefillChunk] = []
        for chunk in chunks:
            chunk.version = run.plan.version
            run.seen_keys.discard((chunk.position, chunk.task))  # A later plan may send it back.
            run.sent_chunks[chunk.position, chunk.task] = (run.get_worker(chunk), chunk)
            if (
                messages
                and not (chunk.task or messages[-1].task)
                and messages[-1].end_position == chunk.position
            ):
                messages[-1] = replace(messages[-1], end_position=chunk.end_position)
            else:
                messages.append(chunk)
        for message in messages:
            self._network.send(run.get_worker(message), message)

    def resend_lost_chunks(self, run: PrefillRun) -> None:
        """Call after each new plan."""
        plan = run.plan
        if not plan.losses and plan.awaited_position < 0:
            return
        loss_versions = dict(plan.losses)
        lost_keys: list[ChunkKey] = []
        unconfirmed_keys: dict[int, list[ChunkKey]] = {}
        for key in sorted(run.sent_chunks):
            receiver, message = run.sent_chunks[key]
            if message.version < loss_versions.get(receiver, 0):
                lost_keys.append(key)
            elif plan.awaited_position >= 0 and message.version < plan.version:
                # A relay that link failures cut off loses its packets, and no worker is lost with it.
                unconfirmed_keys.setdefault(receiver, []).append(key)
        self._resend_chunks(run, lost_keys)
        for receiver, keys in unconfirmed_keys.items():
            self._network.send(receiver, SentChunks(run.held.run_id, plan.version, keys))

    def _resend_chunks(self, run: PrefillRun, keys: Iterable[ChunkKey]) -> None:
        self._add_chunks(run, [replace(run.sent_chunks.pop(key)[1]) for key in keys])

    def _report_missing_chunks(self, sender: int, message: SentChunks) -> None:
        """The list takes the route of its chunks, so those that are only late have arrived before it."""
        if run := self._runs.get(message.run_id):
            keys = [key for key in message.keys if key not in run.seen_keys and key not in run.sent_chunks]
            if keys:
                self._network.send(sender, MissingChunks(message.run_id, message.version, keys))

    def _resend_missing_chunks(self, _sender: int, message: MissingChunks) -> None:
        if run := self._runs.get(message.run_id):
            sent, keys = run.sent_chunks, dict.fromkeys(message.keys)
            self._resend_chunks(
                run, [key for key in keys if key in sent and sent[key][1].version < message.version]
            )
