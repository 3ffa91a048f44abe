# Runs: bugs planted for the simulator

These belong to [the record on the simulator](../simulator.md#planted-bugs-show-that-the-checks-can-fail). The bugs are in `tests/sim/planted_bugs.toml`, and `make test` checks that each still fits the code.
The names are those of the time. Seeds run from zero upward, and the first that fails changes with any change to the code.

## The first run, before replicas and spilling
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
| upload slot kept after reset | 4c back to zero | 16 |
| deadline restarted by search | 3a deadline | 1 |
| impatient with owners | 2b no false error | 433 |

All 21 were caught at the first try. The hardest need a rare coincidence: a pin that is released early matters only if the memory is reused before the receiver reads it. A stalled peer that holds the window was caught as a missed deadline,
and not by the check on shares that was meant for it.

## Silence, spilling and replicas
Sixteen later bugs ran against only 2,900 seeds, because seed 2999 failed with nothing planted, which stopped the tool. The others were not run again.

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

The three that nothing caught were real bugs, so the simulator was changed. Its workers also began to send `Throttle`, which found [two bugs](bugs-found.md) in the system.

## All sixty, at e68acd1
With up to 10,000 seeds, the tool **missed two**, and four more only crashed on a null pointer or an assertion.
- *Stuck repair is never retried* was missed because of the new check itself. It saw drained nodes, concluded that no repair was possible, and stopped waiting before the drains had ended. We fixed the check.
- *Scout's end taken for an arrival* seemed, by reading, to be no bug any more. Another mistake on the same line took its place.
- Three of the four crashes were rewritten to get as far as the checks. We think that the fourth, the pushed file, trips the store's own assertion.

Those five ran again by themselves, and the table has their new results.

| Bug | Caught by | First three seeds |
|---|---|---|
| skipped checksum | 1a right bytes | 17, 19, 23 |
| relay serves unchecked blocks | 1b sent bytes | 11, 16, 17 |
| doubt drops a good copy | 2a primary kept | 1, 7, 17 |
| late piece lands in reused memory | 1b sent bytes | 34, 101, 461 |
| pin released before the ack | crash, 1b sent bytes | 16, 30, 38 |
| view not pinned | 1d view unchanged | 2, 12, 18 |
| credit leaked on reset | 2b progress under faults, 4c back to zero | 59, 88, 113 |
| overdue pieces escape the budget | 4a budget | 30, 1141, 1192 |
| reordered push | 5a push order | 37, 45, 59 |
| turns counted in pieces | 5b equal shares | 108, 271, 408 |
| stalled peer holds the window | 5b no delay | 474, 1427, 1618 |
| stale incarnation believed | 4c back to zero, 2b no false error | 0, 15, 22 |
| lease never expires | 3b lease | 15, 51, 74 |
| lease age not passed on | 3b lease | 74, 174, 186 |
| primary evicted | 2a primary kept | 8, 11, 20 |
| silence destroys copies | 2a primary kept, 2c copy kept | 5, 6, 20 |
| question not repeated after reset | 3a deadline | 18, 38, 42 |
| free lost with a reset | 4c back to zero | 6, 12, 18 |
| upload slot kept after reset | 4c back to zero | 16, 17, 25 |
| deadline restarted by search | 3a deadline | 20, 181, 379 |
| impatient with owners | 2b no false error | 30, 119, 553 |
| spare is demoted before its stand in confirms | 2a stand-in | 5, 10, 14 |
| restart goes unnoticed | 6b learns in time | 22, 92, 96 |
| refused placement counts | 6a copies | 2, 10, 32 |
| stuck repair is never retried | 6b repair | 2249, 4997, 5260 |
| restored unchecked | 1a right bytes | 737, 2193, 6973 |
| failed write counts as spilled | crash, 2a primary kept | 401, 1119, 1157 |
| excerpt let go before its ack | 1b sent bytes | 143, 151, 237 |
| compaction moves nothing | 1a right bytes, 1b sent bytes | 51, 74, 187 |
| adopted pages go with their first id | 1b sent bytes, 1a right bytes | 381, 407, 713 |
| grant revoked under a reading thread | one writer | 640, 1113, 1888 |
| closed allotment gives up bytes being written | 1d view unchanged, 1b sent bytes | 64, 206, 281 |
| closed allotment forgets its last objects | 2a primary kept | 2, 6, 19 |
| allotment outlasts a drain | 8b draining | 6, 32, 35 |
| pushed file lands in the stores pages | crash | 6, 13, 14 |
| files room reused before its refill | 4c back to zero, 1d view unchanged, crash | 5, 6, 13 |
| repair forgets that it is a file | 2b no false error | 13, 14, 21 |
| scatters escape the quota | 9d quota | 20, 175, 195 |
| old answer counts as new | 2b no false error, 3a deadline | 30, 192, 2889 |
| slow link taken for silence | 2b no false error | 30, 748, 804 |
| owner blamed for its links lag | 2b no false error | 30, 161, 804 |
| second holder gets what is left | 2b no false error | 266, 573, 702 |
| read that waits for room is deaf | 3a deadline | 22, 73, 103 |
| scatter that waits for room is deaf | 3c deadline | 242, 257, 305 |
| lookout fails when another fetch ends | 2b no false error | 73, 79, 87 |
| excerpt forgets its place in the file | 2a primary kept | 151, 249, 279 |
| spill limit ignored | 9h spill limit | 73, 237, 273 |
| failed write leaks its range | 4c back to zero | 143, 401, 1119 |
| failed read counts as restored | 1a right bytes, 1b sent bytes | 623, 719, 1453 |
| replica is kept as cache | 6a copies | 0, 1, 2 |
| replica is not reported | 3b lease | 9, 14, 83 |
| spare counts as saved | 2a stand-in | 5, 6, 34 |
| holder of a replica is not probed | 6b learns in time | 45, 47, 63 |
| freed primary keeps its quota | 9d quota | 0, 15, 35 |
| small files escape the quota | 9d quota | 30, 110, 150 |
| throttle lets all through | throttle | 1, 4, 6 |
| throttle waits for good | 2b progress under faults | 106, 870, 1178 |
| silent home is demoted | 2a home kept | 6, 8, 21 |
| damaged cache is promoted | 6c sound promotion | 8, 20, 26 |
| failed disk fails its reader at once | 2b no false error | 1453, 3299, 7401 |

## Later runs
At 1600abb the tool counted 60 of 61 as caught. *Failed disk fails its reader at once* failed only two seeds of the three that it asks for, 1453 and 3299. With an ambush for it, it fails three of the first 1,100: seeds 723, 861 and 1027.

The simulator had also accepted `ObjectLost` for any object whose copies a free had taken. Without that allowance, and with a new ambush, *holder forgets a free* fails seeds 473, 750 and 821.

The runs for version 2.0 are among [its long runs](soak-2.0.md#planted-bugs).
