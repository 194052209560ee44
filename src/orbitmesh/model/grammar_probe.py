"""A program that compiles the grammar on its standard input, and is killed if that takes too long.

llguidance's own limits do not bound every step of a compilation, and a thread cannot be interrupted. This
file imports nothing of orbitmesh, so that it starts quickly.
"""

import signal
import sys

from llguidance import LLMatcher, LLParserLimits

MAX_COMPILE_CPU_S = 0.25
"""A satellite that runs the head compiles the grammar too, and delays its other streams meanwhile."""
PARSER_LIMITS = LLParserLimits(max_grammar_size=50_000, max_lexer_states=50_000, verbose_errors=False)

if __name__ == "__main__":
    grammar = sys.stdin.read()
    signal.setitimer(signal.ITIMER_PROF, MAX_COMPILE_CPU_S)  # SIGPROF terminates by default.
    LLMatcher.validate_grammar(grammar, limits=PARSER_LIMITS)
    signal.setitimer(signal.ITIMER_PROF, 0)
