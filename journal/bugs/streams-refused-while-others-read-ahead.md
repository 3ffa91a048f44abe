# A stream raises `StoreFull` while other streams fill the heap by reading ahead

Status: fixed.

**Who found it.** The test suite. `test_a_node_outlasts_every_call_from_all_workers_at_once` failed once, in a full run.

**How it showed.** 64 workers each streamed 1,000 objects through a node with 40 MiB of heap. One that began late raised `StoreFull` before its first object. With 200 workers that start in turn it shows every time.

**Cause.** The node refuses a call whose refs do not fit, and says whether other calls will give the heap back. A get then waited and asked again. A stream only asked once more, for fewer refs.

**Fix.** Both wait by the same rule, `HeapWait`: for half a timeout, or a twentieth if the node cannot even watch the call's homes.

**Test.** `test_a_stream_waits_for_the_heap_that_others_have_read_ahead_into`. It depends on timing, so only `make soak` runs it.

**Cost.** A stream on a heap that stays full raises that much later.
