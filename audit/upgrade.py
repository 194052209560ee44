"""An earlier release writes a state directory, and this release replays and resumes its streams."""

import asyncio
import signal
from collections.abc import Iterator
from pathlib import Path
from random import Random

import aiohttp

from audit.checks import check_errors, check_idempotency, check_immutability, check_order
from audit.client import Client
from audit.cluster import Cluster
from audit.faults import inject_fault
from audit.records import Connection, Record, Stream
from audit.reference import add_reference_output
from audit.sessions import ORDINARY_TOKEN_IDS, WORDS, create_stream

KINDS = ("finished", "stopped", "deleted", "suspended")
MAX_TOKENS = 40
TRACE_SHARE = 0.3
PHASE_TIMEOUT_S = 240.0


async def write_streams(
    session: aiohttp.ClientSession, cluster: Cluster, source_directory: Path, stream_count: int, seed: int
) -> list[Stream]:
    """Return stream_count streams. Their "read" connections have received every saved token."""
    try:
        await cluster.start_launchers(source_directory)
        status = await cluster.call_admin("/status")
        client = Client(session, status["station_urls"])
        async with asyncio.timeout(PHASE_TIMEOUT_S):
            streams = await asyncio.gather(
                *(_write_stream(client, index, seed) for index in range(stream_count))
            )
        satellites = [node["name"] for node in status["nodes"] if node["role"] == "satellite"]
        await inject_fault(cluster, "isolate", {"action": "isolate", "nodes": satellites, "duration_s": 60})
        await asyncio.sleep(2)
        await asyncio.gather(*(client.send_request(stream, 0, "read") for stream in streams))
        return streams
    finally:
        await cluster.stop_launchers(signal.SIGKILL)


async def _write_stream(client: Client, index: int, seed: int) -> Stream:
    random, kind = Random(f"{seed}-{index}"), KINDS[index % len(KINDS)]
    text = " ".join(random.choices([*WORDS.split(), "Tromsø", "氷山"], k=12))
    prompts = [{"messages": [{"role": "user", "content": text}]}]
    prompts += [{"prompt": random.choices(ORDINARY_TOKEN_IDS, k=20)}]
    options = (MAX_TOKENS, random.random() < TRACE_SHARE)
    prompt = prompts[index // len(KINDS) % 2]
    stream = create_stream(f"{kind}-{index}", *options, **prompt)
    if kind == "stopped":
        draft = create_stream(f"draft-{index}", *options, **prompt)
        await client.read_stream(draft, index)
        texts = [token.text for connection in draft.connections for token in connection.tokens]
        stream.body["stop"] = "".join(texts[8:10])[:-1]
    count = random.randint(3, 12) if kind in ("deleted", "suspended") else MAX_TOKENS + 1
    await client.read_stream(stream, index, should_stop=lambda connection: connection.end_index >= count)
    if kind == "deleted":
        await client.send_request(stream, index, "delete")
    return stream


async def resume_streams(session: aiohttp.ClientSession, cluster: Cluster, streams: list[Stream]) -> None:
    """Read each stream by its id, then by its Idempotency-Key, and set the expected new tokens."""
    try:
        await cluster.start_launchers()
        status = await cluster.call_admin("/status")
        client = Client(session, status["station_urls"])
        saved_counts = [stream.count_tokens("read") for stream in streams]
        async with asyncio.timeout(PHASE_TIMEOUT_S):
            for purpose in ("replay", "read"):
                await asyncio.gather(
                    *(client.read_stream(s, index, purpose) for index, s in enumerate(streams))
                )
    finally:
        await cluster.stop_launchers(signal.SIGTERM)
    # The arithmetic may have changed, so the reference takes the saved tokens as part of the prompt.
    remainders = []
    for stream, count in zip(streams, saved_counts, strict=True):
        tokens = stream.connections[-1].tokens
        prompt = stream.prompt_token_ids + [token.token_id for token in tokens[:count]]
        connection = Connection("read", 0, 0, 0.0, tokens=tokens[count:])
        remainders.append(Stream(stream.key, stream.path, stream.body, prompt, [connection]))
    await add_reference_output(status["model"], remainders)
    for stream, remainder in zip(streams, remainders, strict=True):
        stream.expected = remainder.expected


def find_upgrade_errors(streams: list[Stream]) -> Iterator[str]:
    for check in (check_order, check_immutability, check_errors, check_idempotency):
        yield from check(Record(streams=streams))
    for stream in streams:
        index = stream.connections.index(stream.list_connections("replay")[0])
        old, new = stream.connections[index - 1], stream.connections[-1]
        count = old.end_index if old.ending == "done" else MAX_TOKENS
        if (old.ending == "done") == stream.key.startswith("suspended"):
            yield f"{stream.key}: the earlier release ended it with {old.ending}, so it proves nothing"
        if (new.ending, new.end_index, new.finish_reason) != ("done", count, old.finish_reason or "length"):
            yield f"{stream.key}: expected {count} tokens, received {new.end_index} ({new.ending})"
        if [(token.token_id, token.state_digest) for token in new.tokens[old.end_index :]] != stream.expected:
            yield f"{stream.key}: its new tokens differ from the reference"
