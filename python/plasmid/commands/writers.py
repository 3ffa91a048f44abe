"""Processes that the command of `plasmid run` did not start, and that may still write its outputs.

The usual one is the next stage of a pipe, which cannot finish before its input ends.
"""

import contextlib
import os
import re
import stat
import time
from pathlib import Path
from typing import NamedTuple

from plasmid.commands.outputs import link_targets
from plasmid.commands.supervise import QUIET_SECONDS, complain, parent_of, processes
from plasmid.errors import InvalidArgument

GRACE_SECONDS = 2  # For a writer that is not known to be about to end.


class Descriptor(NamedTuple):
    process: int
    number: int
    target: str  # A path, or a name such as pipe:[12].
    is_pipe: bool
    writes: bool

    @property
    def is_input(self) -> bool:
        return self.is_pipe and self.number == 0


def end_standard_output(names: str | None) -> set[int]:
    """Gives the later stages of its pipe. They see its end, unless `names` are yet to go there."""
    if not os.path.exists("/proc/self/fd/1") or not stat.S_ISFIFO(os.fstat(1).st_mode):
        return set()
    stages = _later_stages(_descriptors(set()), {os.readlink("/proc/self/fd/1")}, set())
    if not (names and os.path.exists(names) and os.path.samestat(os.stat(names), os.fstat(1))):
        with open(os.devnull, "wb") as nowhere:
            os.dup2(nowhere.fileno(), 1)
    return stages


def wait_for_writers(outputs: list[str], stages: set[int]) -> None:
    """Waits for those `stages` that can end. Raises InvalidArgument if another writer stays."""
    places = set().union(*map(link_targets, outputs))
    callers = _with_ancestors(os.getpid())
    give_up = time.monotonic() + GRACE_SECONDS
    while True:
        held = _descriptors(places)
        stages = _later_stages(held, set(), stages)
        if ending := _with_ended_input(held, stages, callers):
            _wait_for_end(ending)
            stages -= ending
            give_up = time.monotonic() + GRACE_SECONDS
        elif not (why := _open_output(held, callers) or _named_output(stages, outputs)):
            return
        elif time.monotonic() >= give_up:
            raise InvalidArgument(
                f"no output is saved, since {why}. Run all that writes an output inside the "
                "command, as in: sh -c 'tool | gzip >{OUT}'"
            )
        else:
            time.sleep(0.1)


def _with_ancestors(process: int) -> set[int]:
    found = {process}
    while process := parent_of(process):
        found.add(process)
    return found


def _descriptors(places: set[str]) -> list[Descriptor]:
    """Those of pipes, and those that write in `places`, of all processes that can be seen."""
    prefixes = tuple(f"{place}/" for place in places)
    found = []
    for process in processes():
        with contextlib.suppress(OSError):
            for number in os.listdir(f"/proc/{process}/fd"):
                entry = f"/proc/{process}/fd/{number}"
                with contextlib.suppress(OSError):
                    target = os.readlink(entry)
                    is_pipe = target.startswith("pipe:")
                    if is_pipe or (f"{target}/".startswith(prefixes) and os.path.isfile(target)):
                        writes = bool(os.lstat(entry).st_mode & stat.S_IWUSR)
                        found.append(Descriptor(process, int(number), target, is_pipe, writes))
    return found


def _later_stages(held: list[Descriptor], pipes: set[str], known: set[int]) -> set[int]:
    """Adds those whose standard input is one of `pipes`, or is written by another stage."""
    callers = _with_ancestors(os.getpid())
    while True:
        pipes = pipes | {it.target for it in held if it.writes and it.process in known}
        readers = {it.process for it in held if it.is_input and it.target in pipes} - callers
        if readers <= known:
            return known
        known = known | readers


def _with_ended_input(held: list[Descriptor], stages: set[int], callers: set[int]) -> set[int]:
    """A caller inside the pipeline, such as `sudo`, may hold the pipe open without being seen."""
    unended = {it.target for it in held if it.writes}
    unseen = {process for process in callers if not os.path.exists(f"/proc/{process}/cwd")}
    waiting = {it.process for it in held if it.is_input and it.target in unended}
    return {stage for stage in stages - waiting if unseen <= _with_ancestors(stage)}


def _wait_for_end(stages: set[int]) -> None:
    explain_at = time.monotonic() + QUIET_SECONDS
    for process in stages:
        while os.path.exists(f"/proc/{process}/cwd"):  # A zombie has none.
            if time.monotonic() >= explain_at:
                explain_at = float("inf")
                complain(f"outputs are saved once pid {process}, which reads this pipe, has ended")
            time.sleep(0.02)


def _open_output(held: list[Descriptor], callers: set[int]) -> str:
    """A caller waits for this run, and may have opened the file for it, as with `>FILE`."""
    files = [it for it in held if it.writes and not it.is_pipe]
    given = {it.target for it in files if it.process in callers}
    others = (it for it in files if it.target not in given)
    return next((f"pid {it.process} still writes {it.target}" for it in others), "")


def _named_output(stages: set[int], outputs: list[str]) -> str:
    """A stage such as `samtools sort -o FILE` opens its file only once its input has ended."""
    names = "|".join(re.escape(Path(output).resolve().name) for output in outputs)
    for process in stages:
        with contextlib.suppress(OSError):
            words = os.fsdecode(Path(f"/proc/{process}/cmdline").read_bytes())
            if found := re.search(rf"[\0/=]({names})/?\0", words):
                return f"pid {process} reads this pipe, and may yet write {found[1]}"
    return ""
