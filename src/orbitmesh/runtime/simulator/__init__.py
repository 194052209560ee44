"""The driver that runs all nodes in one process, in virtual time."""
