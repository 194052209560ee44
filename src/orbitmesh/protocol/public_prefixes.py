"""The store's public prefixes, which launchers write and stations keep cached.

prefixes/v1/entries/ID  a PublicPrefix as JSON, with a checksum
prefixes/v1/version     changes with the set of ids, and is never decoded

The keys are outside CONTROL_PREFIX, so a backup has them. They hold no token ids, which depend on the model.
"""

import hashlib
from collections.abc import Mapping
from typing import Any, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from orbitmesh.errors import UsageError
from orbitmesh.model.text.tokenizer import Tokenizer
from orbitmesh.protocol.checksums import DamagedValueError, verify_checksum

PUBLIC_PREFIXES_PREFIX = "prefixes/v1/"
PREFIX_ENTRY_PREFIX = PUBLIC_PREFIXES_PREFIX + "entries/"
PREFIX_VERSION_KEY = PUBLIC_PREFIXES_PREFIX + "version"
PUBLIC_SCOPE = "public"
"""The scope of the generations that cache public prefixes. No API key has it."""
MIN_PREFIX_CACHE_S = 10.0
"""With a lower service.prefix_cache_s, refreshing the prefixes would occupy a lane all the time."""

PrefixState = Literal["pending", "cached", "failed"]


class PublicPrefix(msgspec.Struct, frozen=True):
    messages: list[dict[str, Any]]
    """As the chat template takes them."""
    tools: list[Any] = []

    def compute_id(self) -> str:
        return hashlib.sha256(msgspec.json.encode(self)).hexdigest()[:12]

    def encode_tokens(self, tokenizer: Tokenizer) -> list[int]:
        """Return the tokens that start every chat that continues these messages. Raises UsageError."""
        prompts = [tokenizer.encode_chat(self._create_chat(text), tools=self.tools) for text in ("a", "?")]
        return prompts[0][: count_common_tokens(*map(np.array, prompts))]

    def render_text(self, tokenizer: Tokenizer) -> str | None:
        """Return a text that changes with encode_tokens, as it does if the template inserts the date."""
        return tokenizer.render_chat(self._create_chat("a"), self.tools)

    def _create_chat(self, user_text: str) -> list[dict[str, Any]]:
        return [*self.messages, {"role": "user", "content": user_text}]


def count_common_tokens(first: NDArray[np.int32], second: NDArray[np.int32]) -> int:
    count = min(len(first), len(second))
    return int(np.flatnonzero(first[:count] != second[:count]).min(initial=count))


def decode_prefixes(values: Mapping[str, bytes]) -> dict[str, PublicPrefix | None]:
    """Return the prefixes among values by id, with None for a damaged one."""
    prefixes: dict[str, PublicPrefix | None] = {}
    for key, value in values.items():
        if key.startswith(PREFIX_ENTRY_PREFIX):
            try:
                prefix = msgspec.json.decode(verify_checksum(key, value), type=PublicPrefix)
            except (DamagedValueError, msgspec.DecodeError):
                prefix = None
            prefixes[key.removeprefix(PREFIX_ENTRY_PREFIX)] = prefix
    return prefixes


def encode_saved_prefix(prefix: PublicPrefix | None, tokenizer: Tokenizer) -> tuple[list[int], str | None]:
    """Return the tokens of a value of decode_prefixes, or none and the reason."""
    if prefix is None:
        return [], "its entry in the store is damaged; add it again, or remove it"
    try:
        return prefix.encode_tokens(tokenizer), None
    except UsageError as error:
        return [], str(error)
