# A client connects again at its next call, and repeats nothing

2027-01-10. **Stands.**

## The problem
After its node's restart a `Store` raised for ever, so a [rolling upgrade](rolling-upgrades.md) ended every driver. Tasks, Dask, ProxyStore, `plasmid run` and a job's `with` each had code of their own to connect again.

## The options
None was raced.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What connects again? | The `Client` opens a new `Session`, and is a new owner. Views, drafts and streams keep the old one | **The session itself.** Its directory, pins and tags all belong to a store that has gone. That would pay only with a store that outlives its process, which was dropped |
| When? | At the next call | **In the background.** An idle program would poll for ever, and a call just after the restart would still have to try |
| What of a call while the node is away? | It raises at once, as before | **Waiting for `--timeout`.** Most nodes that stop are spot machines, and never return |
| What of a call that was under way? | It raises | **Sending it again.** A put into a job may have been saved on two other nodes. A key makes a repeat safe, and is the caller's choice |
| Which thread connects? | Each that finds the node gone. The first wins | **One, under a lock.** The others would wait out its timeout, and one that holds the GIL would deadlock with its check for signals |
| What of the client's jobs? | They no longer end with it, as in 2.1. `ResumeJobs` keeps them from becoming orphans while it is connected | **Ending them with the new connection** was built, in 805cc561, and freed data. A program for 2.1 closes its old store and goes on with the job in a new one. Any call on the old store just before, even a `Driver`'s background free, would make that `close()` end the job. An independent tester (a model) found this |

A call must notice the end although the session's thread has not run yet, as after a pause of the whole process. That takes a `poll`, so it looks at most once in 2 ms, and no node restarts faster.

`reconnect=False` remains for a few users. Dask must check that the new node encrypts before it sends anything. ProxyStore replaces its store after a fork too, and closes the old one. The fault test and the promise check take a worker for one owner.

## What it costs
- Each call takes a lock, reads the clock and counts a reference. That is 182 of the 4,990 instructions of a client's put of 1 KB, by callgrind over 3,000 puts.
- A program that took `NodeUnreachable` for the sign that its own objects had ended now learns that from `OwnerDied`.
- C++'s `start_get`, `start_locations` and the `start_` calls of puts take no `Wait`, so after a restart they block until the new node has answered, as `connect` does.
- asyncio's `nodes` is no coroutine. It holds up the loop for up to 0.2 s to connect again, and then gives the members that it last heard of.
- A job whose driver is killed after a restart of its node stays, until `plasmid jobs --end`. Its copies give way after `--orphan-time`.

## Wrong guesses
- **That each method of the client connects once.** `put_many` asked for the session twice, `free` without its timeout, and a scatter once for each name. Against a frozen successor each try waited anew.
- **That `close()` need not know of a call that is connecting.** It waited out its patience.
