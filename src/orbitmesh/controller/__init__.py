"""Controller logic: the lease, epochs and block migration."""
