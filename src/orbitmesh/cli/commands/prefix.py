"""`orbitmesh prefix`: manage the public prefixes of a running cluster."""

import json
from pathlib import Path
from typing import Annotated, Any
from urllib.parse import quote

import typer

from orbitmesh.cli.admin_requests import request_admin_api
from orbitmesh.cli.options import DEFAULT_ADMIN_URL, AdminUrlOption, JsonOption
from orbitmesh.cli.tables import print_table
from orbitmesh.errors import UsageError

EXCERPT_LENGTH = 50
JSON_SUFFIXES = (".json", ".jsonl")


def register_commands(app: typer.Typer) -> None:
    group = typer.Typer(help="Manage public prefixes, which every API key may reuse and which stay cached.")
    group.command("add")(add_prefix)
    group.command("list")(list_prefixes)
    group.command("remove")(remove_prefix)
    app.add_typer(group, name="prefix")


def add_prefix(
    path: Annotated[
        Path, typer.Argument(metavar="FILE", help="The text of a system prompt, or chat messages as JSON.")
    ],
    timeout_s: Annotated[
        int, typer.Option("--timeout", min=0, max=86_400, help="Seconds to wait until it is cached.")
    ] = 600,
    admin_url: AdminUrlOption = DEFAULT_ADMIN_URL,
    as_json: JsonOption = False,
) -> None:
    """Add a public prefix, and wait until it is cached."""
    body = read_prefix_file(path) | {"timeout_s": timeout_s}
    prefix = request_admin_api(admin_url, "/prefixes", body, wait_s=timeout_s)
    roles = ", ".join(dict.fromkeys(message["role"] for message in prefix["messages"]))
    print(
        json.dumps(prefix) if as_json else f"cached {prefix['id']}: {prefix['token_count']} tokens ({roles})"
    )


def list_prefixes(admin_url: AdminUrlOption = DEFAULT_ADMIN_URL, as_json: JsonOption = False) -> None:
    """Show the public prefixes and whether they are cached."""
    reply = request_admin_api(admin_url, "/prefixes")
    if as_json or not reply["prefixes"]:
        print(json.dumps(reply) if as_json else "no public prefixes")
        return
    rows = []
    for prefix in reply["prefixes"]:
        text = " ".join(message["content"] for message in prefix["messages"])
        state = ": ".join(filter(None, (prefix["state"], prefix["error"])))
        rows.append([prefix["id"], prefix["token_count"], state, repr(text[:EXCERPT_LENGTH])])
    print_table("Public prefixes", ["Id", "Tokens", "State", "Start"], rows)


def remove_prefix(
    prefix_id: Annotated[str, typer.Argument(metavar="ID", help="From `orbitmesh prefix list`.")],
    admin_url: AdminUrlOption = DEFAULT_ADMIN_URL,
    as_json: JsonOption = False,
) -> None:
    """Stop sharing and refreshing a public prefix."""
    reply = request_admin_api(admin_url, f"/prefixes/{quote(prefix_id, safe='')}", method="DELETE")
    print(json.dumps(reply) if as_json else f"removed {reply['id']}")


def read_prefix_file(path: Path) -> dict[str, Any]:
    """Return the messages and the tools of a file. Unless it has messages, it is one system message."""
    import msgspec

    from orbitmesh.runtime.common.public_prefixes import MAX_PREFIX_BYTES
    from orbitmesh.validation import read_text_file

    source = f"prefix file {path}"
    text = read_text_file(path, source, "give a text file or a JSON file")
    if "\0" in text:
        raise UsageError(f"{source}: it has NUL characters; save the file as UTF-8 text")
    if not text.strip():
        raise UsageError(f"{source}: it is empty; give the text of a system prompt, or messages as JSON")
    try:
        fields = _decode_messages(text)
    except (msgspec.DecodeError, RecursionError) as error:
        if path.suffix.lower() in JSON_SUFFIXES:
            raise UsageError(
                f'{source}: {error}; give {{"messages": [...]}}, an array of messages, or one on each line'
            ) from None
        fields = {"messages": [{"role": "system", "content": text}]}
    if (byte_count := len(msgspec.json.encode(fields))) > MAX_PREFIX_BYTES:
        raise UsageError(
            f"{source}: it has {byte_count} bytes, and the limit is {MAX_PREFIX_BYTES}; shorten it"
        )
    return fields


def _decode_messages(text: str) -> dict[str, Any]:
    """Of a whole chat request, only the fields that the prefix has are kept."""
    import msgspec

    try:
        value = msgspec.json.decode(text)
    except msgspec.DecodeError:
        value = msgspec.json.Decoder().decode_lines(text)
    if isinstance(value, dict) and "messages" in value:
        return {key: value[key] for key in ("messages", "tools") if key in value}
    messages = value if isinstance(value, list) else [value]
    if not all(isinstance(message, dict) and "role" in message for message in messages):
        raise msgspec.DecodeError("it has neither the key messages, nor only objects with a role")
    return {"messages": messages}
