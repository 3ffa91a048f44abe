# A gather counted the pages of an adopted object twice

Status: fixed.

**How it showed.** An independent tester of the nodes found it. A gather named an object of 20 MiB, its adopted twin and one remote byte, in a store of 32 MiB. It raised `StoreFull`, saying that 40 MiB could never fit.

**Cause.** Objects were told apart by id, and not by their storage.

**Fix.** Objects that share pages count once.

**Test.** `test_a_gather_counts_the_pages_of_an_adopted_object_once`.

**Cost.** None.
