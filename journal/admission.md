# Who gets memory next

## The problem
Claims were met whole and strictly in order. Reading that code against what users of Ray report gave four ways to be stuck
until `--full-timeout`, each of which is now a test in `tests/cluster/test_admission.py` or `tests/unit/store`:

- a worker that holds views asks for a little more, behind a large claim that is waiting for those views;
- a push holds room for an object that its sender is slow to deliver, while a read needs that room;
- a few workers on each of two nodes stage scatters to each other, a quarter of the store each, and fill both stores;
- a claim is failed while the transfer that it waits for is still moving.

## Options for the order
Only the last was built. The others were rejected on paper.

| Rule | Why not |
|---|---|
| Whatever fits goes | a large claim starves |
| A worker that holds memory may overtake | every task holds the index, so that is all of them; and a worker can wait on another through the task runtime |
| Open and close the line by turns, on a timer | behind a claim that can never be met, every call waits for half of the time |
| **Open when what was held at closing has stopped draining; close, with twice the patience, if more of it is released** | |

The last needs to know which memory is older than the head's wait, so each copy records an era: 8 bytes. That also says when
to give up. Other memory coming and going is no reason to go on waiting, and an old transfer that still moves is one.

## Figures
Thirty-two gathers of 50 MB and eight pushes of 40 MB, 7.3 times a store of 256 MiB, on loopback on a machine with a load
average near 100: all finished in 1.5 to 1.7 s, and the node received 1.0001 times the bytes asked for. One run each:

| Remote `get` of 1 KB, meanwhile | Median | Worst |
|---|---|---|
| from that node, by another | 2.5 ms | 20 ms |
| on that node, waiting in line | 4.4 ms | 381 ms |
| on that node, slipping past the line | 5.4 ms | 27 ms |

I had expected the line to move quickly enough for small reads. The second row is why tiny claims now slip past it, up to
1/256 of the store for each head.

## A push behind readers
At first a push got a try four times a second while workers waited, but no room was kept for it, so a large one could wait
for as long as readers kept the store full. Moving it to the workers' line was rejected on paper: a hopeless push never
gives up, and would lead that line for good. Instead its own line goes first once its head has waited for a second, and only
while that line is closed, so the same rule opens it when it has stalled.

## A worker that never waits
Refusing to read a worker's socket would also hold back its releases and frees, which is a deadlock. So requests beyond a
bound are rejected, with an account for each kind. Nobody need wait for a push, so a rejection could go unseen: the client
asks leave every 16 MiB of them, and waits.

## Revisited on 2027-01-05: back off from a request for many objects
**The problem.** The head of a line was tried again whenever any object lost its last pin, and each try looked at all its refs. A full node that
served peers did that for every object served. With 200,000 refs waiting, serving was 201 times slower.

| Option | Verdict |
|---|---|
| Keep each waiting gather's need up to date, as its objects come and go | Not built: every object would need a list of the gathers that name it |
| Retry only when enough memory is obtainable | Not enough alone: a need can also shrink, when another reader fetches the same objects |
| **That, and otherwise once in 10 µs for each ref** | Built in 66ddfba. Serving is 1.06 to 1.1 times slower |

Between tries, spilling and compaction go on by what the last try found. The same rule covers a line of many small requests. Up to 64 objects
are still tried at every change. One try of 200,000 refs still holds the node for some tens of milliseconds, every two seconds.
`plasmid bench memory --cases stalls --store 512MiB` measures the slowdown.
