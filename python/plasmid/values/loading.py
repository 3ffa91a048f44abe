"""What the functions that rebuild a value may ask about the load that they are part of."""

import contextvars
from collections.abc import Callable
from typing import NamedTuple

MOST_COPIED_BYTES = 65_536  # A process has few mappings, and a small buffer is not worth one.


class Load(NamedTuple):
    is_writable: bool
    # For one of the value's buffers, the same bytes in memory that only this reader can change.
    to_writable: Callable[[memoryview], memoryview]


current: contextvars.ContextVar[Load] = contextvars.ContextVar("plasmid_load")
