"""Sets of moments."""

import bisect
from collections.abc import Iterable, Iterator

Span = tuple[float, float]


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

    def __and__(self, other: "Spans") -> "Spans":
        return Spans(*(other.within(*span) for span in self))

    def touching(self, start: float, end: float) -> list[Span]:
        first, last = bisect.bisect_left(self._ends, start), bisect.bisect_right(self._starts, end)
        return list(zip(self._starts[first:last], self._ends[first:last], strict=True))

    def within(self, start: float, end: float) -> list[Span]:
        return [(max(a, start), min(b, end)) for a, b in self.touching(start, end)]

    def seconds(self, start: float, end: float) -> float:
        return sum(b - a for a, b in self.within(start, end))

    def covers(self, start: float, end: float) -> bool:
        return any(a <= start and end <= b for a, b in self.touching(start, end))
