"""A checkpoint's tokenizer and chat template."""

import hashlib
import json
from collections.abc import Sequence
from datetime import UTC, datetime
from pathlib import Path
from typing import Any, NoReturn

import tokenizers
from jinja2 import TemplateError
from jinja2.sandbox import ImmutableSandboxedEnvironment
from tokenizers.decoders import DecodeStream

from orbitmesh.errors import UsageError
from orbitmesh.model.files import read_json_object, report_file_errors


def _raise_template_error(message: str) -> NoReturn:
    raise TemplateError(message)


def _read_chat_template(directory: Path, settings: dict[str, Any]) -> str:
    path = directory / "chat_template.jinja"
    template = path.read_text(encoding="utf-8") if path.exists() else settings.get("chat_template")
    if isinstance(template, list):
        template = {entry["name"]: entry["template"] for entry in template}.get("default")
    return template or "{{ raise_exception('the model has no chat template; use /v1/completions') }}"


class Tokenizer:
    """An EOS token that ends a reply has no text. Elsewhere it keeps its text, so that the ids re-encode."""

    def __init__(self, directory: Path, eos_token_ids: frozenset[int]) -> None:
        self._eos_token_ids = eos_token_ids
        # The tokenizers library raises a plain Exception for a malformed file.
        with report_file_errors(directory / "tokenizer.json", Exception):
            definition = (directory / "tokenizer.json").read_text(encoding="utf-8")
            self._backend = tokenizers.Tokenizer.from_str(definition)
        self._backend.no_truncation()
        self._backend.no_padding()
        self.vocabulary_size: int = self._backend.get_vocab_size()

        settings = read_json_object(directory / "tokenizer_config.json", is_required=False)
        special_tokens = {
            key: value["content"] if isinstance(value, dict) else value
            for key in ("bos_token", "eos_token", "unk_token", "pad_token")
            if (value := settings.get(key))
        }
        environment = ImmutableSandboxedEnvironment(
            trim_blocks=True, lstrip_blocks=True, extensions=["jinja2.ext.loopcontrols"]
        )
        environment.globals.update(
            special_tokens,
            raise_exception=_raise_template_error,
            strftime_now=lambda pattern: datetime.now(UTC).strftime(pattern),
        )
        with report_file_errors(directory, TemplateError):
            template_source = _read_chat_template(directory, settings)
            self._template = environment.from_string(template_source)
        self.digest = hashlib.sha256(
            json.dumps([definition, template_source, special_tokens]).encode()
        ).hexdigest()

    def encode_text(self, text: str) -> list[int]:
        """Encode a plain prompt, with the BOS token if the checkpoint's tokenizer adds one."""
        return self._encode_string(text, add_special_tokens=True)

    def encode_chat(self, messages: list[dict[str, str]]) -> list[int]:
        try:
            text = self._template.render(messages=messages, add_generation_prompt=True)
        except TemplateError as error:
            raise UsageError(f"the chat template rejects messages: {error}") from error
        return self._encode_string(text, add_special_tokens=False)

    def decode_tokens(self, token_ids: Sequence[int]) -> str:
        if token_ids and token_ids[-1] in self._eos_token_ids:
            token_ids = token_ids[:-1]
        return str(self._backend.decode(list(token_ids), skip_special_tokens=False))

    def create_decoder(self) -> "IncrementalDecoder":
        return IncrementalDecoder(self._backend, self._eos_token_ids)

    def _encode_string(self, text: str, add_special_tokens: bool) -> list[int]:
        try:
            text.encode()
        except UnicodeEncodeError as error:
            raise UsageError(
                f"the text has a lone surrogate at index {error.start}; send valid Unicode"
            ) from error
        # Unlike encode, the batch call releases the GIL, so a long text does not stall a station's streams.
        return list(self._backend.encode_batch_fast([text], add_special_tokens=add_special_tokens)[0].ids)


class IncrementalDecoder:
    """Produces the text of Tokenizer.decode_tokens one token at a time, in whole characters."""

    def __init__(self, backend: tokenizers.Tokenizer, eos_token_ids: frozenset[int]) -> None:
        self._backend = backend
        self._eos_token_ids = eos_token_ids
        self._stream = DecodeStream(skip_special_tokens=False)
        self._incomplete_ids: list[int] = []
        self._deferred_eos_id: int | None = None

    def add_token(self, token_id: int) -> str:
        """Return the newly complete text. An EOS token's text appears only once another token follows."""
        text = "" if self._deferred_eos_id is None else self._decode_token(self._deferred_eos_id)
        self._deferred_eos_id = token_id if token_id in self._eos_token_ids else None
        return text + self._decode_token(token_id) if self._deferred_eos_id is None else text

    def flush(self) -> str:
        """Return the text that is still withheld, with U+FFFD for an incomplete character."""
        token_ids, self._incomplete_ids = self._incomplete_ids, []
        return str(self._backend.decode(token_ids, skip_special_tokens=False))

    def _decode_token(self, token_id: int) -> str:
        text = self._stream.step(self._backend, token_id)
        self._incomplete_ids = [*self._incomplete_ids, token_id] if text is None else []
        return text or ""
