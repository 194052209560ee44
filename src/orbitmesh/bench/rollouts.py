"""The models of a history's streams, and the figures of its rollout."""

from collections import Counter
from collections.abc import Sequence
from typing import Any

from orbitmesh.bench.history import History, RequestRecord
from orbitmesh.errors import UsageError
from orbitmesh.model.checkpoint.loading import Checkpoint, load_checkpoint


def load_models(history: History, checkpoints: Sequence[Checkpoint]) -> dict[str, Checkpoint]:
    """Return checkpoints, and the cluster's other models that made a stream, by system_fingerprint."""
    models = {checkpoint.identity.get_fingerprint(): checkpoint for checkpoint in checkpoints}
    used = {fingerprint for request in history.requests for fingerprint in request.fingerprints}
    for fingerprint in sorted(used.intersection(history.footer.model_sources).difference(models)):
        source = history.footer.model_sources[fingerprint]
        models[fingerprint] = load_checkpoint(source)
        if (actual := models[fingerprint].identity.get_fingerprint()) != fingerprint:
            raise UsageError(
                f"model {source} has system_fingerprint {actual}, and the history was recorded with "
                f"{fingerprint}; give that model with a further --model"
            )
    return models


def get_fingerprint(request: RequestRecord, checkpoint: Checkpoint) -> str:
    """A history before version 4 has only the model checkpoint."""
    return request.fingerprints[0] if request.fingerprints else checkpoint.identity.get_fingerprint()


def summarize_rollout(history: History) -> dict[str, Any] | None:
    """duration_s is None if lanes were still changing at the end. It is as coarse as the samples."""
    if not history.rollouts:
        return None
    first, last = history.rollouts[0], history.rollouts[-1]
    samples = [(item.time_s, item.deployment) for item in history.samples if item.time_s > last.time_s]
    end_times_s = [time_s for time_s, progress in samples if progress and not progress["is_changing_lanes"]]
    return {
        **(history.samples[-1].deployment or {"state": "failed"}),
        "start_s": first.time_s,
        "duration_s": end_times_s[0] - first.time_s if end_times_s else None,
        "stream_counts": Counter(item.fingerprints[0] for item in history.requests if item.fingerprints),
    }
