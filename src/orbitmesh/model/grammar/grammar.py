"""Grammars for JSON and function calls, and the tokens that a grammar allows next.

A grammar is a string in llguidance's Lark notation. Its mask depends only on the generated token ids, so
any node can continue a constrained stream.

A mask gives the probability of the forbidden tokens to the allowed ones. That must not decide whether a model
calls a function or adds a digit. So where it can, the grammar has FALLBACK_TOKEN before the alternative that
does neither. If the model's unmasked choice is forbidden there, the mask after FALLBACK_TOKEN applies.
"""

import base64
import json
import re
import zlib
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import lru_cache
from typing import Any, Protocol

import numpy as np
from llguidance import LLMatcher, LLParserLimits, LLTokenizer, TokenizerWrapper
from numpy.typing import NDArray

from orbitmesh.errors import UsageError
from orbitmesh.model.grammar.exact_schema import (
    SCHEMA_MAP_KEYWORDS,
    UnsupportedSchemaError,
    choose_alias_guard,
    find_earliest_draft,
    map_schemas,
    narrow_schema,
    remove_unsupported_patterns,
)
from orbitmesh.model.grammar.schema_rules import FALLBACK_TOKEN, SchemaRules, ValueSchema, encode_json
from orbitmesh.model.grammar.token_healing import HEALING_PREFIX
from orbitmesh.model.text.call_formats import (
    CALL_SEPARATORS,
    CANCELLATION,
    JSON_WHITESPACE,
    REASONING_END,
    REASONING_PREFIX_CHARACTERS,
    REASONING_START,
    CallFormat,
    Reasoning,
)
from orbitmesh.model.text.tokenizer import Tokenizer

MAX_SCHEMA_BYTES = 32 * 1024
MAX_GRAMMAR_BYTES = 3 * MAX_SCHEMA_BYTES
MAX_SCHEMA_DEPTH = 24
"""Nested JSON objects and arrays in the text of one schema."""
MAX_CACHED_STATE_COUNT = 50_000
"""The lexer's states, besides one for each byte that a matcher has replayed."""
MAX_INITIAL_FUEL = 10_000_000
"""The lexer's work before the first mask. The default is a tenth, which a multipleOf of 8192 can exceed."""
MAX_STEP_FUEL = 2_000_000
"""The lexer's work for one mask. The default is a tenth, which a large multipleOf within bounds exceeds."""

# Forcing would allow only the tokenizer's own split of a literal, which its normalizer can alter.
_HEADER = '%llguidance {"no_forcing": true}\n'
_COMPRESSED_PREFIX = "zlib:"
_TEXT_RULE = r"TEXT: /(.|\n)*/"
_SPACE_RULE = r"SPACE: /[ \t\r\n]{1,24}/"
_LEADING_SPACE = r"/[ \n]{1,4}/?"
_ANNOTATION_KEYWORDS = frozenset({"description", "title", "examples", "default", "$comment", "x-guidance"})
_SCHEMA_KEYWORDS = frozenset({"items", "prefixItems", "additionalProperties", "anyOf", "allOf", "oneOf"})

Schema = Mapping[str, Any]


class GrammarError(UsageError):
    """The grammar is invalid or too complex, or it does not allow the given tokens."""


def create_json_grammar(schema: Schema, start_rules: Sequence[str] = ("start: answer",)) -> str:
    """start_rules is a result of create_start_rules."""
    return _create_grammar([*start_rules, "answer: json"], {}, schema)


