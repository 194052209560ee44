"""The clients that run a workload's sessions."""
