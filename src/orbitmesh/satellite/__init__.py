"""Satellite logic: executor, KV cache and block store."""