def create_start_rules(tokenizer: Tokenizer, reasoning: Reasoning, block_prefix: str = "") -> list[str]:
    """Return the rules that precede the rule answer with a block of reasoning. The reply cannot end in it.

    block_prefix is an expression for the text before an optional block.
    """
    if reasoning == "none":
        return ["start: answer"]
    rules = [_TEXT_RULE, r"after_start: reasoning /\n{1,4}/? answer"]
    rules += _create_marker_rules(tokenizer, "reasoning", "TEXT", [REASONING_END])
    if reasoning == "open":
        return [*rules, "start: after_start"]
    spellings = " | ".join(_list_spellings(tokenizer, REASONING_START))
    return [*rules, f"start: answer | {block_prefix}({spellings}) after_start"]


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
    """
    start, end = (
        " | ".join(text for marker in markers for text in _list_spellings(tokenizer, marker))
        for markers in (call_format.start_markers, filter(None, [call_format.end_marker]))
    )
    # One token can hold a call's last braces and a comma. Forbidding it would make the model add an argument.
    rules = [
        _SPACE_RULE,
        'closing: SPACE? ("," SPACE? | ("]" SPACE?)?' + f" (({end}) SPACE?)?" * bool(end) + ")",
    ]
    if allows_text and reply_schema is None:
        rules += _create_text_rules(tokenizer, call_format, allows_many_calls, reasoning)
    else:
        rules += [
            r'next_call: SPACE? "{" SPACE? "\"" call',
            f'first_call: ({start}) (SPACE? "[")? next_call',
            "calls: first_call" + ' ((SPACE? ",")? next_call | closing first_call)*' * allows_many_calls,
            f"call_reply: calls closing {FALLBACK_TOKEN}?",
            *(_create_choice_rules(call_format) if allows_text else ["answer: call_reply"]),
            *create_start_rules(tokenizer, reasoning, _LEADING_SPACE * allows_text),
        ]
    return _create_grammar(rules, functions, reply_schema if allows_text else None)


def _create_choice_rules(call_format: CallFormat) -> list[str]:
    """Return the rules of an answer that is calls or JSON. Prose can start as a marker does, as with <b>."""
    return [
        f"INCOMPLETE_MARKER: {' | '.join(map(json.dumps, call_format.list_incomplete_markers()))}",
        f'cancelled_marker: INCOMPLETE_MARKER {FALLBACK_TOKEN}? "{CANCELLATION}"',
        f"answer: {_LEADING_SPACE} (call_reply | ({FALLBACK_TOKEN} | cancelled_marker)? json)",
    ]


def _create_text_rules(
    tokenizer: Tokenizer, call_format: CallFormat, allows_many_calls: bool, reasoning: Reasoning
) -> list[str]:
    """Return the rules of a reply with free text.

    As in CallParser, a call starts where an object with a key follows a marker or a call. Any other text
    after a marker stays free.
    """
    start_tokens = _list_special_tokens(tokenizer, call_format.start_markers)
    tokens = " | ".join(start_tokens + _list_special_tokens(tokenizer, [call_format.end_marker]))
    markers = " | ".join(map(json.dumps, call_format.start_markers))
    rules = [
        _TEXT_RULE,
        f"mentions: (TEXT ({tokens}))*" if tokens else 'mentions: ""',
        f'OPENING: {_render_repetition(CALL_SEPARATORS)} "{{" {_render_repetition(JSON_WHITESPACE)} "\\""',
        # A lazy lexeme ends at its first match, and takes precedence over a TEXT that includes it.
        "opening[lazy]: OPENING",
        f"spelled_opening[lazy]: TEXT ({markers}) OPENING",
        "preamble: spelled_opening" + "".join(f" | TEXT {token} opening" for token in start_tokens),
        "reply: (mentions preamble call (opening call)*)* mentions TEXT"
        if allows_many_calls
        else "reply: mentions (TEXT | preamble call closing)",
    ]
    if reasoning == "none":
        return [*rules, "start: reply"]
    rules += ["after_start: mentions (TEXT | reasoning reply)"]
    rules += _create_marker_rules(tokenizer, "reasoning", "TEXT", [REASONING_END])
    if reasoning == "open":
        return [*rules, "start: after_start"]
    rules += [f"PREFIX: {_render_repetition(REASONING_PREFIX_CHARACTERS)}"]
    rules += _create_marker_rules(tokenizer, "reasoning_start", "PREFIX", [REASONING_START])
    return [*rules, "start: reply | reasoning_start after_start"]


def _create_marker_rules(tokenizer: Tokenizer, name: str, terminal: str, markers: Sequence[str]) -> list[str]:
    """Match terminal up to the first of markers, either as a special token or spelled in ordinary ones."""
    tokens = _list_special_tokens(tokenizer, markers)
    return [
        f"{name}: spelled_{name}" + "".join(f" | {terminal} {token}" for token in tokens),
        f"spelled_{name}[lazy]: {terminal} ({' | '.join(map(json.dumps, markers))})",
    ]


class MaskSource(Protocol):
    def prepare_mask(self, token_ids: Sequence[int]) -> bool:
        """Start to compute the mask after token_ids, and return whether compute_mask need not wait for it."""

    def compute_mask(self, token_ids: Sequence[int]) -> NDArray[np.bool_]: ...

    def compute_fallback_mask(self, token_ids: Sequence[int]) -> NDArray[np.bool_] | None: ...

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
        self._fallback_id = vocabulary_size
        self._tokenizer = tokenizer
        self._grammar = _decode_grammar(grammar)
        self._compile_grammar(())

    def _compile_grammar(self, token_ids: Sequence[int]) -> None:
        """Start with an empty lexer, whose limits allow a replay of token_ids.

        The lexer never frees a state, and each character of a bounded string adds some. Only a mask renews
        its fuel, and a replay computes none. So a long valid reply can exhaust both.
        """
        defaults = LLParserLimits()
        byte_count = sum(len(self._tokenizer.get_token_bytes(int(token_id))) for token_id in token_ids)
        limits = LLParserLimits(
            initial_lexer_fuel=MAX_INITIAL_FUEL + defaults.step_lexer_fuel * len(token_ids),
            step_lexer_fuel=MAX_STEP_FUEL,
            max_lexer_states=MAX_CACHED_STATE_COUNT + byte_count,
            max_grammar_size=50_000,
            verbose_errors=False,
        )
        self._initial_matcher = LLMatcher(self._vocabulary, self._grammar, log_level=0, limits=limits)
        self._matcher = self._initial_matcher.deep_copy()
        self._token_ids: list[int] = []
        self._checkpoint: tuple[LLMatcher, list[int]] = self._initial_matcher, []
        """The state after the latest replay of several tokens, to which a restarted run returns."""
        _raise_error(self._matcher)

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
        biases = self._matcher.compute_logit_bias()
        if self._matcher.is_error():
            self._compile_grammar(token_ids)
            self._move_to(token_ids)
            biases = self._matcher.compute_logit_bias()
        _raise_error(self._matcher)
        return self._convert_biases(biases)

    def compute_fallback_mask(self, token_ids: Sequence[int]) -> NDArray[np.bool_] | None:
        """Return the part of compute_mask that follows FALLBACK_TOKEN, or None if that cannot come next."""
        self._move_to(token_ids)
        if self._matcher.is_stopped() or not self._matcher.validate_tokens([self._fallback_id]):
            return None
        matcher = self._matcher.deep_copy()
        matcher.consume_token(self._fallback_id)
        biases = matcher.compute_logit_bias()
        _raise_error(matcher)
        mask = self._convert_biases(biases)
        for token_id in np.flatnonzero(mask).tolist():  # After whitespace, the model would choose again.
            mask[token_id] = not self._tokenizer.get_token_bytes(token_id).isspace()
        return mask

    def _convert_biases(self, biases: bytes) -> NDArray[np.bool_]:
        return np.frombuffer(biases, np.uint8, self._fallback_id).astype(np.bool_)

    def is_complete(self, token_ids: Sequence[int]) -> bool:
        """Return whether token_ids satisfy the grammar and cannot be extended, except with EOS."""
        self._move_to(token_ids)
        return self._matcher.is_stopped()

    def consume_tokens(self, token_ids: Sequence[int]) -> Iterator[int]:
        """Move to the end of token_ids. Before each token that is matched, yield its index."""
        yield from self._match_tokens(token_ids)
        if self._matcher.is_error():  # llguidance reports a lack of fuel as a forbidden token.
            self._compile_grammar(token_ids)
            yield from self._match_tokens(token_ids)
        _raise_error(self._matcher)

    def _match_tokens(self, token_ids: Sequence[int]) -> Iterator[int]:
        if self._matcher.is_error() or not has_prefix(token_ids, self._token_ids):
            matcher, prefix = self._checkpoint
            if not has_prefix(token_ids, prefix):
                matcher, prefix = self._initial_matcher, []
            self._matcher, self._token_ids = matcher.deep_copy(), list(prefix)
        new_ids = token_ids[len(self._token_ids) :]
        for token_id in map(int, new_ids):
            yield len(self._token_ids)
            self._token_ids.append(token_id)
            if not (self._matcher.is_stopped() and token_id in self._tokenizer.eos_token_ids):
                self._matcher.consume_token(token_id)
        if len(new_ids) > 1 and not self._matcher.is_error():
            self._checkpoint = self._matcher.deep_copy(), list(self._token_ids)

    def _move_to(self, token_ids: Sequence[int]) -> None:
        for _ in self.consume_tokens(token_ids):
            pass


def _raise_error(matcher: LLMatcher) -> None:
    if matcher.is_error():
        # The lines with a bar quote the grammar, and the first one starts with a position in it.
        lines = [line for line in matcher.get_error().splitlines() if not re.match(r"\s*\d*\s*\|", line)]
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
        self.tokens.append(FALLBACK_TOKEN.encode())
        self.special_token_ids.append(vocabulary_size)

    def __call__(self, data: bytes) -> list[int]:
        return self._tokenizer.encode_text(data.decode(), add_special_tokens=False)


def _list_special_tokens(tokenizer: Tokenizer, markers: Sequence[str]) -> list[str]:
    return [f"<[{token_id}]>" for token_id in map(tokenizer.find_special_id, markers) if token_id is not None]


def _list_spellings(tokenizer: Tokenizer, marker: str) -> list[str]:
    return [json.dumps(marker), *_list_special_tokens(tokenizer, [marker])]


def _render_repetition(characters: str) -> str:
    return f"({' | '.join(map(json.dumps, characters))})*"


def _create_grammar(
    rules: list[str], functions: Mapping[str, tuple[Schema, bool]], reply_schema: Schema | None
) -> str:
    """Add the rule json for reply_schema, and the rule call, which starts after a call's first quote.

    A reply's required keys keep their order, because a schema can put reasons before their conclusion.
    """
    arguments = {name: _prepare_schema(*function, False) for name, function in functions.items()}
    replies = [] if reply_schema is None else [_prepare_schema(reply_schema, True, True)]
    byte_count = sum(len(encode_json(value.narrowed_schema)) for value in [*arguments.values(), *replies])
    if byte_count > MAX_SCHEMA_BYTES:
        raise GrammarError(
            f"the schemas have {byte_count} bytes without their descriptions, "
            f"and the limit is {MAX_SCHEMA_BYTES}; send fewer or smaller ones"
        )
    for name, value in arguments.items():
        if not value.is_strict:  # The limit above bounds the time of this.
            schema = map_schemas(remove_unsupported_patterns, value.narrowed_schema)
            arguments[name] = value._replace(narrowed_schema=schema)
    call_rules, reply_rules = SchemaRules(), SchemaRules()
    try:
        calls = " | ".join(
            rf'{json.dumps(json.dumps(name))} "," "\"arguments\"" ":" {call_rules.add_schema(value)}'
            for name, value in arguments.items()
        )
        rules = [
            *rules,
            *(f"json: {reply_rules.render_grammar(reply_rules.add_schema(value))}" for value in replies),
        ]
    except UnsupportedSchemaError as error:
        raise GrammarError(f"the schema cannot be enforced: {error}") from None
    if calls:
        call = call_rules.render_grammar(f'":" ({calls})')
        rules.append(rf'call: "name\"" {call} SPACE? "}}"')
    return _encode_grammar(_HEADER + "\n".join(rules))


def _encode_grammar(rules: str) -> str:
    """rules can be over ten times as long as their schemas, and are compressed if a frame requires that."""
    if len((grammar := HEALING_PREFIX + rules).encode()) > MAX_GRAMMAR_BYTES:
        grammar = (
            HEALING_PREFIX + _COMPRESSED_PREFIX + base64.b64encode(zlib.compress(rules.encode())).decode()
        )
    if len(grammar) > MAX_GRAMMAR_BYTES:
        raise GrammarError(
            f"the schemas' rules have {len(grammar)} bytes after compression, "
            f"and the limit is {MAX_GRAMMAR_BYTES}; use fewer unions"
        )
    return grammar


def _decode_grammar(grammar: str) -> str:
    grammar = grammar.removeprefix(HEALING_PREFIX)
    if not grammar.startswith(_COMPRESSED_PREFIX):
        return grammar
    return zlib.decompress(base64.b64decode(grammar.removeprefix(_COMPRESSED_PREFIX))).decode()


def _prepare_schema(schema: Schema, is_strict: bool, keeps_required_order: bool) -> ValueSchema:
    _check_depth(schema, MAX_SCHEMA_DEPTH)
    schema = remove_annotations(schema)
    guard, draft = choose_alias_guard(schema), find_earliest_draft(schema)
    problems: list[str] = []
    narrowed_schema = narrow_schema(schema, problems, guard, draft)
    if problems and is_strict:
        raise GrammarError(f"the schema cannot be enforced: {problems[0]}")
    return ValueSchema(narrowed_schema, is_strict, guard == "short_escapes", keeps_required_order, draft)


def _check_depth(value: Any, remaining_depth: int) -> None:
    if isinstance(value, dict | list):
        if remaining_depth == 0:
            raise GrammarError(f"the schema nests more than {MAX_SCHEMA_DEPTH} levels; use $defs and $ref")
        for item in value.values() if isinstance(value, dict) else value:
            _check_depth(item, remaining_depth - 1)


def remove_annotations(schema: Any) -> Any:
    """A grammar travels over the links, and descriptions are most of a typical schema's bytes."""
    if isinstance(schema, list):
        return [remove_annotations(item) for item in schema]
    if not isinstance(schema, dict):
        return schema
    result = {key: value for key, value in schema.items() if key not in _ANNOTATION_KEYWORDS}
    for key, value in result.items():
        if key in _SCHEMA_KEYWORDS:
            result[key] = remove_annotations(value)
        elif key in SCHEMA_MAP_KEYWORDS and isinstance(value, dict):
            result[key] = {name: remove_annotations(item) for name, item in value.items()}
    return result
