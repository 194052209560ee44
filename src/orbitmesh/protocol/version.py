"""The version of everything that the hosts of one cluster must agree on."""

PROTOCOL_VERSION = 2
"""Covers the messages between nodes and between launchers, the store's records, and the defaults and first
plans of scenarios. Releases of one version can share a cluster. tests/test_protocol_version.py pins it."""
