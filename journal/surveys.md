# An heir asks each member once which of its shares that member knows

January 2027. It stands.

## The problem
All the shares of a lost node go to one heir, and each share's steward took a census of every member. With 6,000 shares and 300 members that is 1.8 million roll calls, and [the heir froze](bugs/jobs-heir-of-many-jobs-froze.md).

## The options
Only the last was built.

| Option | Why, or why not |
|---|---|
| Have heirs always take [turns](../src/jobs/turns.h) | It needs no message. But the work stays the same, every change of the view repeats it, and repairs wait for their turn |
| Spread a founder's shares over many heirs | Members of 3.0 would rank the heirs otherwise, and the cluster would do as much work |
| One roll and one feed for all of a founder's shares | It changes terms, calls and verdicts, on which the safety of lists rests |
| Keep one survey for each founder | A steward that is appointed later would miss a copy that was reported to the one before it |
| **A survey for each batch of new stewards, and a census only of the members that it names** | The rest of the protocol stays. A verdict still calls every member, for that one share |

The first 2,048 roll calls in a timeout go out directly, so a node with a few shares is inherited as fast as before. A member of 3.0 counts as knowing every share.

## The figures
300 nodes on five cores of a busy machine. One that had put into 6,000 jobs vanishes.

| | 3.0 | Now |
|---|---|---|
| The heir's slowest local call | Over the timeout, and then the next heir's too | 0.2 s |
| Its processor time | Still busy after 50 s | 1 s |
| Its memory | Over 100 KiB a share | 53 MB, or under 9 KiB a share |

## What it costs
Two messages, and a 200th of `--timeout` before the census of all but the first shares. A reader or a list that meets a lost object still has its share's steward call every member.
