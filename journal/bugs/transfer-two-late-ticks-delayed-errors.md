# Two slightly late ticks made a node's errors late

Status: fixed.

**Who found it.** The simulator. Its experiment `faults-under-load` began to pass or fail with any change to the code.

**How it showed.** Among 128 nodes on one core, a reader heard of a frozen node after up to `1.07 T`, and of a frozen owner after `1.18 T`. That happened at 3 of 8 seeds.

**Cause.** Two of that reader's ticks had come 0.5 to 0.7 of a tick late. It then [took itself for starved](../failure-detector.md#revisited-a-starved-node-discounts-its-ticks), and did not count six ticks of silence.

**Fix.** That lasts only one tick, unless a tick is a whole tick late or three of the last eight were late.

| A second, slightly late tick | Late in `faults-under-load` | False errors in `overload` |
|---|--:|--:|
| Starves it for 8 ticks, as before | 3 of 8 | 5 of 400, and 9 of 1,000 |
| Does not starve it | 1 of 12 | 12 of 400 |
| Starves it for 2 ticks | 2 of 12, and 4 of 12 after other changes | 8 of 1,000 |
| **Starves it for 1 tick** | 1 of 12 after those changes | 11 of 1,000, where 8 ticks then gave 10 |

We first built the second row, and dropped it because a false error is worse than a late one. The seed that is still late was not traced, so a change can still make the experiment fail. [A starved node is known to be late](transfer-overload-hides-a-partial-cut.md).

**Test.** `Starving.TwoSlightlyLateTicksDiscountNoMoreThanTwo`.

**Cost.** None was measurable.
