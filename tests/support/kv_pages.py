"""Checks a satellite's page pool against the streams that reference it."""

from collections import Counter


def get_cache(node):
    executor = node.held if hasattr(node, "held") else node._runs
    return executor._cache


def count_leaked_pages(cache) -> int:
    """Return the number of pages whose counts differ from the streams' references, and of wrong totals."""
    reference_counts, pin_counts = Counter(), Counter()
    for stream in cache.streams.values():
        for rows in stream.layers.values():
            reference_counts.update(rows.pages)
            pin_counts.update(rows.pages if stream.run_count else ())
    pooled = {page for pages in cache.pool.pages for page in pages.values()}
    wrong_counts = {
        page
        for page in pooled
        if (page.reference_count, page.pin_count) != (reference_counts[page], pin_counts[page])
    }
    wrong_total_count = abs(cache.pool.page_count - len(pooled)) + abs(
        cache.pool.pinned_count - len(pin_counts)
    )
    return len(wrong_counts | (pooled ^ reference_counts.keys())) + wrong_total_count
