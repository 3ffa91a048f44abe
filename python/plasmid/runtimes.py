"""What tasks and their driver must know of Ray, Parsl and Dask. None of those is imported."""

import functools
import importlib
import sys
import uuid
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any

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
    """A class or function that a reader may not find travels as the runtime would send it."""
    name = code.__module__, code.__qualname__
    if name[0] == "builtins" or (name[0] != "__main__" and _named(*name) is code):
        return NotImplemented
    for runtime, pickler in _PICKLERS.items():
        if runtime in sys.modules:
            try:
                library = importlib.import_module(pickler)
                return load_code, (*name, library.loads, library.dumps(code))
            except Exception:  # Pickle may still do with its name, or else says what is wrong.
                break
    return NotImplemented


def load_code(module: str, name: str, loads: Callable[[bytes], Any], pickled: bytes) -> Any:
    """The reader's own class comes first, as in pickle. Stored values name this function."""
    own = _named(module, name)
    is_same = isinstance(own, type) and own.__module__ in ("__main__", "__mp_main__")
    return own if is_same and module == "__main__" else loads(pickled)


def _named(module: str, name: str) -> object:
    found: object = sys.modules.get(module)
    for part in name.split("."):
        found = getattr(found, part, None)
    return found
