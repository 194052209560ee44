"""A format that passes between hosts cannot change unnoticed within one PROTOCOL_VERSION."""

import json

from orbitmesh.protocol.version import PROTOCOL_VERSION
from tests.support.pin_protocol import PIN_PATH, compute_digests


def test_formats_are_those_of_the_protocol_version():
    pin = json.loads(PIN_PATH.read_text())
    changed = sorted({name for name, _ in pin["digests"].items() ^ compute_digests().items()})
    assert (pin["version"], changed) == (PROTOCOL_VERSION, []), (
        "hosts of different releases would disagree; run `python -m tests.support.pin_protocol`"
    )
