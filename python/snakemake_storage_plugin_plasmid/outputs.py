"""The links that a rule has left among its outputs, as `ln -sr {input} {output}` does.

They lead into a copy, which may be evicted once the job has ended. They are not redirected to the
master copy: `cp -r` of an input makes such a link too, and later rules may change that "copy".
"""

import os
from collections.abc import Iterator
from pathlib import Path

from snakemake_interface_common.logging import get_logger


def warn_of_links(outputs: list[Path], queries: dict[Path, str]) -> None:
    """`queries` has the real path of each input's copy."""
    for link in _links_in(outputs) if queries else ():
        target = Path(os.path.realpath(link))
        if copy := next((each for each in (target, *target.parents) if each in queries), None):
            get_logger().warning(f"{link} will dangle once {queries[copy]} has left this node.")


def _links_in(outputs: list[Path]) -> Iterator[Path]:
    for output in outputs:
        if os.path.islink(output):
            yield output
            continue
        for directory, directories, files in os.walk(output):
            paths = (Path(directory, name) for name in directories + files)
            yield from filter(os.path.islink, paths)
