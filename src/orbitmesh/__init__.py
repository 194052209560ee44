"""Serve a mixture-of-experts language model across an emulated low-orbit constellation."""
