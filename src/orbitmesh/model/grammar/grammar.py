"""Grammars for JSON and function calls, and the tokens that a grammar allows next.

A grammar is a string in llguidance's Lark notation. Its mask depends only on the generated token ids, so
any node can continue a constrained stream.
"""

import json
import re
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import lru_cache
from typing import Any, Protocol

import numpy as np
from llguidance import LLMatcher, LLParserLimits, LLTokenizer, TokenizerWrapper
from numpy.typing import NDArray

from orbitmesh.errors import UsageError
from orbitmesh.model.grammar.exact_schema import (
    SCHEMA_MAP_KEYWORDS,
    choose_alias_guard,
    find_earliest_draft,
    narrow_schema,
)
from orbitmesh.model.text.call_formats import (
    REASONING_END,
    REASONING_PREFIX_CHARACTERS,
    REASONING_START,
    CallFormat,
    Reasoning,
)
from orbitmesh.model.text.tokenizer import Tokenizer

MAX_GRAMMAR_BYTES = 32 * 1024
MAX_SCHEMA_DEPTH = 24
"""Nested JSON objects and arrays in the text of one schema."""

_PARSER_LIMITS = LLParserLimits(max_grammar_size=50_000, max_lexer_states=50_000, verbose_errors=False)
# Forcing would allow only the tokenizer's own split of a literal, which its normalizer can alter.
_HEADER = '%llguidance {"no_forcing": true}\n'
# Unbounded whitespace lets a model fill max_tokens with it.
_JSON_OPTIONS = {"whitespace_pattern": r"\x20|\n[\x20\t]{0,20}"}
_SHORT_ESCAPES = 'nrbtf\\"'
"""With only these, each character has one spelling, and the other control characters have none."""
_ANNOTATION_KEYWORDS = frozenset({"description", "title", "examples", "default", "$comment", "x-guidance"})
_SCHEMA_KEYWORDS = frozenset({"items", "prefixItems", "additionalProperties", "anyOf", "allOf", "oneOf"})

Schema = Mapping[str, Any]


class GrammarError(UsageError):
    """The grammar is invalid or too complex, or it does not allow the given tokens."""


def create_json_grammar(schema: Schema) -> str:
    return _join_rules([f"start: {_render_schema(schema, is_strict=True)}"])


def create_call_grammar(
    tokenizer: Tokenizer,
    call_format: CallFormat,
    functions: Mapping[str, tuple[Schema, bool]],
    allows_many_calls: bool = True,
    allows_text: bool = False,
    reply_schema: Schema | None = None,
    reasoning: Reasoning = "none",
) -> str:
    """functions maps a name to the schema of its arguments, and whether an unenforceable keyword is an error.

    allows_text also permits a reply without calls. With reply_schema, that reply is JSON of the schema.
    Otherwise it can start with reasoning.
    """
    rules = [f"call: {' | '.join(f'call_{index}' for index in range(len(functions)))}"]
    for index, (name, (schema, is_strict)) in enumerate(functions.items()):
        prefix = json.dumps(f'{{"name": {json.dumps(name)}, "arguments": ')
        rules.append(f'call_{index}: {prefix} {_render_schema(schema, is_strict)} "}}"')
    start = _render_marker(tokenizer, call_format.start_markers[0])
    if call_format.end_marker:
        rules.append(f'body: "\\n" call "\\n" {_render_marker(tokenizer, call_format.end_marker)}')
        rules.append("calls: body" + f' ("\\n" {start} body)*' * allows_many_calls)
    else:
        rules.append('calls: " "? "[" call' + ' (", " call)*' * allows_many_calls + ' "]"')
    if not allows_text:
        rules.append(f"start: {start} calls")
    elif reply_schema is not None:
        rules.append(f"start: {start} calls | {_render_schema(reply_schema, is_strict=True)}")
    else:
        rules += _create_text_rules(tokenizer, call_format, reasoning)
    return _join_rules(rules)


