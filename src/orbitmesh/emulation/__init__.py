"""Link and board physics, and faults."""
