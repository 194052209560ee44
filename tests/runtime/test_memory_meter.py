from types import SimpleNamespace

import psutil

from orbitmesh.runtime.launcher.memory_meter import MAX_SAMPLE_SIZE, estimate_memory


def test_large_role_is_sampled_and_small_role_is_measured_in_full(monkeypatch):
    measured_pids = []

    def create_process(pid):
        measured_pids.append(pid)
        memory = SimpleNamespace(pss=10 if pid < 1000 else pid)
        return SimpleNamespace(memory_full_info=lambda: memory)

    monkeypatch.setattr(psutil, "Process", create_process)
    roles_by_pid = dict.fromkeys(range(1000), "satellite") | {2000: "station", 3000: "station"}
    assert estimate_memory(roles_by_pid) == 1000 * 10 + 2000 + 3000
    assert len(measured_pids) == MAX_SAMPLE_SIZE + 2
