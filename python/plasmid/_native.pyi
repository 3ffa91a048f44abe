# The types of python/bindings. `make format` copies the docstrings from there.

from collections.abc import Callable, Iterable, Iterator, Sequence
from os import PathLike
from pathlib import Path
from typing import IO, Any, Self, TypeVar, final, overload

from typing_extensions import Buffer

from plasmid.jobs import Job

_T = TypeVar("_T")
_Refs = TypeVar("_Refs", bound=Ref | Iterable[Ref])
__version__: str

def this_process() -> int:
    """A number that differs in each forked child."""

def format_size(arg: int, /) -> str:
    """A size as the native program prints it."""

def parse_size(arg: str, /) -> int:
    """Bytes, from a size as the node's options take it."""

def parse_duration(arg: str, /) -> float:
    """Seconds, from a duration as the node's options take it."""

def free_memory() -> int:
    """The bytes that the machine and the cgroups of this process have left."""

def pidfd_open(pid: int) -> int:
    """As os.pidfd_open, which some builds of Python lack."""

def pidfd_send_signal(pidfd: int, number: int) -> None:
    """As signal.pidfd_send_signal, which some builds of Python lack."""

def origin() -> tuple[int, int]:
    """How many tasks have begun, and this thread's native id. Zeros if no task runs."""

def begin_guard(check: Callable[..., None], loading: object) -> int:
    """Has each use of a ref call `check`, until end_guard(). Returns the task's number."""

def end_guard() -> None:
    """Ends one begin_guard()."""

def copy_on_write(view: memoryview) -> memoryview:
    """A writable memoryview of the object that a get gave. Nobody else sees the writes."""

def shield(view: memoryview) -> memoryview:
    """The same bytes, mapped copy-on-write or else copied, so that a stray write harms nobody."""

def checksums(parts: Iterable[Buffer]) -> list[int]:
    """One for each part. They tell whether it has changed."""

def drop_unwritten(mapping: memoryview) -> None:
    """Takes what was only read of a copy_on_write() out of the resident memory."""

def isolate(view: memoryview) -> memoryview:
    """A memoryview of the same memory, whose `obj` exports nothing around it."""

@final
class Ref:
    """Names an object, with all that a reader needs to fetch and check it.

    A small immutable value: hash it, compare it, pickle it, or send it as
    bytes(ref) or str(ref). Holding one keeps nothing alive. Ref(data) is
    Ref.from_bytes(data).
    """

    def __new__(cls, data: Buffer) -> Ref: ...
    @staticmethod
    def from_bytes(arg: Buffer, /) -> Ref:
        """Reads what bytes(ref) gave."""

    @staticmethod
    def parse(text: str) -> Ref:
        """Reads what str(ref) gave."""

    @property
    def size(self) -> int: ...
    @property
    def id(self) -> str: ...
    @property
    def home(self) -> str: ...
    @property
    def _owner_node(self) -> str: ...
    @property
    def _origin(self) -> tuple[int, int]: ...
    def __copy__(self) -> Ref: ...
    def __deepcopy__(self, arg: object, /) -> Ref: ...
    def __bytes__(self) -> bytes: ...
    def __lt__(self, other: Ref, /) -> bool: ...
    def __le__(self, other: Ref, /) -> bool: ...
    def __gt__(self, other: Ref, /) -> bool: ...
    def __ge__(self, other: Ref, /) -> bool: ...

class Pin:
    """Keeps an object in place for the memoryviews of it."""

class OwnPages:
    """Keeps copy-on-write pages for the memoryviews of them."""

class Dataset:
    """A dataset's files on this node, from plasmid.datasets.open.

    They last until this is closed or collected, even if the node dies.
    """

    @property
    def path(self) -> Path:
        """A name that works in any program, but does not lead to the node's memory.

        It is the master copy's own. A put is first copied to $TMPDIR, or else to /var/tmp,
        until close() or else the process's exit. To read from memory, use open() or
        datasets.snapshot().
        """

    def open(self, name: str | PathLike = "", mode: str = "rb", **options: Any) -> IO[Any]:
        """Opens one of files() in the node's memory, as the built-in open() would for reading."""

    def files(self) -> list[str]:
        """The sorted names of the files, from the dataset's top. A lone file's is empty."""

    @property
    def _copy(self) -> Path | None: ...
    def _only_read(self) -> None: ...
    def _copy_to(self, path: str | PathLike) -> None: ...
    def close(self) -> None:
        """Lets the node evict the files."""

    def __fspath__(self) -> str: ...
    def __enter__(self) -> Self: ...
    def __exit__(self, *args: object) -> None: ...

