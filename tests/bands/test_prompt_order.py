"""The entrance's order, for prompts whose chunks have one position and take STOP_S."""

from collections import Counter
from itertools import groupby, pairwise

import pytest

from orbitmesh.protocol.prefill_messages import PromptRank
from orbitmesh.protocol.timeouts import PREFILL_STALL_S
from orbitmesh.satellite.bands.prefill.prompt_order import (
    MAX_CHUNK_GAP_S,
    MAX_YIELD_S,
    PromptOrder,
    WaitingPrompt,
)

STOP_S = 0.014


class EntranceDriver:
    def __init__(self):
        self.order, self.prompts, self.now = PromptOrder(), [], 0.0

    def add_prompt(self, run_id, position_count, **rank):
        prompt = WaitingPrompt(run_id, PromptRank(**rank), self.now)
        prompt.unstarted_count, prompt.next_count = position_count, 1
        self.prompts.append(prompt)
        return prompt

    def admit_chunks(self, count):
        """Return the run id of each."""
        run_ids = []
        for _ in range(count):
            prompt = self.order.admit_chunk([item for item in self.prompts if item.unstarted_count], self.now)
            prompt.unstarted_count -= 1
            self.now += STOP_S
            run_ids.append(prompt.run_id)
        return run_ids


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ((10, {}), (30, {})),
        ((10, {"scope": "a"}), (30, {"scope": "b"})),
        ((30, {"age_s": 2.1}), (10, {})),
        ((30, {"is_resume": True}), (10, {"age_s": 50})),
        ((30, {}), (10, {"tier": 1, "is_resume": True, "scope": "b", "weight": 9.0})),
        ((10, {"scope": "b"}), (30, {"is_resume": True})),
    ],
)
def test_one_prompt_precedes_the_other(first, second):
    driver = EntranceDriver()
    driver.add_prompt(2, second[0], **second[1])
    driver.add_prompt(1, first[0], **first[1])
    assert [run_id for run_id, _ in groupby(driver.admit_chunks(40))] == [1, 2]


@pytest.mark.parametrize("weight", [1.0, 3.0])
def test_keys_share_by_weight_whatever_their_number_of_prompts(weight):
    driver = EntranceDriver()
    for _ in range(8):
        driver.add_prompt(0, 400, scope="many")
    driver.admit_chunks(500)
    driver.add_prompt(1, 2000, scope="one", weight=weight)
    counts = Counter(driver.admit_chunks(1500))
    assert counts[1] / counts[0] == pytest.approx(weight, rel=0.3)


def test_key_saves_no_share_while_it_is_idle():
    driver = EntranceDriver()
    driver.add_prompt(0, 5000, scope="busy")
    driver.add_prompt(1, 1, scope="idle")
    driver.admit_chunks(2000)
    driver.add_prompt(1, 1000, scope="idle")
    assert Counter(driver.admit_chunks(200))[0] == pytest.approx(100, abs=5)


def test_every_prompt_gets_a_minimum_share():
    driver = EntranceDriver()
    driver.add_prompt(0, 1000)
    for run_id in (1, 2, 3):
        driver.add_prompt(run_id, 2000, tier=run_id % 2)
    run_ids = driver.admit_chunks(900)
    assert run_ids.count(0) > 860
    for run_id in (1, 2, 3):
        indexes = [0, *(index for index, item in enumerate(run_ids) if item == run_id), len(run_ids)]
        assert max(b - a for a, b in pairwise(indexes)) * STOP_S < MAX_CHUNK_GAP_S + 4 * STOP_S


def test_later_boards_prefer_short_prompts_and_the_lower_tier():
    driver = EntranceDriver()
    prompts = [driver.add_prompt(0, 10), driver.add_prompt(1, 7000), driver.add_prompt(2, 10, tier=1)]
    short_s, long_s, flex_s = (prompt.get_yield_time(prompts) for prompt in prompts)
    assert 0 < short_s < long_s < flex_s == MAX_YIELD_S


def test_later_boards_prefer_the_key_with_less_work_for_its_weight():
    driver = EntranceDriver()
    ranks = [{"scope": "heavy", "weight": 3.0}, {"scope": "one"}, {"scope": "two"}, {"scope": "two"}]
    prompts = [driver.add_prompt(0, 200, **rank) for rank in ranks]
    heavy_s, one_s, two_s, _ = (prompt.get_yield_time(prompts) for prompt in prompts)
    assert heavy_s < one_s < two_s


def test_overdue_prompts_leave_a_resume_its_precedence(monkeypatch):
    monkeypatch.setitem(globals(), "STOP_S", 0.11)
    driver = EntranceDriver()
    driver.add_prompt(0, 1500, is_resume=True)
    for run_id in range(1, 16):
        driver.add_prompt(run_id, 1000)
    run_ids = driver.admit_chunks(1000)
    assert run_ids.count(0) >= 400
    for run_id in range(1, 16):
        indexes = [0, *(index for index, item in enumerate(run_ids) if item == run_id), len(run_ids)]
        assert max(b - a for a, b in pairwise(indexes)) * STOP_S < PREFILL_STALL_S - 1
