"""Tells from the stack why a file is being closed or released. Wrappers do not pass that on.

Where a later Python's bytecode is not recognized, the answer is the one that saves nothing.
"""

import contextlib
import dis
import gc
import io
import itertools
import sys
import threading
from collections.abc import Iterator
from types import CodeType, FrameType

_OURS = ("fsspec.", "plasmid.filesystem", "pyarrow.fs")
_RELEASES = ("STORE_", "DELETE_", "POP_", "RETURN_", "RERAISE")
_WITHS = ("BEFORE_WITH", "LOAD_SPECIAL")  # The second from Python 3.14 on.
_ENDS = ("POP_TOP", "POP_JUMP", "STORE_", "RETURN_", "YIELD_")


def _frames() -> Iterator[FrameType]:
    frame: FrameType | None = sys._getframe(2)
    while frame is not None:
        yield frame
        frame = frame.f_back


def _is_finalizers(frame: FrameType) -> bool:
    """The finalizer of io's classes has no frame. It marks its object, and calls close()."""
    if frame.f_code.co_name == "close" and issubclass(type(frame.f_locals.get("self")), io.IOBase):
        with contextlib.suppress(AttributeError):
            return object.__getattribute__(frame.f_locals["self"], "_finalizing") is True
    return frame.f_code.co_name == "__del__"


def is_in_finalizer() -> bool:
    return any(map(_is_finalizers, _frames()))


def is_collecting() -> bool:
    """The collector ignores a request while it runs."""
    before = gc.get_stats()[0]["collections"]
    gc.collect(0)
    return gc.get_stats()[0]["collections"] == before


def failing_withs() -> int:
    """The number of `with` statements that an exception is leaving at this moment."""
    if sys.exception() is None:
        return 0
    steps = [frame.f_code.co_code[frame.f_lasti] for frame in _frames()]
    return steps.count(dis.opmap["WITH_EXCEPT_START"])


def _step_at(code: CodeType, offset: int) -> dis.Instruction:
    return [step for step in dis.get_instructions(code) if step.offset <= offset][-1]


def _is_close(code: CodeType, offset: int) -> bool:
    """Whether that step is `.close()`, or an exit of a `with`."""
    now = _step_at(code, offset)
    steps = [it for it in dis.get_instructions(code) if it.offset < now.offset]
    steps = [it for it in steps if it.opname != "PRECALL"]
    return now.opname == "WITH_EXCEPT_START" or (
        "CALL" in now.opname
        and (
            (steps[-1].opname in ("LOAD_METHOD", "LOAD_ATTR") and steps[-1].argval == "close")
            or any(it.opname in _WITHS and it.positions == now.positions for it in steps)
        )
    )


class ExplicitClose:
    """Made while a compressor's close() writes its last bytes, just before it releases the file."""

    def __init__(self, closing: FrameType) -> None:
        frame = closing.f_back or closing
        self._frame, self._code, self._offset = id(frame), frame.f_code, frame.f_lasti

    def is_running(self) -> bool:
        """False if a finalizer was the caller, which may come at any step of a program."""
        if (self._frame, self._offset) not in ((id(it), it.f_lasti) for it in _frames()):
            return False
        return _is_close(self._code, self._offset)


def _encloses(outer: dis.Positions | None, inner: dis.Positions | None) -> bool:
    if outer is None or inner is None or outer == inner or None in (*outer, *inner):
        return False
    begins_first = (outer.lineno, outer.col_offset) <= (inner.lineno, inner.col_offset)
    ends_last = (outer.end_lineno, outer.end_col_offset) >= (inner.end_lineno, inner.end_col_offset)
    return begins_first and ends_last


class _Statement:
    """The one that has the call at `offset`."""

    def __init__(self, code: CodeType, offset: int) -> None:
        opening = _step_at(code, offset)
        later = [step for step in dis.get_instructions(code) if step.offset > opening.offset]
        rest = list(itertools.takewhile(lambda it: not it.opname.startswith(_ENDS), later))
        self.around = [step for step in rest if _encloses(step.positions, opening.positions)]
        self.calls = [step.positions for step in self.around if "CALL" in step.opname]
        self.end = later[len(rest)] if len(rest) < len(later) else opening
        self.is_with = any(step.opname in _WITHS for step in self.around)
        handlers = dis.Bytecode(code).exception_entries  # type: ignore[attr-defined]
        # Its function may then go on after an exception.
        self.has_handler = any(it.start <= offset < it.end for it in handlers)


