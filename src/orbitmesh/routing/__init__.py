"""Contact-graph routes, detours and link reliability."""
