"""What tasks and their driver must know of Ray, Parsl and Dask. None of those is imported."""

import contextlib
import contextvars
import functools
import importlib
import sys
import uuid
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future
from typing import Any

from plasmid.jobs import Job

_LAUNCHERS = {"ray": ("ray.remote_function", "ray.actor"), "parsl": ("parsl.app.",)}
# With these, each runtime sends the classes and functions that its workers cannot import.
_PICKLERS = {"ray": "ray.cloudpickle", "parsl": "dill", "distributed": "cloudpickle"}
# The script's classes among the arguments that a task is reading, by name.
_classes: contextvars.ContextVar[dict[str, Any]] = contextvars.ContextVar("plasmid_classes")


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
    is_scripts_class = name[0] == "__main__" and isinstance(code, type) and "<" not in name[1]
    if name[0] == "builtins" or (_named(*name) is code and not is_scripts_class):
        return NotImplemented
    for runtime, pickler in _PICKLERS.items():
        if runtime in sys.modules:
            try:
                library = importlib.import_module(pickler)
                pickled = library.dumps(code)
            except Exception:  # Pickle may still do with its name, or else says what is wrong.
                break
            if is_scripts_class:
                return load_class, (name[1], library.loads, pickled)
            return library.loads, (pickled,)
    return NotImplemented


@contextlib.contextmanager
def sharing_classes(given: Iterable[type]) -> Iterator[None]:
    """Has all the arguments of a call use one class for each name. Dill makes one at each load."""
    token = _classes.set({one.__qualname__: one for one in given if one.__module__ == "__main__"})
    try:
        yield
    finally:
        _classes.reset(token)


def load_class(name: str, loads: Callable[[bytes], Any], pickled: bytes) -> Any:
    """The script's class, as the reader's code knows it. Stored values name this function."""
    if name not in (classes := _classes.get({})):
        own = _named("__main__", name)
        is_same = isinstance(own, type) and own.__module__ in ("__main__", "__mp_main__")
        classes[name] = own if is_same and not _is_in_dask_task() else loads(pickled)
    return classes[name]


def _is_in_dask_task() -> bool:
    """Its process may have imported the script, but its code uses the classes that were sent."""
    try:
        return "distributed" in sys.modules and bool(sys.modules["distributed"].get_worker())
    except ValueError:
        return False


def _named(module: str, name: str) -> object:
    found: object = sys.modules.get(module)
    for part in name.split("."):
        found = getattr(found, part, None)
    return found