class Snapshot:
    """What plasmid.datasets.Snapshot is made of."""

    @property
    def path(self) -> str: ...
    @property
    def note(self) -> str: ...
    def check(self) -> None: ...
    def close(self) -> None: ...

class Draft:
    """An object being written in place, from Store.create.

    Leaving its `with` block seals it, and an exception discards it.
    """

    @property
    def buffer(self) -> memoryview:
        """A writable memoryview. Kept past the seal, it no longer reaches the object."""

    @property
    def _is_open(self) -> bool: ...
    @property
    def ref(self) -> Ref:
        """The object's ref, once it is sealed."""

    def seal(self, timeout: float | None = None) -> Ref:
        """Makes the object immutable, and returns its ref once it is saved."""

    def discard(self) -> None:
        """Gives the space back, unless it is sealed."""

    def __enter__(self) -> Self: ...
    def __exit__(self, *args: object) -> None: ...

class Scope:
    """From Store.scope. Leaving its `with` block frees what was put inside it."""

    @overload
    def add(self, refs: Iterator[Ref]) -> list[Ref]:
        """Has the scope free one object or many, whoever put them. Returns as keep does."""

    @overload
    def add(self, refs: _Refs) -> _Refs:
        """Has the scope free one object or many, whoever put them. Returns as keep does."""

    @overload
    def keep(self, refs: Iterator[Ref]) -> list[Ref]:
        """Spares one object or many, and returns them. They pass to the enclosing scope, if any.

        An iterator, or any other iterable with no length, is returned as a list.
        """

    @overload
    def keep(self, refs: _Refs) -> _Refs:
        """Spares one object or many, and returns them. They pass to the enclosing scope, if any.

        An iterator, or any other iterable with no length, is returned as a list.
        """

    def _leave(self, has_failed: bool) -> list[Ref]: ...
    @property
    def _has_failed(self) -> bool: ...
    def __enter__(self) -> Self: ...
    def __exit__(self, *args: object) -> None: ...

class Stream:
    """Objects as they arrive, from Store.stream."""

    def __iter__(self) -> Self: ...
    def __next__(self) -> tuple[Ref, memoryview]: ...
    def close(self) -> None:
        """Gives up the rest, as dropping the stream does."""

class Push:
    """A push in progress, from Store.push."""

    def wait(self, timeout: float | None = None) -> None:
        """Returns once every object is visible at the destination, or raises the first error.

        After Timeout the push goes on, and can be waited for again.
        """

    def cancel(self) -> None:
        """Stops what has not arrived. wait() then raises Cancelled, unless everything had."""

class Failures:
    """The errors that an Error's `results` has yet to get."""

    def put_in(self, results: object) -> None: ...

class Queue:
    """The completion queue of one event loop."""

    def __init__(self, store: Store) -> None: ...
    def fileno(self) -> int: ...
    def take(self) -> list[int]:
        """The numbers that were reported since the last time."""

    def finish(self, number: int, scope: Scope | None) -> Any:
        """Returns or raises what the call did. Its objects go to the scope."""

    def give_up(self, number: int) -> bool:
        """Cancels and undoes the call. False if it still runs, and will be reported."""

    def leave(self, number: int) -> None:
        """Lets the call run on, with nobody to finish it."""

    def put_joined(
        self,
        parts: Iterable[Buffer],
        *,
        copies: int = 1,
        detached: bool = False,
        job: Job | None = None,
        key: str | None = None,
    ) -> int: ...
    def put_many(
        self,
        buffers: Iterable[Buffer],
        *,
        copies: int = 1,
        detached: bool = False,
        job: Job | None = None,
        keys: Iterable[str] | None = None,
    ) -> int: ...
    def scatter(
        self,
        buffers: Iterable[Buffer],
        nodes: Iterable[str],
        *,
        copies: int = 1,
        detached: bool = False,
        job: Job | None = None,
        keys: Iterable[str] | None = None,
    ) -> int: ...
    def create(
        self,
        size: int,
        *,
        copies: int = 1,
        detached: bool = False,
        job: Job | None = None,
        key: str | None = None,
    ) -> int: ...
    def seal(self, draft: Draft) -> int: ...
    def get_ranges(self, ranges: Iterable[tuple[Ref, int, int | None]], verify: bool) -> int: ...
    def lookup(self, job: Job, key: str, only_looks: bool) -> int: ...
    def keys(self, job: Job, prefix: str) -> int: ...
    def adopt(self, ref: Ref, *, job: Job | None = None) -> int: ...
    def job(self, label: str, copies: int | None, quota: int, detached: bool) -> int: ...
    def push(self, refs: Ref | Iterable[Ref], node: str) -> int: ...
    def locations_many(self, refs: Iterable[Ref]) -> int: ...
    def contains(self, ref: Ref) -> int: ...
    def arrived_bytes(self, ref: Ref) -> int: ...
    def jobs(self) -> int: ...
    def refs(self, job: Job) -> int: ...
    def end_job(self, job: Job) -> int: ...
    def stats(self) -> int: ...
    def overview(self, node: str) -> int: ...
    def remove_node(self, node: str, force: bool) -> int: ...
    def stop_node(self, all: bool) -> int: ...
    def owned_here(self) -> int: ...
    def drain(self, *, force: bool = False, patience: float = 60.0) -> int: ...
    def resume(self) -> int: ...

