# An adoption lost the room that it had waited for, and heard nothing while it waited

Status: fixed.

**How it showed.** An independent tester of [the fix that let adoptions wait](store-adoption-did-not-wait.md) found three cases, all with a full spill disk. Four readers made an `adopt` raise `StoreFull` after 2 s of a `--full-timeout` of 60 s, where a put succeeded. One whose object was already viewed waited for room that it did not need, and raised. One whose owner had ended waited on, and raised `StoreFull` in place of `OwnerDied`.

**Cause.** The worker waited with an `Allocate` of the object's size, which knew nothing of the object. It then gave that room back, and the readers behind it took it.

**Fix.** After a refusal the worker waits in the `Get` itself. The node admits that as it would a put, counts nothing for a copy that is already pinned, and monitors the object meanwhile. The pin then holds the room, and the `Adopt` is not judged again.

**Test.** `test_readers_do_not_take_the_room_that_an_adoption_has_waited_for`, `test_an_adoption_that_waits_needs_no_room_for_an_object_that_is_viewed` and `test_an_adoption_that_waits_for_room_hears_of_its_owners_end`.

**Cost.** `Get` and `Adopt` each have one more field.
