# A scatter of one copy confirmed what a crashed home had taken

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** A home was killed in the middle of a keyed scatter. The call put that home's other buffers elsewhere, wrote every key and returned. The buffers that the home had already taken were lost, though the call still had their bytes.

**Cause.** Only the wait for further copies looked at the homes again, and a call with one copy has none.

**Fix.** Its last step asks its own node which of the homes have since restarted, refused a dial or gone silent. If one has, and the steward knows no other copy of one of its objects, the call begins again, as one with two copies does, or gives errors for that home's objects.
The first version did not ask the steward, and so began again for each home that left with notice.

**Test.** `test_a_scatter_of_one_copy_confirms_and_lists_nothing_that_a_home_has_lost`, and `test_a_scatter_of_one_copy_keeps_what_a_home_has_handed_on`.

**Cost.** One round trip to the worker's own node, and after such a failure all the bytes again. No home is asked, so one that has lost power since its last batch is missed until the view suspects it.
