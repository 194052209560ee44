"""The HTTP server, its limits and the delivery of responses."""
