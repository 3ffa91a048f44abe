# Calls get memory in order, but may pass a call that has stalled

2027-01-04, revisited on 2027-01-05. **Stands.**

## The problem
Requests for memory were met whole, and strictly in order. Reading that code against what Ray's users report gave four ways to be stuck until `--full-timeout`.
Each is now a test, in `tests/cluster/memory/test_admission.py` or `tests/unit/store`:

- A worker that holds views asks for a little more, behind a large request that is waiting for those views.
- A push holds room for an object that its sender is slow to deliver, while a read needs that room.
- Workers on two nodes stage scatters to each other, a quarter of the store each, and fill both stores.
- A request fails while the transfer that it waits for is still moving.

## The options
Only the last was built. The others were rejected by reasoning.

| Rule | Verdict |
|---|---|
| Whatever fits goes first | A large request starves |
| A worker that holds memory may overtake | Every task holds the index, so all would. And one worker can wait for another through the task runtime |
| Allow and forbid overtaking by turns, on a timer | Behind a request that can never be met, every call waits half of the time |
| **Allow overtaking once the memory held before the head arrived has stopped draining. Forbid it again, with twice the patience, if more of that memory is released** | Each copy records when it was allocated, in 8 bytes |

That record also says when to give up. Newer memory coming and going is no reason to go on waiting, but an older transfer that still moves is one.

We ran thirty-two gathers of 50 MB and eight pushes of 40 MB, which is 7.3 times a store of 256 MiB, on loopback at a load average near 100. All finished in 1.5 to 1.7 s, and the node received 1.0001 times the bytes asked for.
Meanwhile, in one run each:

| A remote `get` of 1 KB | Median | Worst |
|---|---|---|
| From the full node, by another | 2.5 ms | 20 ms |
| On the full node, waiting in the queue | 4.4 ms | 381 ms |
| On the full node, bypassing the queue | 5.4 ms | 27 ms |

## The decision
- The last rule above governs the queue.
- Tiny requests bypass the queue, up to 1/256 of the store for each head.
- Pushes have their own queue, which goes first once its head has waited for a second, and only while that head may not be overtaken. We rejected one queue for both: a hopeless push never gives up, and would lead it for ever.
- A worker's requests beyond a bound are rejected, with an account for each kind. Refusing to read its socket would also hold back its releases and frees, which is a deadlock.
  Nobody need wait for a push, so its rejection could go unseen. The client therefore asks permission after every 16 MiB of push requests.

## Revisited: back off from a request for many objects
The head of a queue was retried whenever any object lost its last pin, and each try looked at all its refs. With 200,000 refs waiting, a full node served its peers 201 times slower.

| Option | Verdict |
|---|---|
| Keep each waiting gather's need up to date, as its objects come and go | Not built: every object would need a list of the gathers that name it |
| Retry only when enough memory is obtainable | Not enough alone: a need can also shrink, when another reader fetches the same objects |
| **Retry then, and otherwise after 10 µs for each ref** | Built in 66ddfba. Serving is 1.06 to 1.1 times slower |

Between tries, spilling and compaction go by what the last try found. The rule also covers a queue of many small requests, and up to 64 objects are still tried at every change.
One try of 200,000 refs still holds the node for some tens of milliseconds, every two seconds. `plasmid bench memory --cases stalls --store 512MiB` measures the slowdown.

## Wrong guesses
- **That the queue would move quickly enough for small reads.** One waited 381 ms.
- **That a try four times a second was enough for a push.** No room was kept for it, so a large push could wait for as long as readers kept the store full.

[The runs of `plasmid bench memory`](runs/memory.md) show admission, spilling and repair together.
