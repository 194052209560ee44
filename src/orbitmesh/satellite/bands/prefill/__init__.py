"""Prefill on a band's spare satellites."""
