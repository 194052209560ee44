"""Station logic: streams, admission, lane choice and recovery."""
