# Collecting the error of a `put_value` could end in SIGSEGV

Status: fixed.

**How it showed.** [A stress of exits](client-collector-in-a-daemon-thread-crashed-the-exit.md) found it. The value pickled a `memoryview` through a `PickleBuffer`, the put failed, and its error was part of a cycle.

**Cause.** Python 3.11's collector crashes on a cycle that holds both a `memoryview` and an export of it. The error's traceback held the value and the parts that were made of it.

**Fix.** Such a part is wrapped by `isolate`, which the collector cannot see through, so the export always ends before the view.

A program's own `PickleBuffer(memoryview(...))` in a cycle still crashes that Python, with or without Plasmid.

**Test.** `test_the_collector_can_take_the_error_of_a_put_of_a_pickled_view`.

**Cost.** None.
