"""Orbit geometry and the contact plan."""
