# Parts of a save that ended together failed each other

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** On S3, a part exited with "plasmid.manifest has changed while it was read", with no fault at all.

**Cause.** A read was a HEAD and a conditional GET, and was not repeated.

**Fix.** It is repeated.

**Test.** `test_a_manifest_that_is_replaced_while_a_save_reads_it_is_read_again`.

**Cost.** None.
