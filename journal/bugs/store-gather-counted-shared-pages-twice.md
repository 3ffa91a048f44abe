# A gather counted the pages of an adopted object twice

Status: fixed.

**How it showed.** An independent tester of the nodes found it. A gather named an object of 20 MiB, its adopted twin and one remote byte, in a store of 32 MiB. It raised `StoreFull`, saying that 40 MiB could never fit.

**Cause.** Objects were told apart by id, and not by their storage.

**Fix.** Objects that share pages count once.

**Test.** `test_a_gather_counts_the_pages_of_an_adopted_object_once`.

**Cost.** None.

**Review.** The simulator's rule for 3e followed. An independent tester agreed that the old rule was wrong, but the new one is less strict: a gather of adopted twins may be refused either at once or after a wait, since the rule does not know whether their pages are shared on that node.
