"""KV rows: their memory, their copies and their leases."""
