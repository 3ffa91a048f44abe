# An attempt to lose data beside a second node with a member's name

An independent review tried to break 92084c6d, which has a namesake [drain before it stops](../lives.md). The question was whether confirmed data is ever lost while every process that held it is left to run.

**It was, in two ways. Both were found by reading, confirmed with real nodes, and fixed. Random runs found neither.**

| Loss | At 92084c6d |
|---|---|
| [A namesake exits with the only copies if news of a taker comes in the round of its drain's poll](../bugs/node-namesake-took-news-for-a-handover.md) | 20 of 20 objects, in 3 of 3 runs with that round forced |
| [A hidden namesake exits under its workers](../bugs/node-namesake-stopped-under-its-workers.md) | The worker's object, in the one run |

## Random mistakes
Three network namespaces have a seed, the member, and a neighbour beside the namesake. `T` is 2 s. Workers' objects, jobs' objects, detached ones and datasets are put with one or two copies.
The member is left alone, paused or cut off, and the namesake starts. Ten random steps follow: puts and scatters on any node, gets, drains with and without a stop, SIGTERM, pauses, cuts, resumes and new nodes.
Then all is healed, a namesake that still runs is drained and stopped, and the seed reads everything. Only what was owned on a node that the script stopped is excused. The script is not kept in the project.

| Build | Runs | Lost |
|---|--:|---|
| cd22befb, which has 92084c6d | 96 | 4 objects in one run. Two nodes got SIGTERM while the others were paused or drained, and both logged `undrained` |
| With both fixes, `--orphan-time` of 30 s and twice that to wait | 48 | Nothing |

## Two namesakes that stay
The second fix lets both nodes run for longer, so one's owners might seem silent for `--orphan-time`. With that at 20 s, both were kept in use for 70 s, idle or with a get each second. Each row ran once in each way, with both fixes.

| The namesake is dialed by | Gets of the member's new objects that failed | Lost, of either node's |
|---|--:|---|
| nobody | 0 of 70 | Nothing |
| a neighbour | 24 of 70 | Nothing |
| a neighbour that is the name's only observer | 9 of 70 | Nothing |

**Not tried:** more than one namesake, full stores, spilling, and heavy load.

A second review then tried the fixes at 7b29aba4, with the namesake always in use, its worker leaving and returning, and more joins. It lost nothing in 24 runs, and found the changed test as strict.
