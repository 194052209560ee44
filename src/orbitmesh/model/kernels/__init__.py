"""The compiled arithmetic, which gives the same bits on every CPU."""
