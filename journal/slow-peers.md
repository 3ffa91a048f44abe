# A node keeps one memory of slow peers, and turns early from one that alone holds a call up

2027-01-10. **Stands.** It amends [passing over](passing-over.md) and [forwarding](forwarding.md). The code is `Lateness`, `Partners::late_at`, `Receiver::find_stalled` and `CallBooking::hurry_partners`.

## The problem
With one link of 20 at a hundredth of its rate, the slowest put on a healthy node took 4 to 7 times its calm time, and the slowest gather 5 to 17 times. The goal is 2.
Three parts each remembered slow peers by themselves: scatters, forwarders and readers. Each first waited several times as long as a usual call, since it could not tell a slow peer from its own full link.

## The decision
**Once only one peer is left, this node's own link is not the cause.** That moment comes after about one calm call, and to turn then costs the node nothing.

| Part | Before | Now |
|---|---|---|
| A read | Looked after 150 ms, and turned from a holder that had stalled, or delivered at an eighth of the usual pace | Looked after 40 ms when this was measured, and [now after 150](#what-is-held-back). If no other peer owes anything, a quarter of the usual pace is enough, and so is no byte at all |
| A second copy | Was late after four times the usual time, which itself includes the sharing of the home's link | If all open loads go to one partner, a large one is late after half the usual time with no bytes acknowledged, and after four times with all |
| The budget for hedges | 256 KiB at once, so one needless hedge of 1 MiB barred the next | Four loads of any size |
| A booking | Waited up to a second for every partner in its plan | Once most nodes have granted it and none is crowded, a mere partner gets as long again |
| The memory | Three tables | One. A peer that a read or a copy has gone around comes last for both |

Only the *stalled* state moves a scatter's home. A home that many producers have chosen is slow too, and must be kept.

## Measurements
Twenty nodes in network namespaces at 1 Gbit/s, one of them at 10 Mbit/s, encrypted, with two copies. Eight tasks gather 200 objects of 1 to 200 KB each, and then 19 nodes put 100 of 100 KB at once. A run has three such rounds.
These are three alternated runs on 32 idle cores.

| Seconds | Calm | Slow link, before | Slow link, now |
|---|--:|--:|--:|
| Median gather | 0.055 to 0.061 | 0.157, 0.154, 0.155 | 0.065, 0.066, 0.064 |
| Slowest of 24 gathers | 0.065 to 0.071 | 1.01, 0.31, 1.11 | 0.087, **0.43**, 0.083 |
| Median put | 0.10 to 0.11 | 0.11 | 0.11 |
| Slowest of 57 puts | 0.12 to 0.16 | 0.58, 1.08, 0.78 | 0.165, 0.141, 0.148 |

One gather of 72 missed the goal, and was not traced.

On four busy cores, two runs each, the rules for reads and copies without the one for bookings left the slowest put at 0.68 and 1.09 s, against 0.88 and 0.90. They took the slowest gather from 1.02 and 1.34 s to 0.19 and 0.21.
The rule for bookings was not measured alone, so the gain of the one for copies shows only in a unit test.

## What is held back
The reader's look after 40 ms is not in use, so the table's gathers overstate today's gain. With it, seeds 9000000023 and 23000000014 meet [two open late errors](bugs/jobs-rare-seeds-fail.md): a free at a starved node, and a gather whose slices each wait for a roll call.
Leaving it out only shifts those seeds, and fixes nothing. The second is [now mostly fixed](bugs/jobs-later-slices-searched-anew.md), but the early look was not tried again. To try it, revert the commit "Hold back the reader's early look".

## Wrong guesses
- **That the slowest put waited for its hedge.** It had not begun: its booking was waiting for the slow partner's answer, behind other nodes' copies.
- **That one timer would do for lags and stalls.** Stalls were then acted on at other moments, and one gather's error came a tick late.
- **That the early rule could use the default pace.** A home's first large object then looked late after 50 ms. It now needs one pace that was measured.
