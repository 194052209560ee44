"""Lark terminals for the numbers that a schema allows, in the spellings that models use.

llguidance's own ranges have no exponent and cannot end in a zero, so they force other digits on a model.
journal/bugs/bounded-number-changed.md explains which spellings are left out.
"""

import json
import math
import sys
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from fractions import Fraction
from functools import lru_cache
from itertools import product
from typing import Any, NamedTuple

from orbitmesh.model.grammar.decimal_patterns import (
    Segment,
    list_segments,
    render_integers,
    render_mantissas,
    render_segment,
    split_decimal,
)
from orbitmesh.model.grammar.exact_schema import INWARD_DIRECTION_BY_BOUND, UnsupportedSchemaError
from orbitmesh.model.grammar.probes import can_compile

NUMERIC_KEYWORDS = frozenset({*INWARD_DIRECTION_BY_BOUND, "multipleOf"})
MAX_EXACT_BOUND = 2**64
"""A larger bound is rounded inward to a float64, which limits the nesting of its terminal."""
MAX_STEP_COEFFICIENT = 10_000
"""llguidance needs a state for each remainder. Only a strict schema risks the limits with a larger one."""

_ANY_NUMBER = r"/-?(0|[1-9][0-9]*)(\.[0-9]+)?([eE][+-]?[0-9]+)?/"
_ZERO = r"0(\.0+)?([eE][+-]?[0-9]{1,3})?"
_ZERO_FRACTION = r"/(\.0+)?/"
_MANTISSA_ORDERS = range(-1, 3)
"""From 0.5e2 to 500e-1."""
_MANTISSA_DIGIT_COUNT = 16
"""A model that needs an exponent to reach the range must write it after about the digits of a float64."""
_MAX_ORDER = sys.float_info.max_10_exp - 1
_MIN_ORDER = -324
"""These two limit the exponent where a schema has no bound."""


class _NumberSet(NamedTuple):
    """The multiples of step from low to high. None means no restriction."""

    low: Fraction | None
    high: Fraction | None
    step: Fraction | None

    def contains_value(self, value: Fraction) -> bool:
        is_in_range = (self.low is None or self.low <= value) and (self.high is None or value <= self.high)
        return is_in_range and not (self.step and value % self.step)

    def find_magnitudes(self, sign: int) -> "_NumberSet | None":
        """Return the magnitudes of the values with that sign, or None if it has no such value."""
        low, high = (None if bound is None else sign * bound for bound in (self.low, self.high)[::sign])
        low = low if low is not None and low > 0 else None
        smallest = math.ceil((low or self.step) / self.step) * self.step if self.step else low
        if high is not None and (high <= 0 or (smallest and smallest > high)):
            return None
        return _NumberSet(low, high, self.step)


def has_valid_numbers(schema: dict[str, Any]) -> bool:
    """Return whether NumberRules can read schema. Draft 4's exclusive flags are boolean."""
    values = [schema[key] for key in NUMERIC_KEYWORDS & schema.keys()]
    are_finite = all(isinstance(value, int | float) and -math.inf < value < math.inf for value in values)
    return are_finite and schema.get("multipleOf", 1) > 0 and schema.get("multipleOf") is not True


