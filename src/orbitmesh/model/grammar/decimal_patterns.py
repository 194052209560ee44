"""Regular expressions for ranges of positive decimal numbers.

They have no intersection and no complement, whose dead ends llguidance would search for at every token.
The order of a number is the power of ten of its first significant digit.
"""

import math
from collections.abc import Sequence
from fractions import Fraction
from itertools import groupby
from typing import NamedTuple


class Segment(NamedTuple):
    """The numbers of these orders whose significant digits lie from low_digits to high_digits."""

    first_order: float
    last_order: float
    """Each is an integer or infinite."""
    low_digits: str = "1"
    high_digits: str | None = None


def split_decimal(value: Fraction) -> tuple[str, int]:
    """Return the significant digits and the order of the positive value."""
    scale = value.denominator.bit_length()
    text = str(int(value * 10**scale))
    return text.rstrip("0"), len(text) - 1 - scale


def list_segments(low: Fraction, high: Fraction | None) -> list[Segment]:
    """Divide the positive numbers from low to high. Only a segment of one order limits its digits."""
    low_digits, first = split_decimal(low) if low else ("1", -math.inf)
    high_digits, last = split_decimal(high) if high else (None, math.inf)
    if first == last:
        return [Segment(first, last, low_digits, high_digits)]
    segments = [Segment(first, first, low_digits)] if low_digits != "1" else []
    if (middle := Segment(first + len(segments), last - 1)).first_order <= middle.last_order:
        segments.append(middle)
    return [*segments, Segment(last, last, "1", high_digits)] if high else segments


def render_integers(low: int, high: int) -> str:
    segments = list_segments(Fraction(max(low, 1)), Fraction(high)) if high else []
    return "|".join(["0"] * (low == 0) + [render_segment(segment, True) for segment in segments])


def render_mantissas(numbers: Sequence[str]) -> str:
    """Match d.dd for each of the sorted numbers of three digits, with any count of trailing zeros."""
    patterns = []
    for prefix, group in groupby(numbers, lambda number: number[:2]):
        last_digits = "".join(number[2] for number in group)
        patterns.append(rf"{prefix[0]}\.{prefix[1]}[{last_digits}]{'?' * ('0' in last_digits)}")
    whole_numbers = [number[0] for number in numbers if number.endswith("00")]
    return "|".join([f"({'|'.join(patterns)})0*", *whole_numbers])


def render_segment(segment: Segment, is_integer: bool, max_free_count: int | None = None) -> str:
    """max_free_count limits the last digits of a fraction, which no bound decides.

    With is_integer, the segment's lowest number must be an integer.
    """
    first, last, low_digits, high_digits = segment
    free_count = max_free_count or ""

    def render_digits(low: str, high: str | None, integer_count: int) -> str:
        """Match the remaining digits, of which integer_count precede the point. It is negative after that."""
        if is_integer and integer_count == 0:
            return ""
        if not (low or high):
            digit = "[0-9]" if high is None else "0"
            if integer_count < 0:
                return f"{digit}{{0,{free_count}}}"
            fraction = "" if is_integer else rf"(\.{digit}{{1,{free_count}}})?"
            return f"{digit}{{{integer_count}}}" * bool(integer_count) + fraction
        lowest, highest = int(low[:1] or 0), 9 if high is None else int(high[:1] or 0)
        digits_by_bounds: dict[tuple[str, str | None], str] = {}
        for value in range(lowest, highest + 1):
            bounds = low[1:] * (value == lowest), high[1:] if high is not None and value == highest else None
            digits_by_bounds[bounds] = digits_by_bounds.get(bounds, "") + str(value)
        alternatives = "|".join(
            f"[{digits[0]}-{digits[-1]}]{render_digits(*bounds, integer_count - 1)}"
            for bounds, digits in digits_by_bounds.items()
        )
        pattern = rf"(\.({alternatives}))" if integer_count == 0 else f"({alternatives})"
        return pattern + "?" * (integer_count <= 0 and not low)

    patterns = []
    if first < 0:
        zeros = _render_count(max(-last - 1, 0), -first - 1)
        patterns.append(rf"0\.0{zeros}{render_digits(low_digits, high_digits, -1)}")
    if first == last >= 0:
        patterns.append(render_digits(low_digits, high_digits, int(first) + 1))
    elif last >= 0:
        patterns.append(f"[1-9][0-9]{_render_count(max(first, 0), last)}{render_digits('', None, 0)}")
    return "|".join(patterns)


def _render_count(low: float, high: float) -> str:
    return f"{{{low},{'' if high == math.inf else high}}}"
