"""A station's OpenAI-compatible HTTP API."""
