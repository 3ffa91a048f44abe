# Every part of a save succeeded, and nothing was saved

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** A straggler of the last save committed between two parts of the next. All exited with 0, and a load lacked 100 keys.

**Cause.** The commit gave the two parts different numbers, so neither found the other's record. The straggler committed a listing that was older than both.

**Fix.** A record counts until a save has committed that ranks as high. The part that finds all records takes a new ticket, and lists the job again.

**Test.** `test_saves_and_parts_that_overlap_and_die_leave_the_latest`, `test_saves_to_a_bucket_that_overlap_and_die_leave_the_latest`.

**Cost.** The last part lists the job twice. After a commit between two parts, it writes the earlier parts' bytes again.
