"""The links that a rule has left among its outputs, as `ln -sr {input} {output}` does.

They lead into a copy, which may be evicted once the job has ended. So they are redirected to the
master copy, where they would lead without the plugin.
"""

import os
import secrets
from collections.abc import Iterator
from pathlib import Path

from snakemake_interface_common.logging import get_logger

from plasmid import datasets


def redirect_links(outputs: list[Path], queries: dict[Path, str]) -> None:
    """`queries` has the real path of each input's copy. A link that must stay gets a warning."""
    for link in _links_in(outputs) if queries else ():
        target = Path(os.path.realpath(link))
        copy = next((each for each in (target, *target.parents) if each in queries), None)
        if copy is None:
            continue
        query = queries[copy]
        master = Path(os.path.realpath(Path(query, target.relative_to(copy))))
        try:
            if datasets.is_name(query):
                obstacle = "a put has no master copy to link to"
            elif link in outputs and target.is_dir():
                obstacle = "Snakemake would write its timestamp into the master copy"
            elif not _look_alike(target, master):
                obstacle = "the master copy has changed"
            else:
                _replace(link, master)
                continue
        except OSError as error:
            obstacle = str(error)
        get_logger().warning(f"{link} will dangle once {query} has left this node: {obstacle}.")


def _links_in(outputs: list[Path]) -> Iterator[Path]:
    for output in outputs:
        if os.path.islink(output):
            yield output
            continue
        for directory, directories, files in os.walk(output):
            paths = (Path(directory, name) for name in directories + files)
            yield from filter(os.path.islink, paths)


def _look_alike(copy: Path, master: Path) -> bool:
    """In names, and in their files' sizes and times."""
    if not copy.is_dir():
        return len({(s.st_size, s.st_mtime_ns) for s in (copy.stat(), master.stat())}) == 1
    names = set(os.listdir(copy))
    return names == set(os.listdir(master)) and all(
        _look_alike(copy / name, master / name) for name in names
    )


def _replace(link: Path, target: Path) -> None:
    unready = link.with_name(f".{secrets.token_hex(8)}")
    unready.symlink_to(target)
    unready.replace(link)
