# The last part of a load freed a user's object

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** A program put an object with no key into the job that the first part had returned. After the last part it raised `ObjectFreed`.

**Cause.** That part took every object without a key for what a failed part had left.

**Fix.** An attempt lists its new objects in the load's tally before it names them, and only those are freed.

**Test.** `test_a_load_keeps_what_a_user_has_put_between_its_parts`.

**Cost.** A put and two questions for each pack. A part that is killed just after a scatter leaves up to one pack's objects without keys, until the job ends.
