"""Waits for the end of a frame's present step, where its outcome shows and an error can be raised.

A finalizer can do neither. This borrows the thread's tracer until then, and gives it back.
"""

import dis
import functools
import sys
import threading
from collections.abc import Callable
from types import CodeType, FrameType
from typing import Any

# It gets the step's exception, and whether one of its own would reach the step's handler.
Action = Callable[[BaseException | None, bool], object]

_RUNNERS = {
    ("concurrent.futures.process", "_process_worker"),
    ("concurrent.futures.thread", "run"),
    ("multiprocessing.pool", "worker"),
}


class _Tracing(threading.local):
    def __init__(self) -> None:
        self.borrowed: Any = None
        self.actions: dict[FrameType, list[Action]] = {}
        self.has_traced = False


_tracing = _Tracing()


def _ignore(frame: FrameType, event: str, argument: object) -> None:
    _tracing.has_traced = True


def _is_tracing() -> bool:
    """It is not at a debugger's prompt, which runs inside a tracer."""
    _tracing.has_traced = False
    return (lambda: _tracing.has_traced)()


def _handler(code: CodeType, offset: int) -> int | None:
    entries = dis.Bytecode(code).exception_entries  # type: ignore[attr-defined]
    return next((it.target for it in entries if it.start <= offset < it.end), None)


class _Loan:
    """Python removes a tracer that raises, then releases the frame's hook, and this with it."""

    def __init__(self, frame: FrameType) -> None:
        self._frame, self._before = frame, (frame.f_trace, frame.f_trace_opcodes)
        self._actions = _tracing.actions
        if not self._actions:
            _tracing.borrowed = sys.gettrace()
        self._actions[frame] = []

    def __del__(self) -> None:
        del self._actions[self._frame]
        if self._frame.f_trace in (None, _ignore):
            self._frame.f_trace = self._before[0]
        self._frame.f_trace_opcodes = self._before[1]
        if self._actions is _tracing.actions and sys.gettrace() in (None, _ignore):
            sys.settrace(_ignore if self._actions else _tracing.borrowed)


def _end_step(offset: int, frame: FrameType, event: str, argument: Any) -> Callable[..., None]:
    error = argument[1] if event == "exception" else None
    may_raise = _handler(frame.f_code, offset) == _handler(frame.f_code, frame.f_lasti)
    failures = []
    for action in _tracing.actions[frame]:
        try:
            action(error, may_raise)
        except BaseException as failure:
            failures.append(failure)
    if failures and may_raise:
        raise failures[0]
    return _ignore  # It replaces the hook, which must not be released while it runs.


def call_after(frame: FrameType, action: Action) -> bool:
    """False if that cannot be arranged. The frame must be on this thread's stack."""
    if frame not in _tracing.actions:
        hook: Any = functools.partial(_end_step, frame.f_lasti)  # No traceback holds a partial.
        hook.loan = _Loan(frame)
        frame.f_trace, frame.f_trace_opcodes = hook, True
        sys.settrace(_ignore)
        if not _is_tracing():
            frame.f_trace = None
            return False
    _tracing.actions[frame].append(action)
    return True


def task_runner() -> FrameType | None:
    """The frame of a standard pool, if it is calling a task and so will pass an error on."""
    frame: FrameType | None = sys._getframe()
    while frame and (frame.f_globals.get("__name__"), frame.f_code.co_name) not in _RUNNERS:
        frame = frame.f_back
    if frame is None:
        return None
    steps = [it.opname for it in dis.get_instructions(frame.f_code) if it.offset <= frame.f_lasti]
    # Only a task is called with `**`. An error after an initializer would end the worker.
    return frame if steps[-2:] == ["DICT_MERGE", "CALL_FUNCTION_EX"] else None
