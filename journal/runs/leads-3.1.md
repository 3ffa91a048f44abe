# Faults that have no test yet

These were seen by independent testers (models), or are suspected from reading. None is fixed, and none has a test. `T` is `--timeout`. [Older leads](leads-2.1.md) still stand unless an entry says otherwise.

## Could be a loss or a wrong answer
| What | How far it was followed |
|---|---|
| A node once evicted possible last copies beside a paused owner and a stopping node. Older remarks have a reader evict a dataset's last copy while its heap is short | Their tests passed three more times. No new attempt |
| In nearly full stores, 163 objects rested with all their copies in one rack. A store that is three quarters full counts as having no room for the judge of racks | Not tried again |
| A closer skips a witness's log of over 2 MiB, and a drain by hand succeeds once the catalog is given up | By reading |
| An unforced `plasmid remove` ended a living, idle driver's job after the node's `SOCKET.lives` had been wiped | Seen once |
| Nine loads with one copy exited with 0 and were then unreadable | The crash probably came after their end. Not checked |
| fsspec's `simplecache::`, and `atexit.register(f.close)`, save half a file after an error | Seen |
| `fs.pipe` from another thread is discarded with a failing transaction | Seen |
| A listing of a parent directory in several pages might show part of an output that commits meanwhile | By reading |
| A list still shows the losing objects of a repeated `put_files`, and those of any keyed put while the catalog is away | By reading |
| The parts of a load that mount one directory at different paths do not notice that they load different saves. The catalog does not check etcd's cluster id | By reading |
| An upload that may not delete has no protection from another on a server that ignores conditions | By reading |
| On a filesystem of unknown type, a master copy that is read in place is compared only by size and time. A job may see files that another adds to an open dataset | Not tried |
| A get may say `ObjectLost` just after its only holder has returned from retirement. A freed object still gave `ObjectLost` in three recorded loads | The latter was matched by its rule, and not traced |
| With a tight heap, `jobs()` had stale counts after `5 T`. `locations` omits slow holders | Not tried again |

## Hangs, and the limits
- With copies at 1.5 times the stores, another job's small gets took 6.8 s at the 99th percentile. Not measured again.
- With 10 million keys, a lookup in another job waited 45 s after the catalog's restart. Not measured again. Standbys on etcd may depose each other while they load millions of keys; the fix for that has no test.
- A group of 300,000 keys holds the catalog for 0.8 s. A shuffle of 2^20 partitions took 60 s for one piece.
- A get through a relay that damages every connection waited `10 T`. Calls on starved hosts have taken 37 s. One simulated run of 1,000 nodes did not end.
- In nearly full stores, scatters raised `StoreFull` only after five to seven times `--full-timeout`, and a repeated keyed one after twice that.
- In slow waves with notice, drains ran to their deadline. A stopping node that stays after its last step refuses puts for as long as it stays.
- Truncating a dataset's file or the store crashes the node.

## False errors and late ones
- After the load of a 3.0 save, or a load onto fewer nodes, a task's repeated put of a key with its first number of `copies` is refused.
- Calls that need the catalog have raised after up to `1.6 T` in recorded loads. So has a keyed put across a cut between racks.
- A job at 97 to 100% of its quota can fail to load. A save of a job whose key is overwritten without a pause never succeeds.
- A late part of a load leaves a `loading` job, which blocks loads in parts from that place until it is ended.
- Two uploads to one prefix can both be refused, and a signalled one can leave objects.
- `datasets.ls` can raise beside storms of resets, and `refs` on a crawling link.
- When `get_ranges` lacks room for one object, its `results` fail the local ones too.
- A key with `=` fails as an `--output`, and no URL can name a label with `/`. `get -o s3://` needs a directory to fit in one store.
- `--listen HOST` with Debian's `127.0.1.1` listens on loopback. A node that starts just as its predecessor ends can find `/dev/shm` full.

## The simulator
- Seeds in which a scatter passes over a sound home, such as 17000001186, or a push is refused by a stopping node, such as 17000000593, are not traced. Nor is a late error in 17000921115 at 831657b4.
- Seed 9000000371 failed at one commit, with a node that was slowed 14 times. Other changes have moved it.
- Seed 17000921350 at 831657b4 is traced, and is no bug. The object that came early had been put on the destination by a key's repeated put, which promise 5a allows and the check does not know of.

## The checks
- The planted bug `slice-of-a-damaged-block-is-vouched-for` is caught by none of 1,000 seeds, so `tools/plant_bugs.py` fails. At 831657b4 one seed caught it, and three are required. `stalled-peer-holds-the-window` now takes about 4,700 seeds, where it took 700.
- The simulator excuses refused puts for as long as a node says that it is in its last step, and does not bound that step.
- The reports of a job's use, which only 3.0's processes need, have no test. A trial beside 831657b4 showed that they work.
- `test_a_worker_that_keeps_writing_leaves_no_doubt` depends on a last step of 0.5 s, and `test_a_key_that_is_saved_again_is_in_both_racks` on no hedge making a third copy. Neither has failed.
- `test_their_holder_is_idle` failed once: a push was refused on a heap that the test had filled, as docs/memory.md allows. Its setup now repeats such a push. That the reports of the push before took the room is a guess, and whether 831657b4 does the same is not known.
