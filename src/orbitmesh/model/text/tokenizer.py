"""A checkpoint's tokenizer and chat template, as `transformers` loads and renders them."""

import inspect
import json
import os
import re
import sys
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from functools import cached_property, partial
from pathlib import Path
from typing import Any

from jinja2 import TemplateError
from tokenizers import AddedToken

from orbitmesh.errors import UsageError
from orbitmesh.model.checkpoint.files import report_file_errors
from orbitmesh.model.text.alternation import render_with_alternation
from orbitmesh.model.text.call_formats import REASONING_END, REASONING_PREFIX_CHARACTERS, REASONING_START
from orbitmesh.model.text.chat_input import ChatInput, create_inert_text, map_user_text
from orbitmesh.model.text.reasoning_prompt import close_reasoning, create_switch_variables, is_reasoning_off
from orbitmesh.model.text.token_text import IncrementalDecoder, TokenBytes
from orbitmesh.model.text.tool_prompt import ToolPrompt

OPTIONAL_FILE_NAMES = [
    "tokenizer_config.json",
    "special_tokens_map.json",
    "added_tokens.json",
    "chat_template.jinja",
]
MARKER_CHARACTERS = "\U000f0000\U000f0001"
"""transformers puts these private-use characters around a control token that it must encode as text."""
# A template escapes them if it writes a value as ASCII JSON or as a Python literal.
_START_MARKER_PATTERN = r"\U000f0000|\\udb80\\udc00|\\U000f0000"
_END_MARKER_PATTERN = r"\U000f0001|\\udb80\\udc01|\\U000f0001"


