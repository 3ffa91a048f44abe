# A no-break space in a rack's name made another rack

Status: fixed.

**How it showed.** An independent tester (a model) found it. Two names that look alike were two racks, so both copies could share a switch.

**Cause.** The name's bytes were hashed as they came.

**Fix.** A no-break space counts as a space, and spaces at the ends are dropped.

**Test.** `test_a_no_break_space_makes_no_other_rack`.

**Cost.** None.
