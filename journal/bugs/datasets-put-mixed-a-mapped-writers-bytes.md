# A put from tmpfs saved files as they never were together

Status: fixed.

**How it showed.** It was known for a writer in step with the readings. Then `test_a_put_whose_writer_goes_back_and_forth_is_of_one_moment` showed it once with a writer that ran freely.

**Cause.** A write through a mapping changes no time in tmpfs, and readings that agree prove nothing about a writer that keeps going back to the same bytes. A writer that came only after the first reading also got one further reading instead of sixteen.

**Fix.** The put looks in `/proc` for processes that have the files mapped for writing. It needs one reading during which none of their threads ran, and otherwise fails and names them. So a frozen or sleeping writer still stops no put.
The caller's own threads, and processes that it cannot see, are met only by the sixteen readings. For those, [no call tells a frozen writer from one in step](datasets-writer-in-step-with-the-hashing.md).

**Test.** `test_a_put_is_refused_while_a_process_that_could_write_unseen_keeps_running`.

**Cost.** A file in tmpfs cannot be put while another program computes beside a writable mapping of it.
