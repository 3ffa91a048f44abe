# A repeated put confirmed further copies, which then became cache

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** A key of one copy was put again with `copies=2`. The call returned, the second copy was demoted and evicted, and one crash lost the object.

**Cause.** An object's number of copies is a part of its id, which is all that an heir knows of it. The repeated put placed two primaries under the old id, and its steward took one for a surplus.

**Fix.** Such a put raises `InvalidArgument`. To point the key at the new object would break every ref that was handed out. To record a higher number would need a new table in the catalog, which older heirs would not read.
For keys that are written together the catalog checks this. At first the client did, after the commit, so a `plasmid run` that failed had written its other outputs.

**Test.** `test_a_repeated_put_cannot_ask_for_more_copies`, and `test_files_that_would_need_more_copies_of_a_key_write_no_other`.

**Cost.** A program that did this must free the first object, or ask for its copies from the start. That includes one that resumes from a save of 3.0, which did not record further copies.
