# A large draft began with the bytes of freed objects

Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A worker added counts into a draft of 8 MiB, which held the records of a job that had ended. The counts were wrong, and those records were sealed into the result. Drafts under 2 MiB, and all on a fresh node, were zeros.

**Cause.** A draft's whole huge pages are mapped from the store as they are. Only the rest is new memory.

**Fix.** `create` clears those pages before the program gets them. The worker does that, so the node does not pause.
No other call shows old bytes: a put, a fetch and a read from disk write every byte that a view covers, and a dataset's files are new files.

**Test.** `test_a_draft_begins_as_zeros_whatever_had_its_room`.

**Cost.** One more pass over a large draft's memory, on up to eight threads.