class Blocking:
    """In place of a Queue, has a call made at once."""

    def __init__(self, store: Store, timeout: float | None) -> None: ...

class PieceWriter:
    """One attempt of a shuffle's producer."""

    def __init__(self, store: Store, shuffle: object, producer: int) -> None: ...
    def add(self, piece: tuple[int, Buffer]) -> bool: ...
    def add_all(self, pieces: Iterable[tuple[int, Buffer]]) -> None: ...
    def write(self, how: Blocking | Queue) -> Any: ...
    def commit(self, how: Blocking | Queue) -> Any: ...
    def close(self) -> None: ...

class PieceReader:
    """The pieces of a shuffle's partition."""

    def __init__(self, store: Store, shuffle: object, partition: int) -> None: ...
    def take(self) -> Any: ...
    def prepare(self, how: Blocking | Queue, only_looks: bool = False) -> Any: ...
    def close(self) -> None: ...

class Ticket:
    """Ties the store's calls to an event loop."""

    def __init__(self, queue: Queue, number: int, scope: Scope | None = None) -> None: ...
    def run(self, call: Callable[[], _T]) -> _T:
        """Returns call(). A wait in it that raises Timeout is reported when it would not."""

    def mute(self) -> None:
        """Later waits in run() ask for no ring, and count their node's silence themselves."""

    def cancel(self) -> None:
        """From any thread, makes the waits in run() raise Cancelled."""

class PendingFree:
    """A free in progress. It goes on if dropped."""

    def wait(self, timeout: float | None = None) -> None: ...

class PendingGet:
    """A get_many in progress. Dropping it gives up."""

    def wait(self, timeout: float | None = None) -> list[memoryview]: ...

