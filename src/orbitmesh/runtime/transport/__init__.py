"""Delivery of datagrams between node processes, within a host and between hosts."""
