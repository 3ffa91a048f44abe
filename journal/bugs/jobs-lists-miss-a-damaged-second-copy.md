# Lists leave out an object whose one sound copy is on a silent node

Status: open.

**Who found it.** An independent tester (a model), in 4 of 4 runs. The same pause with no damage passed 3 of 3.

**How it shows.** An object has two copies. One is on the job's founder, which is paused, and the other is found damaged. `refs` and `jobs` then leave the object out, with no error. It is listed and read again after the thaw.

**Cause.** [`missed`](../whole-lists.md) takes an object with `k` copies to be out of sight only if `k` lives are unsettled. A copy that is dropped as damaged unsettles no life, and the heir has no record of the object.

**What was tried.** Nothing yet.

**Test.** `test_a_damaged_second_copy_hides_no_object_from_a_list`, expected to fail.
