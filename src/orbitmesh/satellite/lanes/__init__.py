"""The executor of fixed lanes."""
