"""Which streams have each prefix digest."""

from collections.abc import Iterable


class DigestTable:
    """Most digests have one stream. A dict of only those is small, and the garbage collector skips it."""

    def __init__(self) -> None:
        self._single_ids: dict[int, str] = {}
        self._shared_ids: dict[int, dict[str, None]] = {}

    def iterate_streams(self, digest: int) -> Iterable[str]:
        """Return the ids of the streams that have digest, the latest first."""
        stream_id = self._single_ids.get(digest)
        return reversed(self._shared_ids.get(digest, {})) if stream_id is None else (stream_id,)

    def add_stream(self, stream_id: str, digests: Iterable[int]) -> None:
        for digest in digests:
            if digest in self._shared_ids:
                self._shared_ids[digest][stream_id] = None
            elif self._single_ids.setdefault(digest, stream_id) != stream_id:
                self._shared_ids[digest] = dict.fromkeys((self._single_ids.pop(digest), stream_id))

    def remove_stream(self, stream_id: str, digests: Iterable[int]) -> None:
        """digests are those of add_stream."""
        for digest in set(digests):
            if self._single_ids.pop(digest, None) is None:
                del self._shared_ids[digest][stream_id]
                if len(self._shared_ids[digest]) == 1:
                    (self._single_ids[digest],) = self._shared_ids.pop(digest)
