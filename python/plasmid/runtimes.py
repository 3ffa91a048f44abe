"""What tasks and their driver must know of Ray, Parsl and Dask. None of those is imported."""

import contextlib
import functools
import importlib
import os
import sys
import uuid
from concurrent.futures import Future
from typing import Any

from plasmid import dill_classes
from plasmid.jobs import Job

_LAUNCHERS = {"ray": ("ray.remote_function", "ray.actor"), "parsl": ("parsl.app.",)}
# With these, each runtime sends the classes and functions that its workers cannot import.
_PICKLERS = {"ray": "ray.cloudpickle", "parsl": "dill", "distributed": "cloudpickle"}


def of_future(launched: object) -> str | None:
    """The runtime that takes this in place of a result that is not ready, if any does."""
    if isinstance(launched, Future):
        return "parsl" if "task_record" in vars(launched) else None
    return "ray" if hasattr(launched, "future") else None


def of_launch(launch: object) -> str | None:
    """The runtime to which this call is certain to hand its arguments, if it is one of those."""
    while isinstance(launch, functools.partial):
        launch = launch.func
    # Not by `__module__`, which a wrapper takes from the user's function.
    module = getattr(launch, "__globals__", {}).get("__name__") or type(launch).__module__
    return next((name for name, own in _LAUNCHERS.items() if module.startswith(own)), None)


def is_remembered(launched: Any) -> bool:
    """Whether the runtime will give this result to an equal call, at any later time."""
    return of_future(launched) == "parsl" and bool(launched.task_record.get("memoize"))


class UnrepeatedJob(Job):
    """Keeps Dask from merging equal calls, and so from giving one a result that has been freed."""

    def __dask_tokenize__(self) -> str:
        return uuid.uuid4().hex


def reduce_code(code: Any) -> Any:
    """A class or function that a reader may not find travels as the runtime would send it.

    That a runtime has been imported does not say that it is used, so each gives its own pickle.
    """
    if dill_classes.is_importable(code):
        return NotImplemented
    name = code.__qualname__
    script = _script() if dill_classes.named(code.__module__, name) is code else None
    pickles = {}
    for runtime in ["distributed"] if _is_in_dask_task() else filter(sys.modules.get, _PICKLERS):
        with contextlib.suppress(Exception):  # Pickle may do with its name, or says what is wrong.
            pickler = importlib.import_module(_PICKLERS[runtime])
            is_dills_class = runtime == "parsl" and isinstance(code, type)
            pickles[runtime] = (dill_classes if is_dills_class else pickler).dumps(code)
    if not pickles:
        return NotImplemented
    if "parsl" in pickles and isinstance(code, type):
        token, bases = dill_classes.mark(code), dill_classes.sent_bases(code)
        return load_code, (name, script, _outline(code), token, pickles, bases)
    return load_code, (name, script, _outline(code), "", pickles)


def load_code(
    name: str,
    script: str | None,
    outline: str,
    token: str,
    pickles: dict[str, bytes],
    bases: tuple[type, ...] = (),
) -> Any:
    """The class or function as the reader's code knows it. Stored values name this function."""
    runtime = max(pickles, key=_how_likely_in_use)
    is_dills_class = runtime == "parsl" and token
    if is_dills_class and (known := dill_classes.find(token, bases)) is not None:
        return known
    own = None if _is_in_dask_task() else dill_classes.named("__main__", name)
    if own is not None and (script == _script() or (outline and outline == _outline(own))):
        return own
    if is_dills_class:
        return dill_classes.loads(pickles[runtime], token, bases)
    return importlib.import_module(_PICKLERS[runtime]).loads(pickles[runtime])


def _script() -> str:
    return os.path.basename(getattr(sys.modules["__main__"], "__file__", None) or "")


def _outline(kind: object) -> str:
    """Tells apart the script's classes of one name, as from namedtuple(). Empty for any other."""
    if (
        not isinstance(kind, type)
        or kind.__module__ not in ("__main__", "__mp_main__")
        or "<" in kind.__qualname__
    ):
        return ""
    facts: dict[str, object] = {"": [base.__qualname__ for base in kind.__mro__]}
    constants = {}
    for name, value in vars(kind).items():
        if name in ("__annotations__", "__dataclass_fields__", "_fields"):
            facts[name] = list(value)
        elif not name.startswith("_"):
            facts[name] = getattr(value, "_value_", None)  # Of an Enum's member.
            if type(value) in (bool, int, float, str, bytes, tuple):
                constants[name] = value
    return f"{sorted(facts.items())}\0{sorted(constants.items())}"


def _how_likely_in_use(runtime: str) -> int:
    if runtime not in sys.modules:
        return 0
    if runtime == "parsl":
        return 2
    if runtime == "ray":
        return 3 if sys.modules["ray"].is_initialized() else 1
    return 4 if _is_in_dask_task() else 1


def _is_in_dask_task() -> bool:
    """Its process may have imported the script, but its code uses the classes that were sent."""
    try:
        return "distributed" in sys.modules and bool(sys.modules["distributed"].get_worker())
    except ValueError:
        return False
