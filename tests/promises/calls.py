"""Makes calls and records them: one line of JSON before each call, and one after it.

A call names its objects or datasets in `objs`, and has one entry of `out` for each: a CRC-32, a
value, or the name of an error. `error` is the name of what the call raised.
"""

import contextlib
import itertools
import json
import os
import time
import zlib
from pathlib import Path

import plasmid
from profiles import host_of

now = time.monotonic  # All namespaces share this clock.


class Lines:
    """A file of JSON lines that many threads and processes append to."""

    def __init__(self, path):
        self.fd = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)

    def write(self, **fields):
        os.write(self.fd, (json.dumps(fields, separators=(",", ":")) + "\n").encode())


def tree_crc(root) -> int:
    """Covers the names, times, executable bits and bytes of a directory's files."""
    names = [path.relative_to(root) for path in Path(root).rglob("*") if path.is_file()]
    return _crc_of(names, lambda name: open(Path(root, name), "rb"))


def dataset_crc(dataset) -> int:
    """As tree_crc(), of the files in the node's memory."""
    if dataset._copy is None:  # The open has given up, as it may if the master keeps changing.
        raise plasmid.InvalidArgument("the node has no copy")
    return _crc_of(map(Path, dataset.files()), dataset.open)


def _crc_of(names, open_file) -> int:
    crc = 0
    for name in sorted(names):
        with open_file(name) as file:
            status = os.fstat(file.fileno())
            facts = f"{name} {status.st_mtime_ns} {status.st_mode & 0o100}"
            crc = zlib.crc32(file.read(), zlib.crc32(facts.encode(), crc))
    return crc


def _bytes_read() -> int:
    return int(Path("/proc/thread-self/io").read_text().split()[1])


