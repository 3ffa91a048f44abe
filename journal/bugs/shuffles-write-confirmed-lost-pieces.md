# `write_shuffle` confirmed pieces that were already lost

Status: fixed.

**Who found it.** Two independent testers (models), at 831657b4.

**How it showed.** A producer's node was restarted while its generator worked. The call returned `True`, every read raised `ObjectLost`, and a rerun with other bytes raised `KeyExists` for good.

**Cause.** Each batch was a call of its own, which connected again. The first attempt to commit never looked at its earlier batches, so another node's restart had the same effect.

**Fix.** An attempt keeps the connection of its first step, through `Client::State::pin`, and reads a byte of each pack just before it asks for the key. Keyed puts, `put_files` and `shuffle` had the same mistake, and keep their connection too.

**Test.** `test_a_write_raises_if_a_restart_has_lost_its_earlier_pieces`.

**Cost.** One range for each pack. With the [look for a winner](shuffles-rerun-needed-room-twice.md) and the scatter's last step, a write of 8 kB to eight local nodes takes 3.2 ms where it took 2.1, and one of 32 MiB 17.7 where it took 16.0. Those are medians of 30, in two interleaved runs. A write now raises if its node restarts, even if second copies would have saved it.
