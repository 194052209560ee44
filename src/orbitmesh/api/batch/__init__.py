"""OpenAI's Files and Batch API (docs/batches.md)."""
