"""One host's configuration, files and shared memory."""
