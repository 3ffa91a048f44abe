"""Open files. Half a file would hold its key for good, so only a sign of success saves one."""

import functools
import io
import sys
import warnings
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from fsspec.spec import AbstractBufferedFile

from plasmid import Ref, _native
from plasmid.filesystem import closers, steps
from plasmid.filesystem.uploads import Upload

if TYPE_CHECKING:
    from plasmid.filesystem import PlasmidFileSystem


class PlasmidFile(AbstractBufferedFile):
    DEFAULT_BLOCK_SIZE = 64 << 10  # A read moves at most this much more than it was asked for.


class Reader(PlasmidFile):
    """It stays with the object that it opened, as do its pickled copies."""

    def __init__(self, fs: "PlasmidFileSystem", details: dict, ref: Ref, **options: Any) -> None:
        self._ref, self._details = ref, details
        super().__init__(fs, details["name"], "rb", **options | {"size": ref.size, "_ref": ref})
        if hasattr(self.cache, "multi_fetcher"):  # It would go by the path.
            self.cache.multi_fetcher = None

    def _fetch_range(self, start: int, end: int) -> bytes:
        return self.fs._read(self._ref, start, end)


class Writer(PlasmidFile):
    """Its bytes wait in this process's memory. close() saves all of them, or raises."""

    def __init__(
        self, fs: "PlasmidFileSystem", path: str, mode: str, upload: Upload, **options: Any
    ) -> None:
        self._upload, self._opening = upload, closers.Opening()
        self._handled, self._failing_withs = sys.exception(), closers.failing_withs()
        self._was_in_finalizer = closers.is_in_finalizer()
        self._is_wrapper_collected = False
        self._is_ours = False  # That wrapper is a Compressor, which outlasts its finalizer.
        self._has_closer = False  # A wrapper's close() has written, perhaps for its finalizer.
        self._close: closers.ExplicitClose | None = None
        super().__init__(fs, path, mode, **options)

    def write(self, data: Any) -> int:
        if (caller := sys._getframe().f_back) and caller.f_code.co_name == "close":
            self._has_closer = True
            self._close = None if closers.is_in_finalizer() else closers.ExplicitClose(caller)
        return int(super().write(data))

    def _upload_chunk(self, final: bool = False) -> bool:
        if self._upload.parts is not None:
            self._upload.parts.append(self.buffer.getvalue())
        return True

    def _new_exception(self) -> BaseException | None:
        return None if sys.exception() is self._handled else sys.exception()

    def _dealloc_warn(self, wrapper: object) -> None:
        """io's wrappers call this when their finalizer is about to close the file."""
        self._is_wrapper_collected = True

    def close(self) -> None:
        is_collected, self._is_wrapper_collected = self._is_wrapper_collected, False
        if self.closed or is_collected or closers.is_in_finalizer() > self._was_in_finalizer:
            return  # That a wrapper is collected says nothing of the file's success.
        caller = sys._getframe().f_back
        if self._opening.is_by_arrow:
            is_meant = self._opening.is_close_meant(caller)
            if is_meant is None:
                raise OSError(self._upload.complaint("may have been dropped, not closed"))
            if not is_meant:
                return
        if closers.failing_withs() > self._failing_withs:
            return self._fail(sys.exception())
        if (error := self._new_exception()) is None:
            # PyArrow's destructors hide the exception of a native call that has failed.
            may_fail = caller and self._opening.is_by_arrow and self._opening.is_passed_on(caller)
            if not (caller and may_fail and steps.call_after(caller, self._end_native_call)):
                self._finish()
            return
        self.discard()
        why = f"was closed while {type(error).__name__} was being handled"
        raise OSError(f"{self._upload.complaint(why)}. If it is whole, close it after the handler")

    def _finish(self) -> None:
        super().close()
        return self.commit() if self.autocommit else self._upload.settle()

    def _end_native_call(self, error: BaseException | None, may_raise: bool) -> None:
        if self.closed:
            return
        if error is not None:
            self._fail(error)
        elif may_raise or not self.autocommit:
            self._finish()
        else:
            super().close()
            self._upload.end_unclosed(is_whole=True, is_failing=False)

    def __exit__(self, kind: object, error: BaseException | None, traceback: object) -> None:
        if error is None:  # An ExitStack's close() says so too, whatever has happened.
            self.close()
        elif not self.closed:
            self._fail(error)

    def _fail(self, error: BaseException | None) -> None:
        self.discard()
        complaint = self._upload.complaint(f"was closed by {type(error).__name__}")
        if isinstance(error, GeneratorExit):  # These two would pass for a success.
            raise OSError(complaint)
        if isinstance(error, SystemExit) and error.code in (0, None):
            error.code = complaint
        warnings.warn(complaint, stacklevel=2)

    def commit(self) -> None:
        if not self.closed:  # A wrapper may still have some of its bytes.
            self.discard()
            raise OSError(self._upload.complaint("was still open at the end of its transaction"))
        self._upload.save()

    def discard(self) -> None:
        self._upload.discard()
        self.closed, self._handled = True, None

    def __del__(self) -> None:
        if self.closed:
            return
        if closers.failing_withs() > self._failing_withs and isinstance(sys.exception(), Exception):
            return self._fail(sys.exception())
        if self._opening.is_by_arrows_thread:
            return self.discard()
        is_whole = self._new_exception() is None and (
            bool(self._close and self._close.is_running())
            or self._opening.has_succeeded(may_hide_error=self._has_closer and not self._is_ours)
        )
        if not is_whole and self._handled is None and self._opening.has_failed():
            self.discard()
            return warnings.warn(self._upload.complaint("was left open by an error"), stacklevel=1)
        super().close()
        self._end = _native.on_release(functools.partial(self._upload.end_unclosed, is_whole))


class Compressor(io.BufferedIOBase):
    """fsspec's own leaves the file under it open."""

    def __init__(self, file: Writer, compress: Callable[..., Any]) -> None:
        self._file, self._stream = file, compress(file, mode="w")
        file._is_ours = True
        self._is_wrapper_collected = False

    @property
    def closed(self) -> bool:
        return bool(self._stream.closed)

    def writable(self) -> bool:
        return True

    def write(self, data: Any) -> int:
        return int(self._stream.write(data))

    def tell(self) -> int:
        return int(self._stream.tell())

    def flush(self) -> None:
        self._stream.flush()

    def _dealloc_warn(self, wrapper: object) -> None:
        self._is_wrapper_collected = True

    def close(self) -> None:
        if self._is_wrapper_collected:
            self._is_wrapper_collected = False
            return
        try:
            self._stream.close()
        except BaseException:
            self._file.discard()
            raise
        self._file.close()

    def __del__(self) -> None:
        if hasattr(self, "_stream") and not self._file.closed:
            self._stream.close()
