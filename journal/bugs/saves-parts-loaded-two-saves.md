# The parts of a load made two half jobs

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** A save ended between two parts of a load from its place. Both exited with 0, each with a job of its own.

**Cause.** Parts find their job by the manifest's checksum, and none looked for another.

**Fix.** A part notes its place in the tally, and then looks for a load of another save from that place. If there is one, it fails and names the jobs to end.

**Test.** `test_the_parts_of_a_load_refuse_two_saves_from_one_place`.

**Cost.** Two listings of the jobs for each part. An abandoned load blocks that of a later save until its job is ended. A directory that two machines mount at different paths counts as two places.
