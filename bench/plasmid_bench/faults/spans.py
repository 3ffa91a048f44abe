"""Sets of moments."""

import bisect
from collections.abc import Iterable, Iterator, Sequence

Span = tuple[float, float]


def overlaps(these: Sequence[Span], those: Sequence[Span]) -> list[Span]:
    """What each of these has in common with each of those."""
    common = ((max(a, c), min(b, d)) for a, b in these for c, d in those)
    return [(start, end) for start, end in common if start < end]


class Spans:
    """The union of some stretches of time."""

    def __init__(self, *groups: Iterable[Span]) -> None:
        self._starts: list[float] = []
        self._ends: list[float] = []
        for start, end in sorted(span for group in groups for span in group if span[0] < span[1]):
            if self._ends and start <= self._ends[-1]:
                self._ends[-1] = max(self._ends[-1], end)
            else:
                self._starts.append(start)
                self._ends.append(end)

    def __iter__(self) -> Iterator[Span]:
        return zip(self._starts, self._ends, strict=True)

    def touching(self, start: float, end: float) -> list[Span]:
        first, last = bisect.bisect_left(self._ends, start), bisect.bisect_right(self._starts, end)
        return list(zip(self._starts[first:last], self._ends[first:last], strict=True))

    def seconds(self, start: float, end: float) -> float:
        return sum(min(b, end) - max(a, start) for a, b in self.touching(start, end))

    def covers(self, start: float, end: float) -> bool:
        return any(a <= start and end <= b for a, b in self.touching(start, end))
