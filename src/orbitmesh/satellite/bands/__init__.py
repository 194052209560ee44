"""A satellite's part in a band: KV rows, decoding in groups, and prefill."""
