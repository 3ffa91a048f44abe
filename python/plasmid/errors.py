"""What calls raise. Every message names the object, the node and the cause."""

import contextlib
from collections.abc import Callable, Iterator, Sequence
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from plasmid._native import Failures, Ref


def escaped(text: str) -> str:
    """Messages quote others' labels, keys and file names, which must not command a terminal."""
    if text.isprintable():
        return text
    return "".join(letter if letter.isprintable() else repr(letter)[1:-1] for letter in text)


class Error(Exception):
    """The base of all of Plasmid's errors.

    When part of a `put_many`, `scatter` or `get_many` fails, `results` has a value or an error for
    each input. Views cannot leave their process, so a pickled error has None in their place.
    When `refs` or `datasets.ls` may be incomplete, `results` is what it found.
    """

    _results: list | None = None
    _failures: "Failures | None" = None

    @property
    def results(self) -> list | None:
        """A value or an error for each input, or None if the call had only one."""
        if failures := self._failures:
            failures.put_in(self._results)
            self._failures = None
        return self._results

    @results.setter
    def results(self, results: list | None) -> None:
        self._results, self._failures = results, None

    def __str__(self) -> str:
        return escaped(super().__str__())

    def __reduce__(self) -> tuple:
        results, state = self.results, dict(self.__dict__)
        if results is not None:
            state["_results"] = [None if isinstance(r, memoryview) else r for r in results]
        return type(self), self.args, state


class ObjectLost(Error):
    """The object has not ended, but no copy of it can be reached."""

    lost: "Sequence[Ref]"
    """From `refs` or `datasets.ls`: a handle for each loss and doubt, which `free` accepts."""
    producers: Sequence[int]
    """From `read_shuffle`: the producers that are to be run again."""

    # Defaults in the class would hide the real values of an error that Ray has wrapped.
    def __getattr__(self, name: str) -> Sequence:
        if name in ("lost", "producers"):
            return ()
        raise AttributeError(name)


class OwnerDied(Error):
    """The object's owner has ended, or is silent."""


class ObjectFreed(Error):
    """Someone freed the object."""


class JobEnded(Error):
    """The job has ended, or no member of the cluster knows of it."""


class KeyExists(Error):
    """The key names an object with other bytes."""

    ref: "Ref"
    """That object. The error of a shuffle has none."""


class ObjectCorrupt(Error):
    """Every copy that can be reached fails its checksum."""


class StoreFull(Error):
    """The object can never fit, or nothing made room for it within --full-timeout."""


class NodeUnreachable(Error):
    """The worker's own node, a destination, or a node that a listing needs does not answer."""


class Timeout(Error, TimeoutError):
    """The caller's own `timeout` passed."""


class Cancelled(Error):
    """The push or the call was cancelled."""


class InvalidArgument(Error, ValueError):
    """The call makes no sense as it was made."""


class SystemFailure(Error):
    """The operating system refused something."""


class ClusterError(Error):
    """A cluster on this machine could not be started or found."""

    def __str__(self) -> str:  # It may quote the lines of a log.
        return "\n".join(map(escaped, Exception.__str__(self).split("\n")))


@contextlib.contextmanager
def results_as(convert: Callable[[list], list]) -> Iterator[None]:
    """Gives what a listing has found the form that it would have returned."""
    try:
        yield
    except Error as error:
        if error.results is not None:
            error.results = convert(error.results)
        raise
