"""Export formats of the contact plan."""

import csv
import json
import math
from collections.abc import Sequence
from typing import TextIO

from orbitmesh.orbit.contacts import Contact
from orbitmesh.scenario.contact_file import COLUMNS
from orbitmesh.scenario.nodes import NodeDirectory


def write_csv(contacts: Sequence[Contact], nodes: NodeDirectory, output: TextIO) -> None:
    writer = csv.writer(output, lineterminator="\n")
    writer.writerow(COLUMNS)
    writer.writerows(_create_row(contact, nodes) for contact in contacts)


def write_json(contacts: Sequence[Contact], nodes: NodeDirectory, output: TextIO) -> None:
    rows = [dict(zip(COLUMNS, _create_row(contact, nodes), strict=True)) for contact in contacts]
    print(json.dumps(rows), file=output)


def write_ion(contacts: Sequence[Contact], nodes: NodeDirectory, output: TextIO) -> None:
    """Write ionrc commands. ION counts whole seconds, so contacts are rounded inward and delays up."""
    print("# ION contact plan. Times are seconds into the orbit. Node numbers:", file=output)
    for node in range(nodes.stations.stop):
        print(f"# {node + 1} {nodes.get_name(node)}", file=output)
    for contact in contacts:
        start_s, end_s = math.ceil(round(contact.start_s, 3)), math.floor(round(contact.end_s, 3))
        if start_s >= end_s:
            continue
        a, b, bytes_per_s = contact.a + 1, contact.b + 1, round(contact.rate_mbit_s * 1e6 / 8)
        print(f"a contact +{start_s} +{end_s} {a} {b} {bytes_per_s}", file=output)
        print(f"a contact +{start_s} +{end_s} {b} {a} {bytes_per_s}", file=output)
        print(f"a range +{start_s} +{end_s} {a} {b} {math.ceil(contact.mean_delay_s)}", file=output)


def _create_row(contact: Contact, nodes: NodeDirectory) -> tuple[str | float, ...]:
    return (
        nodes.get_name(contact.a),
        nodes.get_name(contact.b),
        round(contact.start_s, 3),
        round(contact.end_s, 3),
        contact.rate_mbit_s,
        round(contact.mean_delay_s * 1000, 3),
    )


WRITERS = {"csv": write_csv, "ion": write_ion, "json": write_json}
