# Proof of life

**No longer stands:** [one failure detector](failure-detector.md) replaced `Silence`, scouts and vigils on 2027-01-05. It keeps the rule that an answer is dated by its question.

## The problem
Silence ran from the last answer that was *heard*. A thaw or a heal delivers old answers, so the fault test saw errors as late as
2.83 s with a timeout of 2 s. A second holder had only what was left of the timeout, a read that waited for room had no deadline, and a
long scatter had one for each dead node. The guarantees had been reworded to allow all that.

## Options
Only the last was built; the others were rejected by reasoning.

| Rule | Why not |
|---|---|
| date each answer by its question, and no more | on a slow link every question is seconds old when it is answered: a false death |
| the same, and ticks in which payload came do not count | payload that comes every fourth tick still dies |
| date payload by the payload before it | one old burst that straddles a tick gains a whole new timeout |
| reset the link of every suspect, so that no old answer can come | an overloaded peer never finishes the new handshake |
| **date each answer by its question; but answers that keep coming for 1.5 ticks, past an open question, mean slow** | |

`Silence` is that rule, for peers and for owners. Pieces and acknowledgements are dated by times that their charges already had, so a
busy link carries nothing new. Questions overlap: with one at a time, dating would have halved the delay that is tolerated.
An owner's `Holders` still counts its own beats. It is another process, must notice a freeze of its own node, and its verdict only starts a repair.

- **Second holders** are asked after 5 ticks instead of 8, and the verdict is at 17. So they have 12 of their own.
- **The owner need not answer last.** `ObjectLost` rests on its latest whole list of holders.
- **Scouts and vigils** keep the clocks running for what a call has yet to begin.
- **A suspect that may be filling the budget** has its link reset at 8 ticks.

One conflict remains. If the owner is away until tick 10 and only then names a holder, that holder may be dead, which asks for an error by
tick 20, or paused until tick 20, which forbids one.

## Runs
The simulator lost its excuses for old answers, second holders, small budgets, waits for room and streams. Before the last two went,
60,000 seeds had 7 failures: four of shares, two of a check that did not know that every copy had been lost, and one late scatter.
[The simulator's journal](simulator.md) has the last long run. `plasmid bench faults --rounds 6 --parallel 6`, with its strict rules:

| Kind | Before | After |
|---|---|---|
| ample | 8 late, by up to 0.66 s | 2 flagged |
| `--scarce` | 55 late, by up to 2.1 s | 1 flagged |

- 2.015 s: a handshake got through in the 25 ms between a restart and a cut. Its excuse was shortened afterwards; the test was not run again.
- 2.001 s, from the start of a get on a node that was cut off. The owner went out 0.6 s into it. A guess: a holder passed on word of its life.
- A get of 6 MB was still under way 2.5 s after a heal, when its object was freed. It failed 0.08 s later. The link may simply have been busy.

`plasmid bench broadcast --timeout 2s --size 12MB --workers 1`, 500 nodes on 14 cores, gave no error in one run.

## Wrong guesses
- That any `Holding` could count as heard. One that came unasked, over a one-way cut, made a scatter late.
- That an owner's excuse could end with its node's lag. Pongs overtake the owner's answers, and the lag then vanished a tick too soon.
- That a handshake could excuse an owner as payload does. A frozen owner got a new timeout from each reconnection.
- That a vigil could wait on its nodes as a fetch does. A node short of descriptors then had no link left that it might close.

## Keepalives stay
An idle connection is probed every 48 s, by the kernel, which wakes no process: some 12 probes a second for a node with 600 links.
Without them, an end that broke during a cut is never heard of by the other, which keeps its seats and a dead owner's copies
([bugs found](bugs-found.md)). Finding that out by messages would be an idle heartbeat too, and a dearer one.

## Equal shares are not mended
[They have been since](sender-window.md#the-tail-that-was-left).
About one simulated backlog in a thousand has shares over a quarter apart after 6 to 8 MB. In the two that were traced, one destination's
grants ran out: its window was smaller than its part of the sender's, or its grants went overdue on a slow link. With backlogs alone:

| Change | Failures |
|---|---|
| none | 5 of 2,000; after other changes to the window, 2 of 3,000 |
| no overshoot of the sender's window | 2 of 2,000 |
| twice the patience, and an overshoot of 256 KiB | 5 of 6,000 |
| a peer that still delivers is not stalled | 2 of 3,000 |
| that, and receivers' windows doubled | 1 of 3,000 |
| those, and half the overshoot | 0 of 3,000 |

The last may be the cure, but those counts cannot show it, and it changes every window of the main job. None was kept.