def _create_text_rules(tokenizer: Tokenizer, call_format: CallFormat, reasoning: Reasoning) -> list[str]:
    """Return the rules of a reply with free text. They recognize the markers that CallParser does."""
    rules = [r"TEXT: /(.|\n)*/", "reply: TEXT | preamble calls"]
    rules += _create_marker_rules(tokenizer, "preamble", "TEXT", call_format.start_markers)
    if reasoning == "none":
        return [*rules, "start: reply"]
    rules += ["after_start: TEXT | reasoning reply"]
    rules += _create_marker_rules(tokenizer, "reasoning", "TEXT", [REASONING_END])
    if reasoning == "open":
        return [*rules, "start: after_start"]
    rules += [f"PREFIX: ({' | '.join(map(json.dumps, REASONING_PREFIX_CHARACTERS))})*"]
    rules += _create_marker_rules(tokenizer, "reasoning_start", "PREFIX", [REASONING_START])
    return [*rules, "start: reply | reasoning_start after_start"]


def _create_marker_rules(tokenizer: Tokenizer, name: str, terminal: str, markers: Sequence[str]) -> list[str]:
    """Match terminal up to the first of markers, either as a special token or spelled in ordinary ones."""
    token_ids = [token_id for token_id in map(tokenizer.find_special_id, markers) if token_id is not None]
    return [
        f"{name}: spelled_{name}" + "".join(f" | {terminal} <[{token_id}]>" for token_id in token_ids),
        # A lazy lexeme ends at its first match, and takes precedence over a TEXT that includes the marker.
        f"spelled_{name}[lazy]: {terminal} ({' | '.join(map(json.dumps, markers))})",
    ]


class MaskSource(Protocol):
    def prepare_mask(self, token_ids: Sequence[int]) -> bool:
        """Start to compute the mask after token_ids, and return whether compute_mask need not wait for it."""

    def compute_mask(self, token_ids: Sequence[int]) -> NDArray[np.bool_]: ...

    def close(self) -> None: ...


MaskSourceFactory = Callable[[Tokenizer, int, str], MaskSource]
"""Takes the arguments of GrammarMatcher."""


class GrammarMatcher:
    """A MaskSource without limits on time and memory. A process that serves clients uses GrammarProcess.

    A process's first matcher indexes the vocabulary, which takes about 7 us per token.
    """

    def __init__(self, tokenizer: Tokenizer, vocabulary_size: int, grammar: str) -> None:
        """vocabulary_size is the model's. Ids that only pad it are never allowed."""
        self._vocabulary = load_vocabulary(tokenizer, vocabulary_size)
        self._eos_token_ids = tokenizer.eos_token_ids
        self._initial_matcher = LLMatcher(self._vocabulary, grammar, log_level=0, limits=_PARSER_LIMITS)
        self._matcher = self._initial_matcher.deep_copy()
        self._token_ids: list[int] = []
        self._checkpoint: tuple[LLMatcher, list[int]] = self._initial_matcher, []
        """The state after the latest replay of several tokens, to which a restarted run returns."""
        self._raise_error()

    def prepare_mask(self, token_ids: Sequence[int]) -> bool:
        return True

    def close(self) -> None:
        pass

    def compute_mask(self, token_ids: Sequence[int]) -> NDArray[np.bool_]:
        """Return, for each id of the vocabulary, whether it may follow the generated token_ids.

        At least one may. Only EOS tokens may follow a complete reply. Any token_ids are accepted in any
        order of calls, and those that extend the previous call's cost only their new tokens.
        """
        self._move_to(token_ids)
        mask = np.frombuffer(self._matcher.compute_logit_bias(), np.uint8).astype(np.bool_)
        self._raise_error()
        return mask

    def is_complete(self, token_ids: Sequence[int]) -> bool:
        """Return whether token_ids satisfy the grammar and cannot be extended, except with EOS."""
        self._move_to(token_ids)
        return self._matcher.is_stopped()

    def consume_tokens(self, token_ids: Sequence[int]) -> Iterator[int]:
        """Move to the end of token_ids. Before each token that is matched, yield its index."""
        if self._matcher.is_error() or not has_prefix(token_ids, self._token_ids):
            matcher, prefix = self._checkpoint
            if not has_prefix(token_ids, prefix):
                matcher, prefix = self._initial_matcher, []
            self._matcher, self._token_ids = matcher.deep_copy(), list(prefix)
        new_ids = token_ids[len(self._token_ids) :]
        for token_id in map(int, new_ids):
            yield len(self._token_ids)
            self._token_ids.append(token_id)
            if not (self._matcher.is_stopped() and token_id in self._eos_token_ids):
                self._matcher.consume_token(token_id)
        self._raise_error()
        if len(new_ids) > 1:
            self._checkpoint = self._matcher.deep_copy(), list(self._token_ids)

    def _move_to(self, token_ids: Sequence[int]) -> None:
        for _ in self.consume_tokens(token_ids):
            pass

    def _raise_error(self) -> None:
        if self._matcher.is_error():
            # The lines with a bar quote the grammar, and the first one starts with a position in it.
            lines = [
                line for line in self._matcher.get_error().splitlines() if not re.match(r"\s*\d*\s*\|", line)
            ]
            reason = re.sub(r"^at \d+\(\d+\): ", "", " ".join(lines).replace("<non-verbose/>", "").strip())
            raise GrammarError(f"the schema cannot be enforced: {reason[:300]}")


