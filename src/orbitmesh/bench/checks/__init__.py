"""Checks of a history against the promises."""