class NumberRules:
    def __init__(
        self, add_terminal: Callable[[str], str], is_integer: bool, is_strict: bool, draft: int
    ) -> None:
        """add_terminal takes a terminal's definition, and returns its name."""
        self._add_terminal = add_terminal
        self._is_integer = is_integer
        self._is_strict = is_strict
        self._draft = draft

    def add_numbers(self, schemas: Sequence[dict[str, Any]], literals: Sequence[Any] | None) -> str | None:
        """Return the terminal for the numbers that satisfy all schemas, or None if no number does.

        literals has the values that their const and enum allow.
        """
        is_integer, is_strict = self._is_integer, self._is_strict
        numbers = _intersect_schemas(schemas, is_integer)
        if literals is not None:
            literals = [value for value in literals if type(value) in (int, float)]
            values = [value for value in literals if numbers.contains_value(_convert_number(value))]
            has_fractions = not is_integer and any(isinstance(value, float) for value in literals)
            spellings = [_render_literal(_convert_number(value), has_fractions) for value in values]
            return self._add_terminal(f"/{'|'.join(spellings)}/") if values else None
        if numbers.step and not _can_enforce_step(numbers.step, is_strict):
            if is_strict:
                raise UnsupportedSchemaError("multipleOf has too many digits; use at most 9")
            numbers = numbers._replace(step=Fraction(1) if is_integer else None)
        if not (numbers.step or numbers.low is not None or numbers.high is not None):
            return self._add_terminal(_ANY_NUMBER)
        # In draft 4, a number with an exponent is no integer.
        has_exponent = not is_integer or (self._draft > 4 and numbers.step == 1)
        alternatives = [
            prefix + self._add_magnitudes(magnitudes, has_exponent)
            for sign, prefix in [(1, ""), (-1, '"-" ')]
            if (magnitudes := numbers.find_magnitudes(sign))
        ]
        if numbers.contains_value(Fraction(0)):
            sign = "-?" if numbers.find_magnitudes(-1) else ""
            alternatives.append(f"/{sign}{0 if is_integer else _ZERO}/")
        return self._add_terminal(" | ".join(alternatives)) if alternatives else None

    def _add_magnitudes(self, magnitudes: _NumberSet, has_exponent: bool) -> str:
        (low, high, step), is_integer = magnitudes, self._is_integer
        plain = self._render_plain(magnitudes)
        if not has_exponent:
            return self._add_terminal(plain)
        segments = list_segments(low or Fraction(is_integer), high)
        # A mantissa outside the range needs its exponent, so only that of scientific notation may lie there.
        orders = [
            order
            for order in _MANTISSA_ORDERS
            if (order == 0 and not is_integer)
            or (max(low or 0, is_integer) <= Fraction(10) ** order <= (high or math.inf) / 10)
        ]
        scaled = " | ".join(filter(None, (self._add_scaled(*pair) for pair in product(segments, orders))))
        if step and not is_integer:
            multiples = self._add_scaled_multiples(step)
            scaled = scaled and multiples and f"({scaled}) & {multiples}"
        return self._add_terminal(f"{plain} | {scaled}" if scaled else plain)

    def _render_plain(self, magnitudes: _NumberSet) -> str:
        """Match magnitudes without an exponent. Each digit in an intersection costs lexer fuel."""
        low, high, step = magnitudes
        if not step:
            return self._add_range(low or Fraction(0), high, False)
        low, high = math.ceil((low or step) / step) * step, high and high // step * step
        if step.denominator > 1:
            return f"{self._add_range(low, high, False)} & {self._add_multiples(step)}"
        integers = self._add_range(low, high, True)
        if step > 1:
            integers = f"({integers} & {self._add_step(*_split_step(step))})"
        return integers if self._is_integer else f"{integers} {_ZERO_FRACTION}"

    def _add_range(self, low: Fraction, high: Fraction | None, is_integer: bool) -> str:
        patterns = (render_segment(segment, is_integer) for segment in list_segments(low, high))
        return self._add_terminal(f"/{'|'.join(patterns)}/")

    def _add_scaled(self, segment: Segment, order: int) -> str | None:
        """Match the numbers of segment whose mantissa has that order."""
        is_integer = self._is_integer
        first = max(segment.first_order, _MIN_ORDER, order if is_integer else _MIN_ORDER) - order
        if first > (last := min(segment.last_order, max(_MAX_ORDER, segment.first_order)) - order):
            return None
        mantissas = segment._replace(first_order=order, last_order=order)
        mantissa = self._add_terminal(f"/{render_segment(mantissas, is_integer, _MANTISSA_DIGIT_COUNT)}/")
        return f"{mantissa} {self._add_exponents(int(first), int(last))}"

    def _add_exponents(self, first: int, last: int) -> str:
        alternatives = [
            f"/[eE]{sign}0{{0,2}}({render_integers(max(low, 0), high)})/"
            for sign, low, high in [(r"\+?", first, last), ("-", -last, -first)]
            if high >= 0
        ]
        return self._add_terminal(" | ".join(alternatives))

    def _add_scaled_multiples(self, step: Fraction) -> str:
        """Match the multiples of step in scientific notation with up to three significant digits."""
        alternatives = [
            f"/{pattern}/ {self._add_exponents(exponent, _MAX_ORDER)}"
            for exponent, pattern in _group_mantissas(step).items()
        ]
        return self._add_terminal(" | ".join(alternatives)) if alternatives else ""

    def _add_multiples(self, step: Fraction) -> str:
        """llguidance can require all of a step's decimal places, so each count of them has its own step."""
        alternatives = [
            f"{self._add_step(coefficient, exponent)} {_ZERO_FRACTION}"
            if exponent >= 0
            else rf"({self._add_step(coefficient, exponent)} & /[0-9]+\.[0-9]+/) /0*/"
            for coefficient, exponent in _list_coarser_steps(step)
        ]
        return self._add_terminal(" | ".join(alternatives))

    def _add_step(self, coefficient: int, exponent: int) -> str:
        """Match the multiples of coefficient * 10 ** exponent, as llguidance spells them."""
        schema = {"type": "number", "multipleOf": _find_library_step(coefficient, min(exponent, 0))}
        multiples = self._add_terminal(f"%regex {json.dumps(schema)}")
        return self._add_terminal(f"{multiples} /0{{{exponent}}}/") if exponent > 0 else multiples