class Caller:
    """One connection to a node. An `item` is a pair of an object's id in the record and its ref."""

    _numbers = itertools.count()

    def __init__(self, lines: Lines, who: str, host: int, store):
        self.lines, self.who, self.host, self.store = lines, who, host, store
        self.gathers = {}  # The get_many calls that are under way, for watch_gathers().

    @contextlib.contextmanager
    def call(self, op, objs=(), **arguments):
        """Records a call, and swallows what it raises. The body fills in the result."""
        number, result = f"{self.who}#{next(self._numbers)}", {}
        self.lines.write(
            id=number,
            op=op,
            who=self.who,
            host=self.host,
            objs=list(objs),
            start=(start := now()),
            **arguments,
        )
        if now() - start > 0.03:  # A busy disk has held up the line, and so the call.
            self.lines.write(stall=[start, now()], who=self.who, host=self.host)
        try:
            yield result
        except Exception as error:
            result.setdefault("end", now())
            result["error"] = self.name(error, result)
        result.setdefault("end", now())
        result.setdefault("out", [result.get("error")] * len(objs))
        self.lines.write(id=number, **result)

    @staticmethod
    def name(error, result) -> str:
        name = type(error).__name__
        result.setdefault("messages", {}).setdefault(name, str(error)[:400])
        return name

    def each(self, function, result) -> list:
        """The values of a call for many objects, with the name of its error in place of each that
        failed.
        """
        try:
            values = function()
        except plasmid.Error as error:
            if error.results is None:
                raise
            values, result["error"] = error.results, self.name(error, result)
        result["end"] = now()
        return [self.name(v, result) if isinstance(v, Exception) else v for v in values]

    def make(self, op, ids, buffers, homes, function, **options) -> list:
        """Any call that makes objects. Returns the items that were saved."""
        made = [
            [len(buffer), zlib.crc32(buffer), home]
            for buffer, home in zip(buffers, homes, strict=False)
        ]
        refs = []
        if "job" in options:
            options["job"] = options["job"].label
        with self.call(op, ids, made=made, **options) as result:
            refs = self.each(function, result)
            result["out"] = [ref if isinstance(ref, str) else None for ref in refs]
            if "job" in options:
                result["keys"] = [None if isinstance(ref, str) else hash(ref) for ref in refs]
            result["homes"] = [None if isinstance(r, str) else host_of(r.home) for r in refs]
        return [(uid, ref) for uid, ref in zip(ids, refs, strict=False) if not isinstance(ref, str)]

    def get(self, items, op="get", function=None, **options) -> list:
        """`get`, `get_many`, or a stand-in for one. Returns views and names of errors."""
        refs, views = [ref for _, ref in items], []
        if function is None:
            one, many = (
                lambda: [self.store.get(refs[0], **options)],
                lambda: self.store.get_many(refs, **options),
            )
            function = one if op == "get" else many
        with self.call(op, [uid for uid, _ in items], **options) as result:
            polls = []
            if op == "get_many" and "crcs" not in options:  # A range is never contained.
                self.gathers[id(result)] = (now(), refs, polls)
            try:
                views = self.each(function, result)
            finally:
                self.gathers.pop(id(result), None)
            result["out"] = [view if isinstance(view, str) else zlib.crc32(view) for view in views]
            result.update(checked=now(), polls=list(polls))
        return views

    def watch_gathers(self, older_than):
        """Notes which objects a slow gather lacks, to tell a late error from a slow transfer."""
        for start, refs, polls in list(self.gathers.values()):
            if now() - start > older_than:
                with contextlib.suppress(plasmid.Error):
                    missing = [i for i, ref in enumerate(refs) if not self.store.contains(ref, 0.2)]
                    if not polls or polls[-1][1] != missing:
                        polls.append([now(), missing])

    def stream(self, items, **options):
        places = {}
        for place, (_, ref) in enumerate(items):
            places.setdefault(ref, []).append(place)
        with self.call("stream", [uid for uid, _ in items], **options) as result:
            out, times = ["NotYielded"] * len(items), [None] * len(items)
            result.update(out=out, times=times)
            stream = self.store.stream([ref for _, ref in items], **options)
            while True:
                try:
                    ref, view = next(stream)
                    when = now()
                    with view:
                        value = zlib.crc32(view)
                except StopIteration:
                    break
                except plasmid.Error as error:
                    if getattr(error, "ref", None) is None:
                        raise
                    ref, when, value = error.ref, now(), self.name(error, result)
                place = places[
                    ref
                ].pop()  # A ref that comes too often is recorded as an IndexError.
                out[place], times[place] = value, when

    def free(self, items) -> bool:
        with self.call("free", [uid for uid, _ in items]) as result:
            self.store.free([ref for _, ref in items])
        return "error" not in result

    def locations(self, item) -> list:
        with self.call("locations", [item[0]]) as result:
            result["holders"] = [host_of(name) for name in self.store.locations(item[1])]
        return result.get("holders", [])

    def locations_many(self, items):
        """Is recorded, once it has ended, as a call of `locations` for each object."""
        facts = {"op": "locations", "who": self.who, "host": self.host, "start": now()}
        try:
            found = self.each(lambda: self.store.locations_many(ref for _, ref in items), facts)
        except Exception as error:
            found, facts["end"] = [self.name(error, facts)] * len(items), now()
        for (uid, _), names in zip(items, found, strict=True):
            error = facts["error"] = names if isinstance(names, str) else None
            holders = None if error else [host_of(name) for name in names]
            number = f"{self.who}#{next(self._numbers)}"
            self.lines.write(
                id=number, objs=[uid], out=[error], holders=holders, among=len(items), **facts
            )

    def contains(self, items, **purpose):
        """Asks in the order given. Gives up quickly, since the node may be frozen."""
        with self.call("contains", [uid for uid, _ in items], timeout=0.2, **purpose) as result:
            result["out"] = [self.store.contains(ref, 0.2) for _, ref in items]
        return result

    def job(self, label, copies, **options):
        """Returns None if it raised."""
        with self.call("job", job=label, copies=copies, **options):
            return self.store.job(label, copies=copies, **options)

    def end_job(self, label, job):
        with self.call("end_job", job=label):
            self.store.end_job(job)

    def jobs(self) -> list:
        jobs = []
        with self.call("jobs") as result:
            jobs = self.store.jobs()
            result["labels"] = [job.label for job in jobs]
            result["counts"] = {job.label: job.objects for job in jobs}
            result["losses"] = {job.label: job.lost for job in jobs}
        return jobs

    def refs(self, label, job, accept=False, **facts):
        """A ref's hash stands for it, since equal refs may differ in their bytes.

        With `accept`, it frees what is said to be lost, and lists again.
        """
        with self.call("refs", job=label, **facts) as result:
            refs, lost = self.listing(lambda: self.store.refs(job), result)
            result["keys"] = [hash(ref) for ref in refs]
        if accept and result.get("lost") and self.accept(lost, job=label, kept=result["keys"]):
            self.refs(label, job, accepted=True)

    def listing(self, function, result) -> tuple:
        """What remains, and the handles of what is lost."""
        try:
            return function(), []
        except plasmid.ObjectLost as error:
            result.update(error=self.name(error, result), lost=len(error.lost))
            return error.results, error.lost

    def accept(self, lost, **facts) -> bool:
        with self.call("accept", **facts) as result:
            self.store.free(lost)
        return "error" not in result

    def open(self, op, source, label=None, **facts):
        """Opens a dataset by name or by path. Returns it and its CRC, or two Nones."""
        dataset = None
        with self.call(op, [label or "path"], **facts) as result:
            before = _bytes_read()
            dataset = plasmid.datasets.open(self.store, source)
            result.update(end=now(), bytes_read=_bytes_read() - before)
            result["out"] = [dataset_crc(dataset)]
        return (None, None) if "error" in result else (dataset, result["out"][0])

    def free_dataset(self, label, name) -> bool:
        with self.call("dataset_free", [label]) as result:
            plasmid.datasets.free(self.store, name)
        return "error" not in result

    def ls(self, accept=False) -> list:
        named = []
        with self.call("ls") as result:
            rows, lost = self.listing(lambda: plasmid.datasets.ls(self.store), result)
            named = [row for row in rows if row["name"]]
            result["listed"] = {
                row["label"]: [
                    [host_of(name) for name in row[role]] for role in ("primaries", "cached")
                ]
                for row in named
            }
        if accept and result.get("lost"):
            self.accept(lost, kept=list(result["listed"]), datasets=True)
        return named
