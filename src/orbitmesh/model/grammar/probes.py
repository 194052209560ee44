"""Asks llguidance about a small part of a grammar, before that part can make the whole grammar fail."""

import json
import re
from typing import Any

from llguidance import LLMatcher, LLParserLimits, LLTokenizer

_MAX_SEARCH_FUEL = 20_000


def can_compile(schema: dict[str, Any]) -> bool:
    return not LLMatcher.validate_grammar(f"start: %json {json.dumps(schema)}")


def can_compile_pattern(pattern: str) -> bool:
    """The flag U replaces i, which causes no error, but makes large Unicode classes take seconds."""
    pattern = re.sub(r"\(\?[a-zA-Z-]+[:)]", lambda flags: flags[0].replace("i", "U"), pattern)
    return can_compile({"type": ["string", "null"], "pattern": pattern})


def may_match_key(terminal: str) -> bool:
    """Return False if a short search proves that the Lark terminal matches no quoted key."""
    limits = LLParserLimits(initial_lexer_fuel=_MAX_SEARCH_FUEL, step_lexer_fuel=_MAX_SEARCH_FUEL)
    grammar = f'%llguidance {{"no_forcing": true}}\nstart: KEY | "0"\nKEY: {terminal}'
    matcher = LLMatcher(LLTokenizer("byte"), grammar, log_level=0, limits=limits)
    return bool(matcher.compute_logit_bias()[ord('"')]) or matcher.is_error()
