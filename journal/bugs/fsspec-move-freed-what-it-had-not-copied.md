# fsspec's `mv` freed keys that it had not copied

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A key that another task wrote during the move was in neither directory. A move into its own subdirectory, with the job's id on one side and its label on the other, freed every file.

**Cause.** fsspec's own `mv` compares paths as text, copies, and then removes whatever it finds under the source.

**Fix.** `mv` resolves both jobs, and frees only the refs that it has copied, once it has read from each copy. It refuses to replace one of its own sources or copies, which lost files too.

**Test.** `test_a_move_frees_only_what_it_has_copied` and `test_a_move_never_replaces_its_own_files`.

**Cost.** None.
