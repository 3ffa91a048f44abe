# Equal turns did not give equal bytes

About one simulated backlog in 400 broke the promise of equal shares: with objects of 168 KB for one destination and 65 KB
for another, their gains were 28% apart over 6 MB (seed 10221). `plasmid bench queue` had shown no more than 1.1%.

The round robin was not at fault. Every window admitted at least twelve pieces, so the sender's could hold 2 MB of the large
ones, while the other destination never had more than 780 KB granted. It cannot fill half of a queue that long, so its grants
ran out and it missed turns. Pushing a 3 GB object beside small ones would have been far worse.

A sender's window now stops at one and a half times its measured size, whatever the pieces. That is still twelve blocks on
`wide`, and on `rack` once the rate is known. `rack` cold, alternating on a machine that was not idle: 1.24 and 1.47 before,
1.31 and 1.45 after.

## The tail that was left
About one backlog in 500 still failed. There were three causes:
- The first to ask had a head start, which was never made good. A peer that has missed turns now gets double ones, for up to 2 MiB.
- Large pieces went overdue by the latency of small ones, and their peer was taken for stalled. A sender now waits at least six times
  as long as its window takes to drain.
- Shares can differ by all that is in flight. The window now stops at one and a quarter times its size.

The gap in KiB between two destinations, in runs with backlogs alone. The checks allow 1,536 for gains and 2,048 from the start.

| | Runs | Gains: 90th percentile, worst | From the start |
|---|---|---|---|
| before | 500 | 376, 2,633 | 801, 2,399 |
| double turns alone | the same | 376, 2,335 | 318, 2,281 |
| patience, and the smaller window | 700 others | 372, 1,168 | 790, 1,582 |
| patience, and fourfold turns | the same | 356, 1,306 | 326, 1,210 |
| **all three** | the same | 348, 1,268 | 326, 1,325 |

The 25 worst of 1,500 earlier seeds passed too, with the window at 1.2. The margin for gains is thin, so a rare failure may be left.
The effect on the main job was not measured.