class Store:
    """A worker's connection to its node, from plasmid.connect. Any thread may use it.

    It owns the objects that it creates. They end at close(), on leaving `with`, or when the
    process exits, but not when the Store is garbage collected. A collected Store is closed once
    it has no objects, views or other handles left. A forked child connects anew.

    Its objects also end with its node. Once that is back, the next call connects again.

    A `timeout` is in seconds and raises Timeout. Failures end a call even without one.
    """

    def __init__(
        self, socket_path: str, timeout: float | None = None, *, reconnect: bool = True
    ) -> None: ...
    def __enter__(self) -> Self: ...
    def __exit__(self, *args: object) -> None: ...
    @property
    def node(self) -> str:
        """'HOST:PORT', the name that others use for this node."""

    def nodes(self, timeout: float | None = None, *, all: bool = False) -> list[str]:
        """The members that are up. With `all`, also those that are down or draining."""

    def remove_node(self, node: str, timeout: float | None = None, *, force: bool = False) -> None:
        """Declares a member gone for good. Unless forced, it is refused if that node answers."""

    def stop_node(self, timeout: float | None = None, *, all: bool = False) -> None:
        """Has this node drain and stop. With `all`, discards the cluster's data and stops all."""

    def stats(self, timeout: float | None = None) -> dict[str, int]:
        """This node's counters, by name."""

    def overview(self, node: str = "", timeout: float | None = None) -> dict[str, Any]:
        """What `plasmid top` shows: of all the members, or of the one that is named."""

    def close(self) -> None:
        """Ends this owner and its objects. Views stay valid."""

    def put(
        self,
        buffer: Buffer,
        timeout: float | None = None,
        *,
        copies: int = 1,
        detached: bool = False,
        job: Job | None = None,
        key: str | None = None,
    ) -> Ref:
        """Copies a contiguous buffer into the store, and returns its ref once it is saved.

        An array must be in C order. put_value takes any, and keeps its shape and type.
        With `copies`, it is saved on that many nodes, and copied again when one is lost.
        With `job`, or if `detached`, it outlives this connection, its node and any scope.
        With `key`, lookup finds it in that job. If the key exists, the same bytes give its ref
        and make up its copies, and other bytes raise KeyExists.
        """

    def put_many(
        self,
        buffers: Iterable[Buffer],
        timeout: float | None = None,
        *,
        copies: int = 1,
        detached: bool = False,
        job: Job | None = None,
        keys: Iterable[str] | None = None,
    ) -> list[Ref]:
        """Puts each buffer, far faster than one call each, and returns their refs.

        If some fail, the error's `results` has a ref or an error for each buffer.
        """

    def put_joined(
        self,
        parts: Iterable[Buffer],
        timeout: float | None = None,
        *,
        copies: int = 1,
        detached: bool = False,
        job: Job | None = None,
        key: str | None = None,
    ) -> Ref:
        """The same as put(b''.join(parts)), without making that copy."""

    def scatter(
        self,
        buffers: Iterable[Buffer],
        nodes: Iterable[str],
        timeout: float | None = None,
        *,
        copies: int = 1,
        detached: bool = False,
        job: Job | None = None,
        keys: Iterable[str] | None = None,
    ) -> list[Ref]:
        """Places buffers[i] on nodes[i], and returns their refs once all are saved there.

        In a job, a silent, stalled or draining node is passed over, and `ref.home` tells.
        The whole may be larger than this node's store. If some fail, the error's
        `results` has a ref or an error for each buffer.
        """

    def create(
        self,
        size: int,
        timeout: float | None = None,
        *,
        copies: int = 1,
        detached: bool = False,
        job: Job | None = None,
        key: str | None = None,
    ) -> Draft:
        """Returns a Draft of `size` zero bytes, to be written in place."""

    def scope(self) -> Scope:
        """`with store.scope():` frees what this thread or task puts inside it, unless detached."""

    def adopt(self, ref: Ref, timeout: float | None = None, *, job: Job | None = None) -> Ref:
        """Returns a new ref, owned by this worker, to the same bytes on this node.

        Nothing is copied, though the object is fetched if it is not here. The new object
        outlives the first and its owner. With `job`, it is that job's, and gets its copies.
        """

    def free(self, refs: Ref | Iterable[Ref], timeout: float | None = None) -> None:
        """Ends one object or many, whoever owns them. Every copy goes.

        Views that were already handed out stay valid. Freeing twice is not an error.
        """

    def get(
        self,
        ref: Ref,
        timeout: float | None = None,
        *,
        verify: bool = True,
        offset: int = 0,
        length: int | None = None,
    ) -> memoryview:
        """Returns a read-only memoryview of the object, fetching it to this node if need be.

        The object stays pinned until the view is released or collected. Its bytes are
        checked first. With verify=False, a copy that was already here is not.
        With `offset` or `length`, only that range is moved.
        """

    def get_ranges(
        self,
        ranges: Iterable[tuple[Ref, int, int | None]],
        timeout: float | None = None,
        *,
        verify: bool = True,
    ) -> list[memoryview]:
        """Gets each (ref, offset, length) at once, and returns their views in order.

        Only those bytes are moved. It fails as get_many does.
        """

    def get_many(
        self, refs: Iterable[Ref], timeout: float | None = None, *, verify: bool = True
    ) -> list[memoryview]:
        """Gets all the objects at once, and returns their views in order.

        If some fail, the error's `results` has a view or an error for each ref.
        """

    def _innermost_scope(self) -> Scope | None: ...
    def _start_free(self, refs: Ref | Iterable[Ref]) -> PendingFree: ...
    def _has_ended(self) -> bool: ...
    def _start_get(self, refs: Iterable[Ref], verify: bool = True) -> PendingGet: ...
    def stream(
        self, refs: Iterable[Ref], timeout: float | None = None, *, verify: bool = True
    ) -> Stream:
        """Yields (ref, view) for each object as it arrives, in bounded memory.

        For gathers larger than the store: let go of each view when done with it. A step
        raises the error of an object that failed, which has its `ref`, and the iterator
        can then go on with the rest. `timeout` is for each step.
        """

    def push(self, refs: Ref | Iterable[Ref], node: str) -> Push:
        """Starts to copy one object or many to `node`, where they appear in order.

        Returns a Push at once. The copying goes on if that is dropped.
        """

    def contains(self, ref: Ref, timeout: float | None = None) -> bool:
        """Is the object whole on this node now? Fetches nothing."""

    def arrived_bytes(self, ref: Ref, timeout: float | None = None) -> int:
        """How much of the object is on this node now: the progress of a fetch."""

    def locations(self, ref: Ref, timeout: float | None = None) -> list[str]:
        """The nodes that the object's owner has recorded as holding it."""

    def locations_many(self, refs: Iterable[Ref], timeout: float | None = None) -> list[list[str]]:
        """A list of nodes for each ref, far faster than a call of locations for each.

        If some fail, the error's `results` has a list or an error for each ref.
        """

    def owned_here(self, timeout: float | None = None) -> list[dict[str, Any]]:
        """What would end with this node: a dict for each owner on it that has objects.

        The keys are `owner`, `detached`, `silent`, `objects`, `bytes` and `refs` (up to 1,000).
        """

    def drain(
        self, timeout: float | None = None, *, force: bool = False, patience: float = 60.0
    ) -> None:
        """Returns once this node's primaries are saved on others, so that it can be stopped.

        Raises InvalidArgument if owned_here() finds anything, unless forced, and Timeout if
        nothing moves for `patience` seconds. The node takes no more puts until resume().
        """

    def resume(self, timeout: float | None = None) -> None:
        """Puts a drained node back in service."""

