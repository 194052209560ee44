"""The fault seeds in which keys and tiers contend for a full cluster."""

import pytest

from tests.support.tier_faults import TierFaultRun


@pytest.mark.parametrize("seed", range(4))
def test_streams_end_only_for_admitted_requests(tiny_model, next_model, seed):
    run = TierFaultRun(tiny_model, seed, next_checkpoint=next_model)
    if failure := run.find_failure():
        pytest.fail(failure, pytrace=False)
    assert run.check.list_victims()
