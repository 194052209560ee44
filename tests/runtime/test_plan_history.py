"""The launcher's record of committed plans."""

import msgspec

from orbitmesh.controller.bootstrap import get_deployment_keys
from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.lane_records import LaneRecord, add_checksums
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.common.deployment import create_deployment
from orbitmesh.runtime.common.plan_history import PlanHistory
from orbitmesh.scenario.loading import load_scenario
from orbitmesh.store.embedded.sqlite import SqliteStore


def test_plans_are_read_only_after_a_change_and_superseded_ones_are_kept(tiny_model):
    deployment = create_deployment(load_scenario("small"), tiny_model, "mesh")
    keys = get_deployment_keys(deployment.initial_plan, deployment.context, "mesh")
    store, history = SqliteStore(":memory:"), PlanHistory(deployment)
    store.execute(deployment.create_bootstrap_transactions())

    def poll_store():
        is_stale = history.is_stale(store.execute([history.create_revision_transaction()])[0])
        if is_stale:
            history.add_plans(store.execute([history.create_read_transaction()])[0])
        return is_stale

    assert [poll_store(), poll_store()] == [True, False]
    first_plan = deployment.initial_plan[0]
    second_plan = msgspec.structs.replace(first_plan, epoch=2)
    values = {keys.get_lane_key(0): LaneRecord(second_plan, revision=1), keys.revisions_key: {0: 1}}
    payloads = {key: msgspec.msgpack.encode(value) for key, value in values.items()}
    store.execute([Transaction(writes=add_checksums(payloads))])
    assert [poll_store(), poll_store()] == [True, False]
    entries = [entry for entry in history.describe_plans() if entry["lane"] == 0]
    assert [entry["current"] for entry in entries] == [False, True]
    assert msgspec.convert(entries, list[LanePlan]) == [first_plan, second_plan]
    assert history.get_current_plans() == [second_plan, *deployment.initial_plan[1:]]
