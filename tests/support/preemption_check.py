"""Checks that a stream ends only for a request that is then admitted, and that no more end than it needs."""

import math
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
import pytest
from scipy.sparse import csr_array
from scipy.sparse.csgraph import maximum_bipartite_matching

from orbitmesh.protocol.public_prefixes import PUBLIC_SCOPE
from orbitmesh.protocol.streams import GenerationListener, StreamError, StreamRequest
from orbitmesh.station.generator import Generator
from orbitmesh.station.streams.errors import NO_LINK
from tests.support.mesh_cluster import MeshCluster

PREEMPTION_TEXTS = ("higher service_tier", "fair share")
MAX_NOTICE_DELAY_S = 0.7
"""From an admission to the end of its victims. It covers one lost message."""
MAX_ADMISSION_DELAY_S = 2.0
"""From the end of a victim to the admission, which may wait for the release of KV memory."""


@dataclass
class GenerationRecord:
    """Stands between a generation and its listener."""

    cluster: MeshCluster
    listener: GenerationListener
    request: StreamRequest
    start_time: float
    row_count: int = 0
    has_token: bool = False
    admission_time: float = math.inf
    """That of its placement, or of its delegation to another station."""
    end_time: float = math.inf
    error: StreamError | None = None

    @property
    def is_preempted(self) -> bool:
        return bool(self.error) and any(text in self.error.message for text in PREEMPTION_TEXTS)

    def handle_admitted(self) -> None:
        self.admission_time = self.cluster.now
        self.listener.handle_admitted()

    def handle_generated(self, token) -> None:
        self.has_token = True
        self.listener.handle_generated(token)

    def handle_failed(self, error: StreamError) -> None:
        self.end_time, self.error = self.cluster.now, error
        if error == NO_LINK:
            self.admission_time = min(self.admission_time, self.end_time)
        self.listener.handle_failed(error)

    def may_preempt(self, victim: "GenerationRecord") -> bool:
        request, other = self.request, victim.request
        is_ranked_higher = request.tier < other.tier or (
            request.tier == other.tier and request.scope != other.scope
        )
        return (
            (is_ranked_higher and request.scope != PUBLIC_SCOPE and request.service_tier != "flex")
            and request.model == other.model
            and self.start_time <= victim.end_time
            and -MAX_NOTICE_DELAY_S <= self.admission_time - victim.end_time <= MAX_ADMISSION_DELAY_S
        )


class PreemptionCheck:
    def __init__(self, monkeypatch: pytest.MonkeyPatch, cluster: MeshCluster) -> None:
        self.records: list[GenerationRecord] = []
        self._has_fixed_lanes = cluster.context.group_model is None
        start_generation = Generator.start_generation

        def start_recorded(generator, stream_id, request, token_ids, listener, *arguments):
            self.records.append(record := GenerationRecord(cluster, listener, request, cluster.now))
            generation = start_generation(generator, stream_id, request, token_ids, record, *arguments)
            record.row_count = generation.reserved_row_count
            return generation

        monkeypatch.setattr(Generator, "start_generation", start_recorded)

    def list_victims(self) -> list[GenerationRecord]:
        return [record for record in self.records if record.is_preempted]

    def find_violations(self, rows_per_victim: float, outages: list[tuple[float, float]]) -> Iterator[str]:
        """Match each victim with an admission, which gets one for each rows_per_victim of its KV rows.

        On fixed lanes, it may also need the prefill time of any number of prompts.
        A request may be lost with its station or its scheduler, so victims within outages need no match.
        """
        victims = [
            victim
            for victim in self.list_victims()
            if not any(
                start - MAX_ADMISSION_DELAY_S <= victim.end_time <= end + MAX_ADMISSION_DELAY_S
                for start, end in outages
            )
        ]
        admissions = [
            record
            for record in self.records
            if record.admission_time < math.inf
            for _ in range(max(math.ceil(record.row_count / rows_per_victim), 1))
        ]
        if self._has_fixed_lanes:
            victims = [
                victim
                for victim in victims
                if victim.has_token or not any(item.may_preempt(victim) for item in admissions)
            ]
        is_possible = np.array([[item.may_preempt(victim) for item in admissions] for victim in victims])
        matches = maximum_bipartite_matching(csr_array(is_possible), "column") if victims else ()
        for victim, match in zip(victims, matches, strict=True):
            if match < 0:
                request = victim.request
                yield (
                    f"preemption: a {request.service_tier} stream of {request.scope!r} ended at "
                    f"{victim.end_time:.3f} for no admitted request: {victim.error.message}"
                )
