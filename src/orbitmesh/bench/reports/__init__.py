"""Figures and reports of a history."""
