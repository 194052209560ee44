"""The OpenAI-compatible HTTP API of a station."""
