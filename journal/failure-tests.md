# Testing failures at a chosen moment

The simulator and the fault test strike at random. The tests in `tests/cluster` have to strike in mid-transfer every time,
hold an error to a deadline of 2 s, and still pass without root on a busy machine.

## A relay, and namespaces as well
A TCP relay in front of each node (`relay.py`) slows, holds, damages and records bytes without root. But the kernel still
acknowledges what the relay holds back, so it cannot show a one-way cut, or TCP giving up by itself. Namespaces can, and
need root. Both are kept, behind one interface (`faults.py`). Two late errors showed only in namespaces: a push to a node
that could not receive (2.54 s), and a get from one (2.74 s).

## A deadline on a busy machine
Nodes give up after 0.8 of the timeout, which leaves 0.3 s at `--timeout 2s`. Instead of a looser limit, a test subtracts
the time for which its processes were kept waiting for a core (`/proc/PID/schedstat`). With a load average of over 200
on 32 cores, that was mostly under 0.15 s.

Seconds from the fault to the error, as measured, with nothing subtracted, before and in mid-transfer:

| Victim | Killed | Frozen | Cut, also one way |
|---|---|---|---|
| the owner's process | 0.004-0.26 | 1.44-1.71 | |
| the owner's node | 1.43-1.61 | 1.43-1.61 | 1.42-1.61 |
| the last holder | 1.51-1.62 | 1.67-1.70 | 1.64-1.74 |

Pushes and scatters failed after 1.60-1.66 s under all of these.

## A mistake in the harness
After a cut, the test lifts the cap on the holder's link so that what is queued there cannot prolong its life. At first it
deleted the queueing discipline, which drops that queue. A holder that could still send but not receive then got its
error after 1.94-2.05 s (7 of 16 runs over the limit), most likely because its retransmissions kept arriving. Raising the
rate instead gives 1.74-1.75 s (24 runs). The slower case is real on a lossy link; guarantee 3a counts from the last block.

## Sanitizers
A build of the node and the client took 270 CPU seconds under load, so `make test` links its ASan node from the fuzzers'
objects, and builds only the client with TSan. Three things that looked like bugs were not:
- UBSan's check of vptrs reported a sound object in a node that was out of descriptors. That check is off.
- Nodes hung at exit: a SIGCONT had cancelled the stop that LeakSanitizer waits for.
- TSan reported `close()` mapping a draft away under its writer, which is by design and is suppressed.

## Can they fail?
Each of these, planted in the node, failed the test written for it: no checksum compared, a Proof not checked, a revoked
grant landing in the store, a listener that does not rest, a worker's exit not watched, strangers never shed, and a new
clock after a reset.
