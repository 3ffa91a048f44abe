# With one link cut or rejected, `jobs` counted zero and `refs` was short

Status: fixed.

**How it showed.** Independent testers (models) cut the link between a caller's node and a steward that all others reached. `jobs()` took `3 T`, and gave 0 of 100 objects with no error. It did the same beside an heir that was short of heap.
With a firewall that rejected those dials, `refs` at once gave five of six results.

**Cause.** `jobs` added up the shares that nobody had counted as zero. Both listings took one refused dial for proof that no node ran there.

**Fix.** Both share one rule, in `ListCall`: each member that is present answers, or the call raises `NodeUnreachable` with its name. That comes at tick 18, unless the member is suspect or has answered before, since an heir may then be taking over.
A refusal excuses no member that the view has present. At first it excused a suspect, but a tester then had a member's own firewall reject all dials, which made it suspect at once.

**Test.** `test_a_listing_raises_in_time_if_one_link_to_a_steward_is_cut`, `test_a_listing_leaves_out_no_member_whose_dials_a_firewall_rejects` and `test_refs_leaves_out_no_object_of_a_member_whose_firewall_rejects`.
The simulator now accepts that error from a listing whose node has missed a running node for `T/2`, and the promise check accepts it from `jobs` as it did from `refs`. An independent review found both excuses wider than needed: neither has a time limit.

**Cost.** Just after a crash, a listing waits until that member is down. `plasmid jobs` fails while a running member is out of reach, and [so does `--end` with a label](commands-end-needs-a-whole-list.md). A member that the view has down is still passed over, which is another bug.
