"""Runs `orbitmesh reference` for recorded streams, on all usable cores."""

import asyncio
import json
import os

from audit.cluster import COMMAND
from audit.records import Stream
from audit.sampling import create_reference_request, list_reference_logprobs

CORES_PER_PROCESS = 2
"""A process has one thread per core, but sampling holds its GIL."""


async def add_reference_outputs(
    model_sources: dict[str, str], streams: list[Stream], is_background: bool = False
) -> None:
    """Use the model that each stream's system_fingerprint names."""
    for fingerprint, source in model_sources.items():
        await add_reference_output(
            source, [s for s in streams if s.fingerprint == fingerprint], is_background
        )


async def add_reference_output(
    model_directory: str, streams: list[Stream], is_background: bool = False
) -> None:
    """Set Stream.expected for as many tokens as any connection received, unless it has that many.

    With is_background, use only idle cores. Niceness is not enough, since late satellites raise their own.
    """
    streams = [stream for stream in streams if stream.count_tokens() > len(stream.expected)]
    streams.sort(key=lambda stream: len(stream.prompt_token_ids) + stream.count_tokens())
    cores = sorted(os.sched_getaffinity(0))
    process_count = min(max(len(cores) // CORES_PER_PROCESS, 1), len(streams))
    async with asyncio.TaskGroup() as tasks:
        for index in range(process_count):
            command = ["taskset", "-c", ",".join(map(str, cores[index::process_count]))]
            command += ["chrt", "--idle", "0"] if is_background else []
            command += [*COMMAND, "reference", "--model", model_directory]
            tasks.create_task(_decode_streams(command, streams[index::process_count]))


async def _decode_streams(command: list[str], streams: list[Stream]) -> None:
    requests = "".join(json.dumps(create_reference_request(s, s.count_tokens())) + "\n" for s in streams)
    pipe = asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_exec(*command, stdin=pipe, stdout=pipe)
    try:
        output, _ = await process.communicate(requests.encode())
    finally:
        if process.returncode is None:
            process.kill()
            await process.wait()
    if process.returncode:
        raise RuntimeError(f"orbitmesh reference exited with status {process.returncode}")
    for stream, reply in zip(streams, map(json.loads, output.splitlines()), strict=True):
        stream.expected = list(zip(reply["token_ids"], reply["state_digests"], strict=True))
        stream.expected_logprobs = list_reference_logprobs(reply)
