# Planted bugs

A check that cannot fail shows nothing, so realistic bugs were put into the system one at a time to see which check of the
simulator catches each. They are in `tests/sim/planted_bugs.toml`, and `tools/plant_bugs.py` repeats the experiment. Seeds
run from zero upward; the seed that first fails changes with any change to the code. These are from the first run, before
replicas and spilling.

| Bug | Caught by | First at seed |
|---|---|---|
| skipped checksum | 1a right bytes | 7 |
| relay serves unchecked blocks | 1b sent bytes | 7 |
| doubt drops a good copy | 2a primary kept | 1 |
| late piece lands in reused memory | 1a right bytes | 101 |
| pin released before the ack | 1b sent bytes | 301 |
| view not pinned | 1d view unchanged | 0 |
| credit leaked on reset | 4c back to zero | 22 |
| overdue pieces escape the budget | 4a budget | 44 |
| reordered push | 5a push order | 4 |
| turns counted in pieces | 5b equal shares | 183 |
| stalled peer holds the window | 3a deadline | 1040 |
| stale incarnation believed | 1a right bytes | 1 |
| lease never expires | 3b lease | 71 |
| lease age not passed on | 3b lease | 71 |
| primary evicted | 2a saved | 0 |
| silence destroys copies | 2a primary kept | 34 |
| question not repeated after reset | 3a deadline | 18 |
| free lost with a reset | 4c back to zero | 18 |
| seat kept after reset | 4c back to zero | 16 |
| deadline restarted by search | 3a deadline | 1 |
| impatient with owners | 2b no false error | 433 |

All 21 were caught at the first try, so no check had to be added. The hardest need a rare coincidence: a pin released early
matters only if the memory is reused before the receiver reads it. A stalled peer that holds the window was caught as a
missed deadline, and not by the check on shares that was meant for it.

## Silence, spilling and replicas
Sixteen of the later bugs were run against 2,900 seeds, since seed 2999 fails with nothing planted. That failure also stops
`tools/plant_bugs.py` itself. The others were not run again.

| Bug | Caught by | First at seed |
|---|---|---|
| spare counts as saved | 2a stand-in | 0 |
| replica is kept as cache | 6a copies | 0 |
| failed read counts as restored | 1b sent bytes | 861 |
| failed write leaks its range | 4c back to zero | 63 |
| spill limit ignored | 9h spill limit | 87 |
| excerpt forgets its place in the file | 2a primary kept | 63 |
| scout's end taken for an arrival | 1a right bytes | 33 |
| scatter that waits for room is deaf | 3c deadline | 22 |
| read that waits for room is deaf | 3a deadline | 110 |
| owner blamed for its link's lag | 2b no false error | 30 |
| scatters escape the quota | 9d quota | 175 |
| old answer counts as new | 2b no false error | 1313 |
| slow link taken for silence | its text no longer applied; rewritten, and not run | |
| holder of a replica is not probed | **nothing**: no check times a repair | |
| replica is not reported | **nothing** | |
| second holder gets what is left | **nothing** | |
