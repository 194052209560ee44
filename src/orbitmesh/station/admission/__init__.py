"""Which requests a station admits, and on which model."""
