"""Lark rules for the sequence of an object's members. A rule's parameter records those already written."""

from typing import NamedTuple

PARAMETER_BIT_COUNT = 64


class Members(NamedTuple):
    """Each member is an expression that matches a key, a colon and a value."""

    required: list[str]
    optional: list[str]
    unlisted: list[str]
    """These can repeat. They follow the required ones, so that a model cannot put those off forever."""
    keeps_required_order: bool
    min_count: int = 0
    max_count: int | None = None
    """These two bound the members that are not required, and need can_count."""

    @property
    def is_ordered(self) -> bool:
        """Whether the required members share a counter. Otherwise each has a bit."""
        return self.keeps_required_order or len(self.required) > PARAMETER_BIT_COUNT

    @property
    def required_bit_count(self) -> int:
        return len(self.required).bit_length() if self.is_ordered else len(self.required)

    @property
    def can_count(self) -> bool:
        if self.unlisted:
            return not self.optional and self.min_count <= 1
        return self.required_bit_count + len(self.optional) <= PARAMETER_BIT_COUNT


def render_members(name: str, members: Members, rules: list[str]) -> str:
    """Return the expression between the braces, and append its rules, whose names start with name."""
    bit_count = PARAMETER_BIT_COUNT - members.required_bit_count
    optional, repeatable = members.optional[:bit_count], members.optional[bit_count:] + members.unlisted
    first_members = []
    if repeatable:
        rules.append(f"{name}r: {' | '.join(repeatable)}")
        max_count = "" if members.max_count is None else members.max_count - 1
        rules.append(f"{name}s: {name}r" + f' ("," {name}r){{0,{max_count}}}' * (max_count != 0))
        first_members += [f"{name}s" + f" {name}n::0" * bool(optional)] * (not members.required)
    if members.required or optional:
        rules += _create_listed_rules(name, members._replace(optional=optional), bool(repeatable))
        first_members.append(f"{name}m::0")
    if not first_members:
        return ""
    return f"({' | '.join(first_members)}){'' if members.required or members.min_count else '?'}"


def _create_listed_rules(name: str, members: Members, has_repeatable: bool) -> list[str]:
    """The suffix m is a listed member, a follows it, s is a run of repeatable members, and n follows that."""
    first_bit, required_count = members.required_bit_count, len(members.required)
    required_bits, optional_bits = f"[0:{first_bit}]", f"[{first_bit}:{first_bit + len(members.optional)}]"
    has_required = (
        f"eq({required_bits}, {required_count})" if members.is_ordered else f"is_ones({required_bits})"
    )
    has_required = has_required if required_count else "true"
    can_end, has_room = has_required, "not(true)"
    if members.optional:
        # llguidance compares a count of bits only with numbers below 64.
        max_count = len(members.optional) if members.max_count is None else members.max_count
        has_room = f"bit_count_le({optional_bits}, {min(max_count, len(members.optional)) - 1})"
        if members.min_count:
            can_end = f"and({can_end}, bit_count_gt({optional_bits}, {members.min_count - 1}))"
    alternatives = [
        f"{member} {name}a::incr({required_bits}) %if eq({required_bits}, {index})"
        if members.is_ordered
        else f"{member} {name}a::set_bit({index}) %if bit_clear({index})"
        for index, member in enumerate(members.required)
    ]
    for bit, member in enumerate(members.optional, first_bit):
        condition = f"bit_clear({bit})" if members.max_count is None else f"and(bit_clear({bit}), {has_room})"
        alternatives.append(f"{member} {name}a::set_bit({bit}) %if {condition}")
    next_listed = f'"," {name}m::_ %if or(not({has_required}), {has_room})'
    continuations = f'"" %if {can_end} | {next_listed}'
    rules = [f"{name}m::_ : {' | '.join(alternatives)}"]
    if not has_repeatable:
        return [*rules, f"{name}a::_ : {continuations}"]
    without_run = next_listed if members.min_count else f"{name}n::_"
    return [
        *rules,
        f"{name}n::_ : {continuations}",
        f'{name}a::_ : {without_run} | "," {name}s {name}n::_ %if {has_required}',
    ]
