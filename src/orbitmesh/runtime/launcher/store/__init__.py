"""A host's part of the store, and its backups."""
