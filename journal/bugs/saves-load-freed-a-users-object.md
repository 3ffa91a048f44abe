# The last part of a load freed a user's object

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** A program put an object with no key into the job that the first part had returned. After the last part it raised `ObjectFreed`.

**Cause.** That part took every object without a key for what a failed part had left.

**Fix.** An attempt lists its new objects in the load's tally before it names them, and only those are freed. A second tester (a model) showed that a part which was killed just before that left its objects in the job. They are now put as for a key, so its node frees them.

**Test.** `test_a_load_keeps_what_a_user_has_put_between_its_parts`, `test_a_part_of_a_load_is_run_again_at_any_step`.

**Cost.** A put and two questions for each pack. If the part's node dies too, or is of release 3.0, up to one pack's objects can stay without keys until the job ends.
