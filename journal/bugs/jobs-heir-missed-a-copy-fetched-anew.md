# An heir never heard of an unreadable copy that was being fetched anew

Status: fixed.

**Who found it.** The simulator, in its kind `dataset-spills`.

**How it showed.** A holder's disk failed a read just as the other holder, the steward, was lost. The disk recovered. Other nodes still got `ObjectLost`, and no second copy was ever made (6b, 9g).

**Cause.** An unreadable copy is hidden while a reader seeks another. The answer to a roll call listed only visible copies, and nothing reported the copy when it came back.

**Fix.** The answer lists it as unreadable, so the heir asks for it again.

**Test.** `test_an_heir_hears_of_an_unreadable_copy_that_is_being_fetched_anew`.

**Cost.** None.
