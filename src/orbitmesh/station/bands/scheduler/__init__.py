"""The scheduler, which assigns lanes and prefill workers to all stations' streams."""
