"""The orbitmesh command."""
