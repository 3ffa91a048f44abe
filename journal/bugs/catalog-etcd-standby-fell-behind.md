# A standby on etcd fell ever further behind

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** It read 64 commits a second at most, while one worker makes hundreds. All the rest was left for its takeover.

**Cause.** It read one page of 32 chunks in each tick.

**Fix.** It reads pages until it has caught up, or for a tick.

**Test.** `AboveEtcd.AStandbyCatchesUpInOneLook`.

**Cost.** A standby that is far behind looks at the leader half as often.
