"""The pages of a satellite's KV memory, which streams with the same prefix share."""

from collections.abc import Sequence
from typing import Final


class Page:
    """PAGE_ROW_COUNT rows of one layer. The first stream that has them fills it, and it never changes."""

    __slots__ = ("address", "digest", "memory", "pin_count", "reference_count")

    def __init__(self, digest: bytes) -> None:
        self.digest: Final = digest
        """Identifies the model, the scope, and all token ids up to the page's end."""
        self.memory: memoryview | None = None
        """The array of the stream that filled the page, in which the rows are at their positions."""
        self.address = 0
        """That of memory."""
        self.reference_count = 0
        self.pin_count = 0
        """The references of streams with an open run."""


class PagePool:
    """A page counts against the KV memory from its first reference to its last, filled or not."""

    def __init__(self, layer_count: int) -> None:
        self.pages: Final[list[dict[bytes, Page]]] = [{} for _ in range(layer_count)]
        """By layer and digest."""
        self.page_count = 0
        self.pinned_count = 0

    def acquire_page(self, layer: int, digest: bytes) -> Page:
        page = self.pages[layer].get(digest)
        if page is None:
            page = self.pages[layer][digest] = Page(digest)
            self.page_count += 1
        page.reference_count += 1
        return page

    def release_pages(self, layer: int, pages: list[Page]) -> None:
        for page in pages:
            page.reference_count -= 1
            if not page.reference_count:
                del self.pages[layer][page.digest]
                self.page_count -= 1

    def pin_pages(self, pages: list[Page]) -> None:
        for page in pages:
            self.pinned_count += not page.pin_count
            page.pin_count += 1

    def unpin_pages(self, pages: list[Page]) -> None:
        for page in pages:
            page.pin_count -= 1
            self.pinned_count -= not page.pin_count

    def count_unpinned_pages(self, layer: int, digests: Sequence[bytes]) -> int:
        """digests is a chain from the first page. A stream pins all its pages, so the pinned ones lead."""
        pages, count = self.pages[layer], len(digests)
        while count and not (digests[count - 1] in pages and pages[digests[count - 1]].pin_count):
            count -= 1
        return len(digests) - count
