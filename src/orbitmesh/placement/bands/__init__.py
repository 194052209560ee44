"""Bands of rings: their plans, and the model of a group's speed."""
