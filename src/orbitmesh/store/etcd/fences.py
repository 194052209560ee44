"""Keeps a member's process from exchanging Raft messages with a process that may hold another history.

Such a process has the same cluster id, and a later term lets it overwrite the log. A member that excludes
store-2 therefore requires the name NONCE.store-2 in the certificate of each peer. The other hosts always have
*.store-2. The host of store-2 adds the name only after it has killed its member, whose next process compares
its disk. etcd reads the certificate at each handshake.
"""

import mmap
import secrets
from collections.abc import Callable, Collection, Sequence

from orbitmesh.store.etcd.members import EtcdMember

_NONCE_BITS = 56


class MemberFences:
    """The launcher creates it before it forks, so it sees the names that its members require."""

    def __init__(
        self,
        members: Sequence[EtcdMember],
        local_members: Collection[EtcdMember],
        write_certificate: Callable[[Collection[str]], None],
    ) -> None:
        self._members = members
        self._remote_members = [each for each in members if each not in local_members]
        self._write_certificate = write_certificate
        self._fences = memoryview(mmap.mmap(-1, 8 * max(len(members), 1))).cast("Q")
        """By member index: a nonce, and above it a bit for each of _remote_members that is excluded."""
        self._certificate_names = {f"*.{each.name}" for each in self._remote_members}
        if local_members:
            write_certificate(self._certificate_names)

    def create_options(self, member: EtcdMember, excluded_members: Collection[EtcdMember]) -> list[str]:
        """Return the options of the next process of member, and replace the name that it requires."""
        mask = sum((each in excluded_members) << index for index, each in enumerate(self._remote_members))
        fence = mask << _NONCE_BITS | secrets.randbits(_NONCE_BITS) if mask else 0
        self._fences[self._members.index(member)] = fence
        return [f"--peer-cert-allowed-hostname={self._format_name(fence)}"] if fence else []

    def get_required_names(self) -> frozenset[str]:
        return frozenset(self._format_name(fence) for fence in self._fences.tolist() if fence)

    def admit_member(
        self, member: EtcdMember, required_names: Collection[str], kill_member: Callable[[], None]
    ) -> None:
        """Add those of another host's required_names that exclude the local member. Raises OSError."""
        names = {name for name in required_names if member.name in name.split(".")}
        if not names <= self._certificate_names:
            kill_member()
            self._write_certificate(self._certificate_names | names)
            self._certificate_names |= names

    def _format_name(self, fence: int) -> str:
        """A wildcard covers one label, so it matches no name that excludes two members."""
        mask = fence >> _NONCE_BITS
        names = [each.name for index, each in enumerate(self._remote_members) if mask >> index & 1]
        return ".".join([f"{fence:x}", *names])
