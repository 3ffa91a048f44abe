# A save that was copied over an archive loaded as an older one

Status: fixed.

**Who found it.** An independent tester (a model), at 7921e90d.

**How it showed.** Each night's save went to a new directory, and `cp -r` copied that over the archive. A load gave any night, with status 0.

**Cause.** The fix for [overtaken saves](saves-older-save-replaced-a-later.md) had a load prefer any higher spare to the manifest, though ranks mean nothing between two places.

**Fix.** A manifest is believed while its own spare is there. A save retires the lower spares before it succeeds, by a mark beside them if it may not remove them.

**Test.** `test_a_save_that_is_copied_over_others_is_the_one_that_loads`, `test_a_late_manifest_hides_no_save_where_nothing_may_be_deleted`.

**Cost.** One more request for a save.