def open_dataset(
    store: Store, source: str | PathLike, timeout: float | None = None, verify: bool = True
) -> Dataset: ...
def put_datasets(
    store: Store,
    paths: Sequence[str | PathLike],
    copies: int | None,
    label: bytes,
    timeout: float | None = None,
    labels: Sequence[str | PathLike] = (),
) -> list[str]: ...
def upload(buffer: Buffer, url: str | PathLike) -> None: ...
def moved_bytes() -> int: ...
def free_dataset(store: Store, name: str, timeout: float | None = None) -> None: ...
def list_datasets(store: Store, timeout: float | None = None) -> list[tuple[Any, ...]]: ...
def take_snapshot(
    store: Store,
    source: str | PathLike,
    timeout: float | None = None,
    temporary_directory: str | PathLike = "",
) -> Snapshot: ...
def on_release(callback: Callable[[bool], object]) -> object:
    """When the result is released, calls callback(is an exception in flight)."""

def fail_at_exit(work: int, complaint: str) -> None:
    """An empty complaint takes back that of the same number."""

def scratch_parent() -> Path: ...
def is_dataset_name(text: str | PathLike) -> bool: ...
def seems_mistyped(name: str) -> bool: ...
def inode_if_own(path: str | PathLike) -> int | None: ...
def stands_for_many_users(user: int) -> bool: ...
def sweep_datasets() -> None: ...
def make_job(
    store: Store, label: str, copies: int | None, quota: int, detached: bool, timeout: float | None
) -> tuple: ...
def make_shuffle(
    how: Blocking | Queue, job: Job, name: str, producers: int, partitions: int, nodes: list[str]
) -> Any: ...
def free_shuffle(how: Blocking | Queue, shuffle: object) -> Any: ...
def hash_each(strings: Buffer, ends: Buffer) -> bytes: ...
def list_jobs(store: Store, timeout: float | None) -> list[tuple]: ...
def refs_of_job(store: Store, job: Job, timeout: float | None) -> list[Ref]: ...
def lookup(store: Store, job: Job, key: str, timeout: float | None) -> Ref: ...
def list_keys(store: Store, job: Job, prefix: str, timeout: float | None) -> dict[str, Ref]: ...
def put_files(
    store: Store,
    job: Job,
    keys: Iterable[str] | None,
    paths: Sequence[str | PathLike],
    copies: int,
    roots: Sequence[str] = [],
) -> list[Ref]: ...
def replace_key(store: Store, job: Job, key: str, old: Ref, new: Ref) -> None: ...
def accept_losses_of_shuffles(store: Store, job: Job) -> None: ...
def save_job(
    store: Store, job: Job, url: bytes, timeout: float | None, part: tuple[int, int]
) -> bool: ...
def load_job(store: Store, url: bytes, timeout: float | None, part: tuple[int, int]) -> tuple: ...
def find_job(store: Store, name: str) -> tuple: ...
def jobs_without_drivers(store: Store) -> list[int]: ...
def stop_node_and_wait(store: Store) -> None: ...
def end_job(store: Store, job: Job, timeout: float | None) -> None: ...
