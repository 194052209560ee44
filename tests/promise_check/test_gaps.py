"""The audit applies the 10 s limit to a resume from its start."""

import msgspec
import pytest

from audit.checks import check_gaps
from audit.records import Connection, Record, Stream, Token


def create_token(time_s, index):
    return Token(time_s, index, 5, "00", 1, "a", msgspec.Raw(b"null"))


@pytest.mark.parametrize(
    ("token_times_s", "ended_s", "violation_count"),
    [([], 39, 0), ([], 41, 1), ([30.9], 42, 1), ([41], 42, 1)],
)
def test_resume_without_a_token_or_error_is_a_violation(token_times_s, ended_s, violation_count):
    first = Connection("read", 0, 0, 0, 0, 30, tokens=[create_token(29, 0)])
    resume = Connection(
        "read", 1, 1, 30, 30, ended_s, tokens=[create_token(item, 1) for item in token_times_s]
    )
    record = Record(streams=[Stream("key", "/v1/completions", {}, connections=[first, resume])])
    assert len(list(check_gaps(record))) == violation_count
