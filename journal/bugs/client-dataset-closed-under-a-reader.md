# Closing a dataset while another thread read its path gave garbage, or a crash

Status: fixed.

**How it showed.** An independent tester of the clients closed a `Dataset` while another thread called `os.fspath` on it. Four of four runs gave freed memory as a path, or ended with SIGSEGV (A7).

**Cause.** `close` destroyed the dataset without the GIL, which is all that guards it.

**Fix.** It takes the dataset out with the GIL held, and destroys it afterwards.

**Test.** `test_a_dataset_can_be_closed_while_another_thread_reads_its_path`.

**Cost.** None.

**Review.** A second tester ran 1,500 races with two closers, and found nothing.
