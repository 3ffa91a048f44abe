# A second thread for sending

On `rack` a node's one thread uses about as much CPU time as the job takes, so it looked like the limit. Sending is the easy
half to move: the pages are pinned until acknowledged, so it needs no fence. Commit 4839297 lends every frame of 200 KiB or
more to a second thread; 3ac1282 removes it.

Single runs of `plasmid bench job --profile rack --mode cold`, on an idle 32-core virtual machine:

| Links | Variant | Over the wire limit | CPU s |
|---|---|---|---|
| 10 Gbit/s | one thread | 1.16, 1.24 | 49, 52 |
| | one thread, twice the window | 1.21 | 52 |
| | one thread, `SO_RCVLOWAT` | 1.17 | 49 |
| | send thread | 1.14 | 68 |
| | send thread, twice the window | 1.18 | 70 |
| | send thread, `SO_RCVLOWAT` | 1.19 | 62 |
| 25 Gbit/s | one thread | 1.95 | 33 |
| | send thread | 2.00 | 50 |

It costs 40 to 50% more CPU time, in wakings between the threads, and gains nothing. Our guess for 25 Gbit/s is that 18 nodes
copying 23 GB/s between them meet the machine's memory bandwidth, or that receiving is the half that binds; neither was
checked. The question is open for real 25 Gbit/s machines, where a thread should own whole links rather than be lent frames.
That was [built later](io-threads.md).