class Tokenizer:
    """An EOS token that ends a reply has no text. Elsewhere it keeps its text, so that the ids re-encode."""

    def __init__(
        self, directory: Path, configured_eos_ids: frozenset[int], vocabulary_size: int = sys.maxsize
    ) -> None:
        """configured_eos_ids and vocabulary_size are the model's."""
        self._tokenizer = _load_tokenizer(directory)
        self._configured_eos_ids = self.eos_token_ids = configured_eos_ids
        if (own_eos_id := self._tokenizer.eos_token_id) is not None and own_eos_id < vocabulary_size:
            self.eos_token_ids |= {own_eos_id}
        self._backend = self._tokenizer.backend_tokenizer
        self._backend.no_truncation()
        self._backend.no_padding()
        self._token_bytes = TokenBytes(self._tokenizer)
        self.special_ids = self._token_bytes.special_ids
        self._special_spellings = {item: self.get_token_bytes(item).decode() for item in self.special_ids}
        control_tokens = _find_control_tokens(self._tokenizer)
        self._control_spellings = {token_id: token.content for token_id, token in control_tokens.items()}
        spellings = sorted(self._control_spellings.values(), key=len, reverse=True)
        self._control_pattern = re.compile("|".join(map(re.escape, spellings)) or "(?!)")
        self._marked_pattern = re.compile(
            f"(?:{_START_MARKER_PATTERN})({self._control_pattern.pattern})(?:{_END_MARKER_PATTERN})"
        )
        # Other text could extend a token that is part of a longer one, so a trial does not exempt it.
        joined_spellings = "\0".join(spellings)
        whole_spellings = [spelling for spelling in spellings if joined_spellings.count(spelling) == 1]
        self._literal_pattern = re.compile("|".join(map(re.escape, whole_spellings)) or "(?!)")
        self._normalized_control_ids = {
            token_id
            for token_id, token in control_tokens.items()
            if token.normalized and self._backend.normalizer and token_id != self._tokenizer.unk_token_id
        }
        template = self._tokenizer.chat_template or ""
        if isinstance(template, dict):
            template = template.get("tool_use") or template.get("default", "")
        self.tool_prompt = ToolPrompt(template)
        self.has_reasoning = (
            REASONING_START in template or REASONING_START in self._tokenizer.get_added_vocab()
        )
        """Whether a reply can start with a block of reasoning."""
        self.reserved_variable_names = {
            "messages",
            *inspect.signature(self._tokenizer.apply_chat_template).parameters,
            *self._tokenizer.special_tokens_map,
        }
        """The names that encode_chat's variables must not have."""
        self.base_vocabulary_size: int = self._tokenizer.vocab_size
        """Excludes the added tokens, of which an unused one may have no embedding."""

    @cached_property
    def has_reasoning_switch(self) -> bool:
        """Whether the chat template renders another prompt when reasoning is turned off."""
        return len(set(self._sample_prompts)) > 1

    @cached_property
    def _sample_prompts(self) -> list[str]:
        """A chat's prompt with reasoning and without it, or none if the template fails."""
        messages = [{"role": "user", "content": "Hello"}]
        with suppress(Exception):  # encode_chat reports a template's failure.
            return [
                self._render_template({"add_generation_prompt": True} | variables, messages, ())
                for variables in map(create_switch_variables, ("high", "none"))
            ]
        return []

    def get_settings(self) -> dict[str, object]:
        """Return all that decides a prompt's tokens or a reply's text, from whichever file it was loaded."""
        templates = self._tokenizer.chat_template
        named_templates = templates if isinstance(templates, dict) else {"default": templates}
        return {
            **{f"chat template {name!r}": template for name, template in named_templates.items()},
            **self._tokenizer.special_tokens_map,
            **{f"tokenizer {key}": value for key, value in json.loads(self._backend.to_str()).items()},
            "chat_control_tokens": self._tokenizer.chat_control_tokens,
            "split_special_tokens": self._tokenizer.split_special_tokens,
        }

    def encode_text(self, text: str, add_special_tokens: bool = True) -> list[int]:
        """Encode a plain prompt. add_special_tokens adds the BOS token if the checkpoint's tokenizer does."""
        _check_unicode(text)
        # Unlike encode, the batch call releases the GIL, so a long text does not stall a station's streams.
        return list(self._backend.encode_batch_fast([text], add_special_tokens=add_special_tokens)[0].ids)

    def encode_chat(
        self,
        messages: Sequence[Mapping[str, Any]],
        add_generation_prompt: bool = True,
        continue_final_message: bool = False,
        add_special_tokens: bool = False,
        tools: Sequence[Any] = (),
        variables: Mapping[str, Any] | None = None,
        ignore_eos: bool = False,
    ) -> list[int]:
        """A control token that the input spells stays text, with the exceptions of _unmark_reply.

        variables go to the template. A false switch among them turns reasoning off, whatever the template.
        """
        from transformers.utils.chat_template_utils import encode_marked_chat

        if not self._tokenizer.chat_template:
            raise UsageError("the model has no chat template; use /v1/completions")

        variables = variables or {}
        options = {
            "add_generation_prompt": add_generation_prompt,
            "continue_final_message": continue_final_message,
        }
        try:
            chat_input = ChatInput(list(messages), list(tools), variables)
            marked_input = map_user_text(self._mark_text, chat_input)
            turns = [
                self._unmark_reply(marked, original, ignore_eos)
                for marked, original in zip(marked_input.messages, messages, strict=True)
            ]
            rendered_input = marked_input._replace(messages=turns)
            text = self._render_prompt(options, rendered_input)
            self._check_control_tokens(options, marked_input)
            if add_generation_prompt and is_reasoning_off(variables):
                text = close_reasoning(text, self.has_reasoning and not self.has_reasoning_switch)
            text, marked_count = self._marked_pattern.subn(r"\1".join(MARKER_CHARACTERS), text)
            # A template that splits a text at a marked token leaves single markers.
            if not marked_count and rendered_input == chat_input:
                return self.encode_text(text, add_special_tokens)
            _check_unicode(text)
            token_ids = encode_marked_chat(self._tokenizer, text)
        except UsageError:
            raise
        except Exception as error:  # A template is a program, and can raise any exception.
            reason = str(error).partition("\n")[0]
            raise UsageError(f"the chat template rejects messages: {reason}") from error
        return self._add_special_tokens(token_ids) if add_special_tokens else token_ids

    def render_chat(self, messages: Sequence[Mapping[str, Any]], tools: Sequence[Any]) -> str | None:
        """Return the template's present text, or None if it raises. It is for comparisons, and no prompt."""
        try:
            return self._render_prompt({"add_generation_prompt": True}, ChatInput(messages, tools, {}))
        except Exception:  # A template is a program, and can raise any exception.
            return None

    def _unmark_reply(
        self, message: Mapping[str, Any], original: Mapping[str, Any], ignore_eos: bool
    ) -> Mapping[str, Any]:
        """Restore the control tokens that are notation in an assistant's content, unless original marks them.

        Those are the two around reasoning at its start, and with ignore_eos the EOS tokens, without which
        the next turn of a benchmark would miss the prefix cache.
        """
        if message["role"] != "assistant" or not isinstance(content := original.get("content"), str):
            return message
        opens_reasoning = any(prompt.rstrip().endswith(REASONING_START) for prompt in self._sample_prompts)
        if content.lstrip(REASONING_PREFIX_CHARACTERS).startswith(REASONING_START):
            counts = {REASONING_START: 1, REASONING_END: 1}
        else:
            counts = {REASONING_END: int(opens_reasoning)}
        if ignore_eos:
            counts |= {self._control_spellings.get(token_id, ""): -1 for token_id in self.eos_token_ids}
        text = message["content"]
        for spelling, count in counts.items():
            if (marked_spelling := spelling.join(MARKER_CHARACTERS)) not in content:
                text = text.replace(marked_spelling, spelling, count)
        return {**message, "content": text}

    def mark_reply(self, text: str, token_ids: Sequence[int]) -> str:
        """Return text, a part of the reply token_ids, as an assistant's content for encode_chat.

        A control token that the reply has spelled in ordinary tokens is never restored. Raises UsageError.
        """
        ordinary_ids = [token_id for token_id in token_ids if token_id not in self._control_spellings]
        has_final_eos = not self.eos_token_ids.isdisjoint(token_ids[-1:])  # It has no text.
        generated = set(map(self._control_spellings.get, token_ids[: len(token_ids) - has_final_eos]))
        generated.difference_update(self._control_pattern.findall(self.decode_tokens(ordinary_ids)))
        return self._marked_pattern.sub(
            lambda match: match[1] if match[1] in generated else match[0], self._mark_text(text)
        )

    def count_control_tokens(self, text: str) -> int:
        """Return a bound on the pieces of text that encode_chat encodes by separate calls."""
        return len(self._control_pattern.findall(text)) + sum(map(text.count, MARKER_CHARACTERS))

    def decode_tokens(
        self, token_ids: Iterable[int], skip_special_tokens: bool = False, context_ids: Sequence[int] = ()
    ) -> str:
        decoder = self.create_decoder(skip_special_tokens, context_ids)
        return "".join(map(decoder.add_token, token_ids)) + decoder.flush()

    def decode_prompt(self, token_ids: Sequence[int]) -> list[str]:
        """Return the text that each token adds. Unlike in a reply, a final EOS token has text."""
        decoder = IncrementalDecoder(self._token_bytes, (), (), ())
        texts = list(map(decoder.add_token, token_ids))
        return [*texts[:-1], texts[-1] + decoder.flush()]

    def create_decoder(
        self, skip_special_tokens: bool = False, context_ids: Sequence[int] = (), kept_ids: Sequence[int] = ()
    ) -> IncrementalDecoder:
        """context_ids are the tokens whose text the decoded text continues. kept_ids always have text."""
        skipped_ids = self.special_ids.difference(kept_ids) if skip_special_tokens else frozenset()
        # Saved streams have the text of the tokenizer's own EOS token on that token, and not on the next.
        deferred_ids = self._configured_eos_ids.difference(kept_ids)
        return IncrementalDecoder(self._token_bytes, deferred_ids, skipped_ids, context_ids)

    def get_token_strings(self, token_ids: Iterable[int]) -> list[str | None]:
        """Return each token as the vocabulary spells it."""
        return [self._backend.id_to_token(token_id) for token_id in token_ids]

    def get_token_bytes(self, token_id: int) -> bytes:
        """Return the bytes that the token adds to a text. An id that only pads the vocabulary has none."""
        return self._token_bytes.get_bytes(token_id, is_first=False) or b""

    def find_special_id(self, spelling: str) -> int | None:
        token_id: int | None = self._backend.token_to_id(spelling)
        return token_id if token_id in self.special_ids else None

    def find_spelled_special_ids(self, texts: Sequence[str]) -> tuple[int, ...]:
        """Return the special tokens whose whole spelling is in one of texts."""
        spellings = self._special_spellings
        return tuple(sorted({item for text in texts for item in spellings if spellings[item] in text}))

    def _render_prompt(
        self, options: Mapping[str, Any], chat_input: ChatInput, marks_literals: bool = False
    ) -> str:
        render = partial(
            self._render_template, {**options, **chat_input.variables}, marks_literals=marks_literals
        )
        return self.tool_prompt.render_prompt(render, chat_input.messages, chat_input.tools)

    def _render_template(
        self,
        options: Mapping[str, Any],
        messages: Sequence[Any],
        tools: Sequence[Any],
        marks_literals: bool = False,
    ) -> str:
        """marks_literals also marks the control tokens in the template's source and in its variables."""
        template = self._tokenizer.get_chat_template(tools=list(tools) or None)
        variables = {"chat_template": template, **self._tokenizer.special_tokens_map}
        apply_template = partial(
            self._tokenizer.apply_chat_template,
            tools=list(tools) or None,
            tokenize=False,
            **options,
            **(self._mark_literals(variables) if marks_literals else variables),
        )
        return render_with_alternation(apply_template, list(messages))

    def _check_control_tokens(self, options: Mapping[str, Any], chat_input: ChatInput) -> None:
        """Refuse a control token that the template assembles from the marked chat_input.

        In a trial that marks every whole token, the unmarked ones are assembled. Those that are also
        assembled from inert text, such as "<|" + role + "|>", are the template's own.
        """
        render = partial(self._render_prompt, options, marks_literals=True)
        if counts := self._count_unmarked_tokens(render(chat_input)):
            inert_input = map_user_text(create_inert_text, chat_input)
            with suppress(TemplateError):  # A template that rejects inert text excuses no token.
                counts -= self._count_unmarked_tokens(render(inert_input))
        if counts:
            raise UsageError(
                f"the chat template turns messages into the control token {min(counts)}; remove it"
            )

    def _count_unmarked_tokens(self, text: str) -> Counter[str]:
        text = self._marked_pattern.sub("\n", text)
        return Counter(self._control_pattern.findall(text) + self._list_normalized_tokens(text))

    def _list_normalized_tokens(self, text: str) -> list[str]:
        """A normalizer such as NFKC can make a control token of other characters, which get no markers."""
        if not self._normalized_control_ids:
            return []
        token_ids = self.encode_text(self._control_pattern.sub("\n", text), add_special_tokens=False)
        return [self._backend.id_to_token(item) for item in token_ids if item in self._normalized_control_ids]

    def _mark_literals(self, value: Any) -> Any:
        from transformers.utils.chat_template_utils import mark_control_tokens

        return mark_control_tokens(value, self._literal_pattern)

    def _mark_text(self, text: str) -> str:
        from transformers.utils.chat_template_utils import mark_control_tokens

        # Marking comes first, because it removes the text's own markers, and so joins their neighbors.
        if self._control_pattern.search(text):
            text = str(mark_control_tokens(text, self._control_pattern))
        if tokens := self._list_normalized_tokens(text):
            raise UsageError(f"messages has text that normalizes to the control token {tokens[0]}; remove it")
        return text

    def _add_special_tokens(self, token_ids: list[int]) -> list[int]:
        """Surround token_ids with the tokens that the post-processor puts around any text."""
        sample = self._backend.encode("a")
        indices = [index for index, sequence in enumerate(sample.sequence_ids) if sequence is not None]
        return [*sample.ids[: indices[0]], *token_ids, *sample.ids[indices[-1] + 1 :]]