def _place_of(frame: FrameType | None) -> tuple[int, int] | None:
    return frame and (id(frame), frame.f_lasti)


class Opening:
    """The place in a program that has opened a file. It holds no frame, which may hold the file."""

    _thread = threading.local()

    def __init__(self) -> None:
        frames = [(it, str(it.f_globals.get("__name__"))) for it in _frames()]
        theirs = (it for it, module in frames if not module.startswith(_OURS))
        frame = next(theirs, frames[-1][0])
        self._frame, self._code, self._offset = id(frame), frame.f_code, frame.f_lasti
        self._caller = _place_of(frame.f_back)
        self._latest()[id(self._code), self._offset] = self._mark = object()
        self.is_by_arrow = any(module == "pyarrow.fs" for _, module in frames)
        # Its dataset writer closes each file that is whole, and raises if there is another.
        self.is_by_arrows_thread = frames[-1][1] == "pyarrow.fs"
        frames.clear()

    def _latest(self) -> dict[tuple[int, int], object]:
        return vars(self._thread).setdefault("latest", {})

    def _running(self) -> FrameType | None:
        own = (it for it in _frames() if id(it) == self._frame and it.f_code is self._code)
        return next(own, None)

    def _is_returning(self) -> bool:
        return self._caller is not None and self._caller in map(_place_of, _releasers())

    def is_close_meant(self, caller: FrameType | None) -> bool | None:
        """PyArrow's destructors call close() as its methods do. None if it could be either."""
        if sys.is_finalizing():
            return False
        if caller is None:
            return True
        step = _step_at(caller.f_code, caller.f_lasti)
        if step.opname.startswith(_RELEASES):
            return False
        is_by_a_stack = caller.f_globals.get("__name__") == "contextlib"
        if is_by_a_stack or _is_close(caller.f_code, step.offset):
            return True
        if is_collecting():  # That may be on another thread.
            return None
        if caller is self._running():
            end = _Statement(self._code, self._offset).end
            return self._offset <= caller.f_lasti < end.offset or None
        return False if self._is_returning() else None

    def is_passed_on(self, caller: FrameType) -> bool:
        """Whether a later call of the opening statement has the file, and may yet fail."""
        is_later = caller is self._running() and caller.f_lasti > self._offset
        return is_later and not _is_close(caller.f_code, caller.f_lasti)

    def has_failed(self) -> bool:
        """For a finalizer: whether a handler is letting go of the traceback that kept the file."""
        frame = list(_releasers())[-1]
        if self._running() or self._is_returning():
            return False
        steps = [it for it in dis.get_instructions(frame.f_code) if it.offset <= frame.f_lasti]
        is_ending = "POP_EXCEPT" in (it.opname for it in steps[-3:])
        return sys.exception() is not None or (is_ending and steps[-1].opname.startswith(_RELEASES))

    def has_succeeded(self, may_hide_error: bool) -> bool:
        """For a finalizer: whether the statement that took the file, with no name, has ended well.

        That shows only if the statement, or its function, is what releases the file. Any other
        moment may be long after a failure, since a traceback keeps a file alive.
        """
        if self._latest().get((id(self._code), self._offset)) is not self._mark or is_collecting():
            return False
        statement = _Statement(self._code, self._offset)
        if frame := self._running():
            now = _step_at(self._code, frame.f_lasti)
            if now.offset < statement.end.offset:
                is_in_call = "CALL" in now.opname and now.positions in statement.calls
                return is_in_call and not may_hide_error
            if statement.is_with and now.positions == statement.around[-1].positions:
                return "CALL" in now.opname  # The ordinary exit has the position of its `with`.
            # In the body of the `with`, an exception may yet come.
            if statement.is_with and _encloses(statement.around[-1].positions, now.positions):
                return False
        elif not self._is_returning():
            return False
        return statement.is_with and not statement.has_handler


def _releasers() -> Iterator[FrameType]:
    """The frame whose step has released an object, and those of finalizers above it."""
    for frame in _frames():
        yield frame
        is_ours = str(frame.f_globals.get("__name__")).startswith(_OURS)
        if not is_ours and frame.f_code.co_name not in ("close", "__del__"):
            return