def has_prefix(token_ids: Sequence[int], prefix: list[int]) -> bool:
    return list(token_ids[: len(prefix)]) == prefix


@lru_cache(maxsize=4)
def load_vocabulary(tokenizer: Tokenizer, vocabulary_size: int) -> LLTokenizer:
    """Index the bytes that a reply's text is made of, so that the text is what the grammar matched."""
    eos_token_ids = sorted(tokenizer.eos_token_ids)
    if not eos_token_ids:
        raise GrammarError("the model has no EOS token with which to end a constrained reply")
    wrapper = TokenizerWrapper(_VocabularySource(tokenizer, vocabulary_size))
    return LLTokenizer(wrapper, eos_token=eos_token_ids, slices=LLTokenizer.json_slices())


class _VocabularySource:
    """The attributes that llguidance.TokenizerWrapper reads."""

    def __init__(self, tokenizer: Tokenizer, vocabulary_size: int) -> None:
        self._tokenizer = tokenizer
        self.eos_token_id = min(tokenizer.eos_token_ids)
        self.bos_token_id = None
        self.tokens = [tokenizer.get_token_bytes(token_id) for token_id in range(vocabulary_size)]
        special_ids = tokenizer.special_ids | tokenizer.eos_token_ids
        self.special_token_ids = sorted(token_id for token_id in special_ids if token_id < vocabulary_size)

    def __call__(self, data: bytes) -> list[int]:
        return self._tokenizer.encode_text(data.decode(), add_special_tokens=False)


def _render_marker(tokenizer: Tokenizer, marker: str) -> str:
    token_id = tokenizer.find_special_id(marker)
    return json.dumps(marker) if token_id is None else f"<[{token_id}]>"


def _render_schema(schema: Schema, is_strict: bool) -> str:
    _check_depth(schema, MAX_SCHEMA_DEPTH)
    options = {"x-guidance": _JSON_OPTIONS | {"lenient": not is_strict}}
    schema = _remove_annotations(schema)
    if (guard := choose_alias_guard(schema)) == "short_escapes":
        options["x-guidance"]["json_allowed_escapes"] = _SHORT_ESCAPES
    problems: list[str] = []
    narrowed_schema = narrow_schema(schema, problems, guard, find_earliest_draft(schema))
    if problems and is_strict:
        raise GrammarError(f"the schema cannot be enforced: {problems[0]}")
    return "%json " + json.dumps(narrowed_schema | options, separators=(",", ":"))


def _check_depth(value: Any, remaining_depth: int) -> None:
    if isinstance(value, dict | list):
        if remaining_depth == 0:
            raise GrammarError(f"the schema nests more than {MAX_SCHEMA_DEPTH} levels; use $defs and $ref")
        for item in value.values() if isinstance(value, dict) else value:
            _check_depth(item, remaining_depth - 1)


def _remove_annotations(schema: Any) -> Any:
    """A grammar travels over the links, and descriptions are most of a typical schema's bytes."""
    if isinstance(schema, list):
        return [_remove_annotations(item) for item in schema]
    if not isinstance(schema, dict):
        return schema
    result = {key: value for key, value in schema.items() if key not in _ANNOTATION_KEYWORDS}
    for key, value in result.items():
        if key in _SCHEMA_KEYWORDS:
            result[key] = _remove_annotations(value)
        elif key in SCHEMA_MAP_KEYWORDS and isinstance(value, dict):
            result[key] = {name: _remove_annotations(item) for name, item in value.items()}
    return result


def _join_rules(rules: list[str]) -> str:
    grammar = _HEADER + "\n".join(rules)
    if len(grammar) > MAX_GRAMMAR_BYTES:
        raise GrammarError(
            f"the schemas have {len(grammar)} bytes without their descriptions, "
            f"and the limit is {MAX_GRAMMAR_BYTES}; send fewer or smaller ones"
        )
    return grammar