def _intersect_schemas(schemas: Sequence[dict[str, Any]], is_integer: bool) -> _NumberSet:
    steps = [_convert_number(schema["multipleOf"]) for schema in schemas if "multipleOf" in schema]
    steps += [Fraction(1)] * is_integer
    return _NumberSet(
        max(_list_bounds(schemas, 1, is_integer), default=None),
        min(_list_bounds(schemas, -1, is_integer), default=None),
        _compute_common_multiple(steps) if steps else None,
    )


def _list_bounds(schemas: Sequence[dict[str, Any]], direction: int, is_integer: bool) -> Iterator[Fraction]:
    """Yield inclusive bounds. A parser would round a value that is closer to an exclusive one onto it."""
    for key, bound in (item for schema in schemas for item in schema.items()):
        if INWARD_DIRECTION_BY_BOUND.get(key) != direction or isinstance(bound, bool):
            continue
        is_exclusive = key.startswith("exclusive")
        if is_exclusive and is_integer and abs(bound) <= MAX_EXACT_BOUND:
            bound = math.floor(bound) + 1 if direction > 0 else math.ceil(bound) - 1
        elif is_exclusive or (isinstance(bound, int) and abs(bound) > MAX_EXACT_BOUND):
            bound = max(-sys.float_info.max, min(bound, sys.float_info.max))
            bound = math.nextafter(bound, direction * sys.float_info.max)
        value = _convert_number(bound)
        yield Fraction(direction * math.ceil(direction * value)) if is_integer else value


def _convert_number(number: float) -> Fraction:
    """A float stands for the decimal that the schema's author wrote."""
    return Fraction(repr(number))


def _compute_common_multiple(steps: Sequence[Fraction]) -> Fraction:
    numerators, denominators = [step.numerator for step in steps], [step.denominator for step in steps]
    return Fraction(math.lcm(*numerators), math.gcd(*denominators))


def _split_step(step: Fraction) -> tuple[int, int]:
    """Return the smallest integer and the exponent of ten whose product is step."""
    digits, order = split_decimal(step)
    return int(digits), order + 1 - len(digits)


def _list_coarser_steps(step: Fraction) -> list[tuple[int, int]]:
    """Return the split steps of step's multiples that have no decimal place, one place, and so on."""
    places = range(max(-_split_step(step)[1], 0) + 1)
    return [_split_step(_compute_common_multiple([step, Fraction(1, 10**place)])) for place in places]


def _can_enforce_step(step: Fraction, is_strict: bool) -> bool:
    return max(step.numerator, step.denominator) <= MAX_EXACT_BOUND and all(
        (is_strict or coefficient <= MAX_STEP_COEFFICIENT)
        and _find_library_step(coefficient, min(exponent, 0))
        for coefficient, exponent in _list_coarser_steps(step)
    )


@lru_cache(maxsize=64)
def _group_mantissas(step: Fraction) -> dict[int, str]:
    """Return a pattern for the mantissas d.dd by the lowest exponent that makes them a multiple of step."""
    coefficient, exponent = _split_step(step)
    max_shift = coefficient.bit_length()
    patterns: defaultdict[int, list[str]] = defaultdict(list)
    for number in range(100, 1000):
        if number * 10**max_shift % coefficient == 0:
            shifts = (
                shift
                for shift in range(-2, max_shift + 1)
                if number * 10 ** (shift + 2) % (100 * coefficient) == 0
            )
            patterns[exponent + 2 + next(shifts)].append(str(number))
    return {key: render_mantissas(numbers) for key, numbers in patterns.items()}


@lru_cache(maxsize=1024)
def _find_library_step(coefficient: int, exponent: int) -> float | None:
    """Return a multipleOf that llguidance reads as coefficient * 10 ** exponent.

    It multiplies by ten until the float is an integer of 32 bits, which 0.07 misses by a rounding error.
    """
    step = float(f"{coefficient}e{exponent}")
    candidates = (step + count * math.ulp(step) for count in (0, -1, 1, -2, 2))
    return next((item for item in candidates if can_compile({"type": "number", "multipleOf": item})), None)


def _render_literal(value: Fraction, has_fractions: bool) -> str:
    if not has_fractions:
        return str(value)
    if not value:
        return _ZERO
    digits, order = split_decimal(abs(value))
    padded = "0" * -order + digits.ljust(order + 1, "0")
    sign = "-" if order < 0 else r"\+?" if order else "[+-]?"
    scientific = f"{_render_decimal(digits, 1)}[eE]{sign}0{{0,2}}{abs(order)}"
    return f"{'-' * (value < 0)}({_render_decimal(padded, max(order, 0) + 1)}|{scientific})"


def _render_decimal(digits: str, point_index: int) -> str:
    fraction = digits[point_index:]
    return digits[:point_index] + (rf"\.{fraction}0{{0,16}}" if fraction else r"(\.0{1,16})?")
