# A quota, or the room for reading back, lost last copies

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A rolling restart lost 12 MiB of a job with a quota while the stores were 94% empty. A dataset was lost although both other nodes had spilled everything for it.

**Cause.** Takers applied both limits to a leaving node's last copy, as to any primary.

**Fix.** When all members have refused, a last copy passes quotas. After SIGTERM it may then take the room for reading back, and a dataset moves on when another node has room.

**Test.** `test_last_copies_pass_their_jobs_quota`, `Departures.TakeOnlyALastCopyPastAQuota` and `test_a_datasets_last_copy_takes_the_room_to_read_back_and_moves_on`.

**Cost.** A job can exceed its quota, and gets of large spilled objects on the taker can be slow.