def _load_tokenizer(directory: Path) -> Any:
    # Without this, importing transformers reports the absence of PyTorch on standard error.
    os.environ.setdefault("TRANSFORMERS_VERBOSITY", "error")
    # AutoTokenizer selects this class for both architectures, but imports PyTorch if it is installed.
    from transformers import TokenizersBackend

    _check_files(directory)
    # The tokenizers library raises a plain Exception for a malformed file.
    with report_file_errors(directory / "tokenizer.json", Exception):
        tokenizer: Any = TokenizersBackend.from_pretrained(directory, local_files_only=True)
    # transformers ignores the cleanup for BPE, unless the second key forces it.
    is_cleanup_applied = tokenizer.clean_up_tokenization_spaces and (
        type(tokenizer.backend_tokenizer.model).__name__ != "BPE"
        or tokenizer.clean_up_tokenization_spaces_for_bpe_even_though_it_will_corrupt_output
    )
    for key, is_set in [
        ("auto_map", "auto_map" in tokenizer.init_kwargs),
        ("clean_up_tokenization_spaces", is_cleanup_applied),
    ]:
        if is_set:
            raise UsageError(
                f"unsupported model {directory / 'tokenizer_config.json'}: "
                f"{key} = {tokenizer.init_kwargs[key]!r} is not implemented; remove the key"
            )
    return tokenizer


def _check_files(directory: Path) -> None:
    """Name an unreadable file, which the errors of transformers do not."""
    optional_paths = filter(Path.exists, map(directory.joinpath, OPTIONAL_FILE_NAMES))
    for path in [directory / "tokenizer.json", *optional_paths]:
        with report_file_errors(path, ValueError):
            text = path.read_text(encoding="utf-8")
            if path.suffix == ".json":
                json.loads(text)


def _find_control_tokens(tokenizer: Any) -> dict[int, AddedToken]:
    """Return, by id, the special tokens and the other added tokens that the chat template uses."""
    template_tokens = tokenizer.chat_control_tokens or str(tokenizer.chat_template)
    return {
        token_id: token
        for token_id, token in tokenizer.added_tokens_decoder.items()
        if token.special or (token.content in template_tokens and not token.content.isspace())
    }


def _check_unicode(text: str) -> None:
    try:
        text.encode()
    except UnicodeEncodeError as error:
        raise UsageError(
            f"the text has a lone surrogate at index {error.start}; send valid Unicode"
        ) from error
