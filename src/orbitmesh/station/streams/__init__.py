"""Durable streams: their creation, storage, replay and retention."""

from orbitmesh.station.streams.manager import StreamManager

__all__ = ["StreamManager"]
