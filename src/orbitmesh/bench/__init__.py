"""Workloads, load client, history checker and reports."""
