# An answer to HEAD made an empty file

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** `plasmid put` saved an empty file, with status 0, if a proxy left out the length, or a gateway answered for a directory.

**Cause.** A missing length was read as zero, and an empty object is never fetched.

**Fix.** An object that seems empty is looked up in a listing.

**Test.** `test_no_answer_to_head_makes_a_file_empty`.

**Cost.** One more request for an empty object.
