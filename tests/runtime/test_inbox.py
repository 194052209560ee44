"""The slots and the socket of an inbox, with real sender processes."""

import os
import signal
import struct

import numba
import numpy as np
import pytest

from orbitmesh.pointers import copy_memory
from orbitmesh.runtime.host.forking import fork_process
from orbitmesh.runtime.transport import inbox_memory
from orbitmesh.runtime.transport.datagram_format import (
    FRAME_KIND,
    HEADER,
    MAX_DATAGRAM_BYTES,
    TERRESTRIAL_KIND,
)
from orbitmesh.runtime.transport.inbox import create_inboxes
from orbitmesh.runtime.transport.inbox_memory import SLOT_COUNT


@numba.njit
def move_datagram(inbox, target):
    """Return the datagram's size or 0, and whether it was in a slot."""
    for slot in range(SLOT_COUNT):
        if inbox_memory.get_filled_slots(inbox) >> slot & 1:
            datagram = inbox_memory.locate_datagram(inbox, slot)
            size = inbox_memory.get_datagram_bytes(datagram)
            copy_memory(target, datagram, size)
            inbox_memory.release_slots(inbox, 1 << slot)
            return size, True
    return inbox_memory.read_socket(inbox, target), False


def read_datagrams(inbox):
    buffer, datagrams = np.empty(MAX_DATAGRAM_BYTES, np.uint8), []
    while (result := move_datagram(inbox.address, buffer.ctypes.data))[0]:
        datagrams.append((buffer[: result[0]].tobytes(), result[1]))
    return datagrams


def create_datagram(source, number, kind=FRAME_KIND):
    return HEADER.pack(kind, source, 0.0, 0.0, number, 0, 1) + struct.pack("II", source, number) * (
        number % 50
    )


def create_open_inbox():
    inbox = create_inboxes([0])[0]
    inbox.open_slots()
    return inbox


def test_other_datagrams_and_frames_beyond_the_slots_use_the_socket():
    inbox, other = create_open_inbox(), create_datagram(1, 0, TERRESTRIAL_KIND)
    frames = [create_datagram(1, number) for number in range(SLOT_COUNT + 2)]
    for datagram in (other, *frames):
        inbox.add_datagram(datagram, 0.0)
    assert read_datagrams(inbox) == [
        *((frame, True) for frame in frames[:SLOT_COUNT]),
        *((datagram, False) for datagram in (other, *frames[SLOT_COUNT:])),
    ]


def test_restarted_receiver_drops_the_frames_of_its_predecessor_and_has_all_slots():
    inbox = create_open_inbox()
    for number in range(2 * SLOT_COUNT):
        if number == SLOT_COUNT:
            inbox.open_slots()
        inbox.add_datagram(create_datagram(1, number), 0.0)
    expected = [(create_datagram(1, number), True) for number in range(SLOT_COUNT, 2 * SLOT_COUNT)]
    assert read_datagrams(inbox) == expected


def test_concurrent_senders_lose_and_corrupt_no_frame():
    """A sender needs a credit for each batch, so that the socket cannot overflow."""
    inbox, (credit_reader, credit_writer) = create_open_inbox(), os.pipe()
    sender_count, frame_count, batch_size = 4, 8000, 40
    read_datagrams(inbox)

    def send_frames(source):
        frames = [create_datagram(source, number) for number in range(frame_count)]
        for number, frame in enumerate(frames):
            if number % batch_size == 0:
                os.read(credit_reader, 1)
            inbox.add_datagram(frame, 0.0)

    pids = [fork_process(lambda source=source: send_frames(source)) for source in range(sender_count)]
    received = []
    try:
        while len(received) < sender_count * frame_count:
            os.write(credit_writer, bytes(sender_count))
            end_count = len(received) + sender_count * batch_size
            while len(received) < end_count:
                received += [datagram for datagram, _ in read_datagrams(inbox)]
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
            os.waitpid(pid, 0)
    assert sorted(received) == sorted(
        create_datagram(source, number) for source in range(sender_count) for number in range(frame_count)
    )


def test_slot_of_a_sender_that_stopped_while_it_wrote_delays_no_other_frame():
    inbox = create_open_inbox()
    inbox.state["flags"] = 1 << SLOT_COUNT
    inbox.add_datagram(create_datagram(1, 7), 0.0)
    assert read_datagrams(inbox) == [(create_datagram(1, 7), True)]
    assert inbox.state["flags"] == 1 << SLOT_COUNT


def test_datagram_that_exceeds_a_slot_is_rejected():
    inbox, largest = create_open_inbox(), create_datagram(1, 0).ljust(MAX_DATAGRAM_BYTES, b"x")
    inbox.add_datagram(largest, 0.0)
    with pytest.raises(ValueError, match="MAX_DATAGRAM_BYTES"):
        inbox.add_datagram(largest + b"x", 0.0)
    assert read_datagrams(inbox) == [(largest, True)]
