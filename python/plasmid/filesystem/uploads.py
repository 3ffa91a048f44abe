"""The bytes of a file that is being written, and the account of those that were never saved."""

import itertools
import os
import threading
import warnings
from collections.abc import Callable

from plasmid import Job, _native
from plasmid.errors import escaped
from plasmid.filesystem import closers, steps

Place = tuple[Job, str]

_numbers = itertools.count()
_unfinished: dict[Place, set["Upload"]] = {}
_dropped: set["Upload"] = set()  # No call has raised for these yet.
os.register_at_fork(after_in_child=_unfinished.clear)
os.register_at_fork(after_in_child=_dropped.clear)


class Upload:
    """Until it is saved, or somebody has been told that it is not, the process cannot succeed."""

    def __init__(self, place: Place, path: str, save: Callable[[list[bytes]], object]) -> None:
        self.place, self._path, self._save = place, escaped(path), save
        self._number, self._process = next(_numbers), os.getpid()
        self.parts: list[bytes] | None = []
        self._task_thread: int | None = None  # The pool's task that dropped it is running there.
        self._complaint = self.complaint("was never closed")
        forget_dropped(place)
        _unfinished.setdefault(place, set()).add(self)
        _native.fail_at_exit(self._number, self._complaint)

    def complaint(self, why: str) -> str:
        return f"plasmid://{self._path} {why}, and is not saved"

    def save(self) -> None:
        parts = self.parts
        self.discard()
        if parts is not None:
            self._save(parts)

    def discard(self) -> None:
        self.parts = None
        self.settle()

    def settle(self) -> None:
        _dropped.discard(self)
        (others := _unfinished.get(self.place, set())).discard(self)
        if not others:
            _unfinished.pop(self.place, None)
        _native.fail_at_exit(self._number, "")

    def end_unclosed(self, is_whole: bool, is_failing: bool) -> None:
        """For a finalizer, whose exceptions reach nobody."""
        if self._process != os.getpid() or self.parts is None:
            return
        parts, self.parts = self.parts, None
        if is_whole and not is_failing:
            try:
                self._save(parts)
                return self.settle()
            except BaseException as error:
                self._complaint = self.complaint(f"met {error!r} as it was collected")
                _native.fail_at_exit(self._number, self._complaint)
        if is_failing:
            self.settle()
        elif self in _unfinished.get(self.place, ()):
            # The collector may come for a file during any later task.
            runner = None if closers.is_collecting() else steps.task_runner()
            if runner and steps.call_after(runner, self._end_task):
                self._task_thread = threading.get_ident()
            _dropped.add(self)
        warnings.warn(self._complaint, RuntimeWarning, stacklevel=1)

    def _end_task(self, error: BaseException | None, may_raise: bool) -> None:
        """No pool looks at its worker's exit status, so the task itself must fail."""
        if error is not None:
            self.settle()
        elif may_raise:
            _raise_for({it for it in _dropped.copy() if it._task_thread == threading.get_ident()})
        self._task_thread = None


def note_saved(place: Place) -> None:
    """An attempt that a retry has overtaken is missed by nobody."""
    for upload in _unfinished.get(place, set()).copy():
        upload.settle()


def forget_dropped(place: Place) -> None:
    for upload in _dropped & _unfinished.get(place, set()):
        upload.settle()


def raise_for_dropped() -> None:
    """Once for each. It is no OSError, which libraries take for an absent file."""
    _raise_for({it for it in _dropped.copy() if it._task_thread in (None, threading.get_ident())})


def _raise_for(dropped: set[Upload]) -> None:
    if dropped:
        for upload in dropped:
            upload.settle()
        complaints = "; ".join(sorted(upload._complaint for upload in dropped))
        raise RuntimeError(f"{complaints}. Open a file with `with`, or close it")
