"""How a rule's inputs are spelled in its command.

Snakemake's own name for an input must be a link, since it removes whatever a real directory has.
But `find`, `tar` and `cp -r` do not follow a link that is their argument, and succeed with no
files. The interface for plugins has one name for both, so this wraps the method that turns a job's
inputs into the strings that its code gets.
"""

import functools
from typing import Any


@functools.cache
def spell_inputs_by(storage_class: type, inputs_class: Any) -> None:
    """From now on, inputs of `storage_class` are spelled by their `as_argument()`."""
    original = inputs_class._plainstrings

    def _plainstrings(inputs: Any) -> Any:
        strings = original(inputs)
        for index, file in enumerate(inputs):
            source = getattr(file, "storage_object", None)
            if isinstance(source, storage_class) and source.retrieve:
                strings[index] = source.as_argument(strings[index])
        return type(strings)(toclone=strings)  # Its names are bound to the strings anew.

    inputs_class._plainstrings = _plainstrings
