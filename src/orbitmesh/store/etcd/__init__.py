"""The replicated back end."""
