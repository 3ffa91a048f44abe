"""Tells from the stack why a file is being closed or released. Wrappers do not pass that on.

Where a later Python's bytecode is not recognized, the answer is the one that saves nothing.
"""

import dis
import itertools
import sys
import threading
from collections.abc import Iterator
from types import CodeType, FrameType

_OURS = ("fsspec.", "plasmid.filesystem")
_ENDS_OF_EXPRESSIONS = ("POP_TOP", "POP_JUMP", "STORE_", "RETURN_", "YIELD_")


def _frames() -> Iterator[FrameType]:
    frame: FrameType | None = sys._getframe(2)
    while frame is not None:
        yield frame
        frame = frame.f_back


def is_in_finalizer() -> bool:
    """The finalizer of io's classes has no frame. It marks its object, and calls close()."""
    return any(
        frame.f_code.co_name == "__del__"
        or (frame.f_code.co_name == "close" and hasattr(frame.f_locals.get("self"), "_finalizing"))
        for frame in _frames()
    )


def failing_withs() -> int:
    """The number of `with` statements that an exception is leaving at this moment."""
    if sys.exception() is None:
        return 0
    steps = [frame.f_code.co_code[frame.f_lasti] for frame in _frames()]
    return steps.count(dis.opmap["WITH_EXCEPT_START"])


def _step_at(code: CodeType, offset: int) -> dis.Instruction:
    return [step for step in dis.get_instructions(code) if step.offset <= offset][-1]


class ExplicitClose:
    """Made while a compressor's close() writes its last bytes, just before it releases the file."""

    def __init__(self, closing: FrameType) -> None:
        frame = closing.f_back or closing
        self._frame, self._code, self._offset = id(frame), frame.f_code, frame.f_lasti

    def is_running(self) -> bool:
        """False if a finalizer was the caller, which may come at any step of a program."""
        if (self._frame, self._offset) not in ((id(it), it.f_lasti) for it in _frames()):
            return False
        now = _step_at(self._code, self._offset)
        steps = [it for it in dis.get_instructions(self._code) if it.offset < now.offset]
        steps = [it for it in steps if it.opname != "PRECALL"]
        return "CALL" in now.opname and (
            (steps[-1].opname in ("LOAD_METHOD", "LOAD_ATTR") and steps[-1].argval == "close")
            or any(it.opname == "BEFORE_WITH" and it.positions == now.positions for it in steps)
        )


def _encloses(outer: dis.Positions | None, inner: dis.Positions | None) -> bool:
    if outer is None or inner is None or outer == inner or None in (*outer, *inner):
        return False
    begins_first = (outer.lineno, outer.col_offset) <= (inner.lineno, inner.col_offset)
    ends_last = (outer.end_lineno, outer.end_col_offset) >= (inner.end_lineno, inner.end_col_offset)
    return begins_first and ends_last


class Opening:
    """The place in a program that has opened a file. It holds no frame, which may hold the file."""

    _latest = threading.local()

    def __init__(self) -> None:
        theirs = (it for it in _frames() if not str(it.f_globals.get("__name__")).startswith(_OURS))
        frame = next(theirs, sys._getframe())
        self._frame, self._code, self._offset = id(frame), frame.f_code, frame.f_lasti
        self._latest.opening = self
        # Its dataset writer closes each file that is whole, and raises if there is another.
        self.is_by_arrow = frame.f_back is None and frame.f_globals.get("__name__") == "pyarrow.fs"

    def is_done_with_file(self) -> bool:
        """Whether the call or the `with` that was handed the file, with no name, is ending now.

        Any other moment may be long after a failure, since a traceback keeps a file alive.
        """
        is_it = (it for it in _frames() if id(it) == self._frame and it.f_code is self._code)
        frame = next(is_it, None)
        if frame is None or getattr(self._latest, "opening", None) is not self:
            return False
        opening, now = _step_at(self._code, self._offset), _step_at(self._code, frame.f_lasti)
        later = (step for step in dis.get_instructions(self._code) if step.offset > opening.offset)
        rest = itertools.takewhile(lambda it: not it.opname.startswith(_ENDS_OF_EXPRESSIONS), later)
        around = [step for step in rest if _encloses(step.positions, opening.positions)]
        if "CALL" not in now.opname or now.positions not in (step.positions for step in around):
            return False
        if now.offset > around[-1].offset:  # The ordinary exit of a `with` has that one's position.
            return True
        # An outer call may release the file in a wrapper's finalizer, which hides an exception.
        return now.positions == next(step.positions for step in around if "CALL" in step.opname)
