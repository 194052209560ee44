"""A key's resumes precede its new prompts, and the one that has waited the longest goes first."""

from msgspec.structs import replace

from orbitmesh.protocol.tiers import PRIORITY_TIER
from orbitmesh.station.admission.queue import MAX_QUEUE_TIME_S
from tests.bands.test_seating import SchedulerDriver, create_requirements
from tests.station.test_retry_order import create_full_mesh, list_admission_order, submit_request


def create_resume(key, stream_digest, context_length=20):
    return replace(create_requirements(key, True, context_length), stream_digest=stream_digest)


def test_queue_admits_a_refused_resume_before_a_later_one():
    mesh = create_full_mesh("other")
    submit_request(mesh, 1, is_resume=True)
    mesh.run_for(MAX_QUEUE_TIME_S + 0.2)
    waiting = [submit_request(mesh, token_id, is_resume=True) for token_id in (2, 1)]
    assert list_admission_order(mesh, waiting) == [1, 0]


def test_overdue_prompt_does_not_overtake_a_resume_in_the_queue():
    mesh = create_full_mesh("other")
    prompt = submit_request(mesh, 1)
    mesh.run_for(1)
    submit_request(mesh, 2, is_resume=True).slot_count = 3
    mesh.slot_count = 2
    mesh.run_for(MAX_QUEUE_TIME_S - 0.8)
    assert prompt.state == "refused"


def test_resumes_beyond_the_recovery_limit_hold_back_only_their_keys_prompts_of_their_tier(tiny_model):
    driver = SchedulerDriver(tiny_model, "constellation.plane_count=20", "constellation.raan_spread_deg=100")
    resumes = [create_resume(key, key) for key in range(24)]
    prompts = [
        create_requirements(100),
        replace(create_requirements(101), scope="other"),
        replace(create_requirements(102), tier=PRIORITY_TIER),
    ]
    placements = driver.place_streams(resumes + prompts)
    assert 23 not in placements and [key for key in placements if key >= 100] == [101, 102]


def test_scheduler_admits_the_resume_that_any_station_has_sent_first(tiny_model):
    driver = SchedulerDriver(tiny_model)
    streams = [create_requirements(key) for key in range(100)]
    streams = [streams[key] for key in driver.place_streams(streams)]
    assert not driver.place_streams([create_resume(200, 1)], 1)
    driver.place_streams([], 1)
    driver.cluster.run_for(1)
    assert not driver.place_streams([create_resume(201, 2), create_resume(202, 1)], 2)
    driver.place_streams(streams[1:])
    assert list(driver.scheduler.get_placements(driver.cluster.nodes.stations[2])) == [202]
