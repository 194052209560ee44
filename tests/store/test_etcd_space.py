"""etcd's quota comes from its metrics. test_contract.py reads that of real members."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from orbitmesh.store.etcd import space


@pytest.mark.parametrize(
    ("reply", "quota_bytes"),
    [
        (b"HTTP/1.0 200 OK\r\n\r\netcd_server_quota_backend_bytes 6.7108864e+07\n", 2**26),
        (b"HTTP/1.0 200 OK\r\n\r\netcd_server_quota_backend_bytes -1\n", space.ETCD_DEFAULT_QUOTA_BYTES),
        (b"\0\0\0\4\0\0\0\0\0", space.ETCD_DEFAULT_QUOTA_BYTES),
    ],
    ids=["reported", "disabled", "only gRPC"],
)
def test_quota_is_the_reported_one_or_the_default(monkeypatch, reply, quota_bytes):
    monkeypatch.setattr(space, "CALL_TIMEOUT_S", 60)

    async def send_reply(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(reply)
        writer.close()

    async def read_space():
        async with await asyncio.start_server(send_reply, "127.0.0.1", 0) as server:
            channel = AsyncMock(member_address=f"127.0.0.1:{server.sockets[0].getsockname()[1]}")
            return await space.SpaceReader(channel, None).read_space()

    assert asyncio.run(read_space()).quota_bytes == quota_bytes
