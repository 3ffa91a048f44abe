# A put among its sources kept a program under a cover that was known to mislead it

Status: fixed.

**Who found it.** A model, by reading. A test showed it.

**How it showed.** `Cover.run` leaves a program such as `du -x` outside the cover. If one source was a put, it only warned, and `du` gave the wrong size.

**Cause.** A mounted put has no name outside the cover.

**Fix.** The put is first copied to that name on disk. The copy gets the name only once it is whole, so a second program never finds a part.

**Test.** `test_such_a_program_finds_a_put_on_disk`.

**Cost.** That copy, once for each cover. Each `check()` hashes it too.

**What failed.** In the first fix, ba439809, nothing checked that copy. An independent tester (a model) edited it with one program and read the change with the next: `test_a_change_to_the_put_of_a_program_that_was_left_outside_is_noticed`.
In the second, 9e900e6d, threads that copied one file together replaced each other's copies, and so failed the check. They now take turns: `test_threads_share_one_copy_of_a_put`.
