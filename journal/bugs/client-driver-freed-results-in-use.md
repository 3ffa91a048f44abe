# A driver freed results that were still in use

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** Three plain programs got `ObjectFreed`:
- `driver.submit(...).result()` gave a ref that was freed a moment later.
- Parsl's cache gave two calls one ref, and dropping the second handle freed the first one's kept result.
- `refs = first.result(); refs += second.keep()` changed the first handle's own list, so its end freed the second's parts.

**Cause.** Each handle freed whatever its future held when it was dropped. Nothing counted a ref's handles, or knew that the program had the ref itself.

**Fix.** `python/plasmid/claims.py` counts handles by ref, across all drivers of a process. It never frees a ref that the program took or gave, or that Parsl remembers. Callers get lists of their own. Dask would merge equal calls, and the second might learn its ref only after the free, so the job that a driver passes makes every call differ.

**Test.** In `tests/cluster/runtimes/test_tasks.py`: `test_an_object_stays_until_its_last_handle_goes_even_of_another_driver`, `test_a_ref_that_the_program_has_is_not_freed`, `test_a_list_of_refs_is_the_callers_to_change`, `test_a_result_that_parsl_remembers_is_not_freed`.

**Cost.** `handle.result()` keeps its object until it is freed or the job ends. A program that calls it only to wait must use `handle.wait()`, which was added for that. Dask runs equal calls twice.

**Not built.** To free a result only once the runtime's future is garbage would cover any cache. But Parsl's futures are in cycles, so frees would wait for the collector. To let the returned `Ref` object hold the claim would spare programs that only wait. But a stream or a push copies a ref, and its object would be freed under it.
