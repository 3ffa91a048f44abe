# Where the time of small objects goes, and which of a producer's frames were needless

2027-01-10. **Stands.** It follows [the producers' cost](producers-cost.md). On a calm host `crumbs` meets its goal of 12 s, as it did in two runs of three before these changes. `cohort` still misses its 3.7 s. Both take over twice their floors.

## The account
These are single warm runs of 773a9b69 with the defaults, on 32 cores of an EPYC: `plasmid bench job --profile crumbs --mode warm --runs 1 --seed 1`, and the same for `cohort`.
`perf record -C` ran while the clock did. The host withheld some CPU time in those minutes, and a later run of `crumbs` took 11.4 s and 361 CPU s.

| CPU seconds | `crumbs`, 14.5 s | `cohort`, 4.9 s |
|---|--:|--:|
| The nodes' own code | 151 | 55 |
| `malloc` and `free` | 13 | 4 |
| `memcpy`, the clock, and the rest of libc and libstdc++ | 22 | 9 |
| The cipher | 24 | 5 |
| Checksums | 5 | 2 |
| Handshakes: X25519 and SHA-256 | 20 | 1 |
| Opening sockets, and their options | 17 | 0 |
| TCP: sends, with the receiving that loopback does in them | 93 | 23 |
| TCP: reads and timers | 25 | 9 |
| Asking TCP about a connection | 8 | 0 |
| `epoll`, wakeups, switches and interrupts | 27 | 6 |
| Page faults | 4 | 2 |
| The rest of the kernel | 13 | 4 |
| Workers; of that, Python's interpreter | 27; 6 | 27; 7 |
| All, by the kernel's own count | 442 | 145 |
| Of that, the producers' nodes | 86 | 20 |

Two more runs counted the nodes' socket and `epoll` calls, and each frame by the kinds of its messages. They took 16.9 and 4.8 s.

| | `crumbs` | `cohort` |
|---|--:|--:|
| Objects | 2.0 million | 2.7 million |
| System calls for an object | 9.8 | 1.3 |
| Frames for an object | 2.4 | 0.53 |
| Thousands of frames: all, and those that end at a producer | 4,720; 1,010 | 1,410; 175 |
| Grants, and the pieces that answer them | 2,660; 125 | 1,050; 49 |
| Offers, and their answers | 950; 380 | 115; 44 |
| Acks | 150; 140 | 60; 20 |
| Holders' reports, and their answers | 465; 265 | 110; 63 |
| Pings, heartbeats, and their answers | 290; 140 | few |

### The floor
It counts what any store must do for this job over TCP on these cores. Each byte crosses three times, and each crossing seals, opens, hashes, and copies twice in the kernel.
The parts are from the profiles above, so a calm host would give up to a fifth less. A frame counts 23 µs, as in [a bare program](thin-exchanges.md#the-problem).

| CPU seconds | `crumbs` | `cohort` |
|---|--:|--:|
| Bytes: 38 and 11.5 GB | 44 | 13 |
| Connections: 180,000 and 5,000 | 30 | 1 |
| Python's interpreter, which mails the refs | 6 | 7 |
| Two frames for each batch, forward and exchange, if every task gathered once: about 1.3 and 0.33 million | 30 | 8 |
| The same with the eager gathers that we see: about 3.5 and 1.25 million | 80 | 29 |
| **Seconds on 32 cores, gathering once** | **3.4** | **0.9** |
| **Seconds on 32 cores, eager** | **5.0** | **1.6** |
| Seconds now, and over that | 11.4; 2.3 times | 4.1; 2.6 times |

### Phases, tails and waits
These are the median runs of [the pairs below](#what-it-gained). The states are from `/proc/PID/schedstat`.

| Seconds | `crumbs`, before | After | `cohort`, before | After |
|---|--:|--:|--:|--:|
| Scatters done: half; 90%; the last | 11.4; 11.5; 11.5 | 10.8; 11.0; 11.4 | 4.08; 4.23; 4.26 | 3.91; 4.00; 4.06 |
| Gathers done: the same | 11.8; 11.8; 11.8 | 11.4; 11.4; 11.4 | 4.28; 4.28; 4.28 | 4.08; 4.09; 4.09 |
| A scatter: typical; slowest 1% | 2.0; 2.9 | 1.9; 3.6 | 0.68; 1.35 | 0.62; 1.36 |
| A gather: the same | 0.17; 1.8 | 0.06; 1.7 | 0.04; 0.41 | 0.03; 0.30 |
| A producer's node: runs; waits for a core; sleeps | 0.75; 9.2; 1.9 | 0.68; 8.4; 2.4 | 1.14; 2.5; 0.7 | 1.02; 2.3; 0.8 |
| Another node: the same | 0.55; 8.4; 2.9 | 0.53; 8.4; 2.5 | 0.98; 2.7; 0.6 | 0.95; 2.8; 0.4 |

There is no tail to speak of, and no disk. The cores are busy throughout, and every task ends just after the last producer. That producer has had the same share of the cores as any other node, and has more to do.

## What changed
The profile is flat, but the frames were not. **Half of those that ended at a producer in `crumbs` were acks, reports or pings,** and in `cohort` a holder reported to each steward about 38 times where its timer explains three.
So we counted each report and ping by the line that had caused it.

The counts are thousands, in single runs of each commit on five shared cores: `cohort` with 48 nodes and 1,920 arguments in calls of 960, and `crumbs` with 192 nodes and 2,560 in calls of 1,280. They vary by about 5%. CPU time there varies by 20%, so none was timed alone.

| What was wrong | Change | By itself |
|---|---|---|
| Each read of a job's object that was already on the node was reported to its steward, and for a primary within 2 ms | Only a new or provisional copy is news (af7eb8a7) | Producers' sends in `cohort`: 53 to 41. None in `crumbs`, where few reads are local |
| Once a holder had reported any copy gone, it reported every later put at once, for good. One lost hedge or one eviction was enough | It reports only puts up to the highest number that it has called gone (9c65c338) | Producers' sends: 45 to 31 in `cohort`, and 197 to 166 in `crumbs` |
| A node pinged the holders that it guards, though they were answering its offers | A `Stored` counts, dated by its offer (278cac32) | Producers' sends in `crumbs`: 206 to 188 |
| A scatter had all its homes probed throughout, which an overloaded node does by asking TCP about each at every tick | In a job, over 32 members are probed only once some node is suspect. They then get no later verdict than that one (68e24012) | Producers' `getsockopt` in `crumbs`: 135 to 102. At full size that call was 4% of their time |
| Readers spare a producer, but one object in 36 had both copies on producers | A home that is scattering passes over partners that are too, unless most are (53181b8d) | Frames of grants to producers, in other runs: 11 to 7 in `crumbs`, and about half in `cohort`. It did not show in the total of sends |
| Offers of second copies had all tenants surveyed, as often as every millisecond, though there was only one | No survey without another tenant (15305058) | The survey was 4 of 442 CPU s in the profile. Not measured afterwards |

The first two matter beyond the benchmark: a job that rereads its local objects, or whose stores evict, paid for them all the time.

## What it gained
Three alternating warm runs on 32 idle cores, with the defaults, and every byte checked. The host withheld under 3 s of CPU time in each.

| | feee6b19 | With these six | Goal |
|---|--:|--:|--:|
| `crumbs`, s | 12.05, 11.70, 11.80 | 11.50, 11.07, 11.41 | 12 |
| Its producers' nodes, CPU s | 77.3, 73.0, 74.5 | 69.4, 68.1, 67.1 | |
| `cohort`, s | 4.26, 4.28, 4.40 | 3.77, 4.22, 4.09 | 3.7 |
| Its producers' nodes, CPU s | 18.9, 18.2, 18.6 | 16.0, 16.9, 16.4 | |

So the producers' nodes do 9 and 12% less, and the jobs end 3 and 4% sooner. Clear text with one copy was not run again, and none of this is for objects that workers own: its `crumbs` took 7.3 s before, against a goal of 6.6.

## The build's flags, and prefetching
Odd and even nodes of one cluster ran different builds, on five shared cores of a Xeon, in `crumbs` on 96 nodes and `cohort` on 24. Each figure is the variant's CPU time for a send or receive on the tasks' nodes, over that of `-O2`. They are from one or two runs, and good to about 0.01.

| Variant | `crumbs` | `cohort` | Why it is not used |
|---|--:|--:|---|
| `-fprofile-use`, trained on both | 0.92 | 0.91 | Below |
| `-O3 -flto -fno-plt` | 0.96 | 0.95 | 16 lines of warnings, and `-Werror` is on. Each edit would have the whole node optimized again |
| `-O3 -fno-plt` | 0.98 | | 20 lines of warnings |
| `-flto` | 0.99 | | |
| Hot functions side by side, `-fno-plt`, and a static libstdc++ | 0.98 | 0.98 | A list of 1,450 mangled names to keep up |
| glibc's `tcache_count=200`; `hugetlb=1` | 0.99; 1.00 | | |
| Prefetching a peer's state before its socket is read | 0.99 | 0.99 | 031f660b, removed in cee73f5d |
| Looking up a frame's copies first; and prefetching their bytes | 1.00; 1.00 | 0.99; 0.98 | The same |
| Prefetching the places where pieces land | | 0.99 | The same |
| Looking ahead in reports, forwards and a gather's claim | | 1.01 | The same |

**A guided build is the largest gain that is left,** and we could not make it the default. To train during `make` would compile the node twice, at 13 CPU minutes each, and run a cluster in between.
A profile in the repository is 3.5 MB for one version of GCC, and the wheel's Clang would need another. Edits make both stale. Our one attempt also stopped with "corrupted value profile", most likely because threads share the counters.

## Not built
| Option | Why |
|---|---|
| Reports ride with a `Stored` | A call comes about twice as often as a report is due. So there would be twice as many reports, each with an answer of its own |
| Their answers ride with the next offer | By the counts, 4% of a producer's time in `crumbs`. A feed has one message open, so pressing news would wait behind it |
| Reports less often | Their period bounds how long a freed copy can be read |
| Homes that share a partner take it in the same turn | A gather would meet an eighth as many second holders. But a turn must last as long as a gather's span, and that partner would meanwhile carry more than a producer. It helps only where nodes share cores |
| The steward sorts a call's numbers once | About 2% of a producer's time in `cohort`, by the profile |

## What stands in the way
**Gathers spend what is saved.** The producers' 9 and 12% became 3 and 4%, and in some of the later runs the tasks made a quarter to a half more gathers. With `--gather once`, the old commit's scatters ended at 7.2 s in `crumbs` and 2.7 in `cohort`.
But the whole jobs still took 11.2 and 3.85 s, next to eager runs of 11.4 to 16.9 and 4.8. So even perfect joining of gathers would not come within twice the floor.

**A frame costs four times what it does in a bare program:** 96 µs of the nodes' time in `crumbs`, bytes and handshakes included, against 23. A third of all time is our own code, where no function has 1.5%.
Prefetching data gains under 2%, and a guided build 8%. That suggests cold instructions and branches, in a process that runs for 0.4 ms at a time, but these machines have no counters to show it.
To halve it would take a much shorter path for a small object than a checked, leased and reported copy in the general table, or routes through fewer peers. Either is a new design.

**Valkey is still twice as fast.** In `plasmid bench node --kinds 1KB --cases remote_get_many`, the reading node's largest function of ours, `Store::find`, has 5% of its samples. Nothing here changes that path.

## Wrong guesses
- **That the flat profile hid cache misses which could be overlapped.** Five kinds of prefetching gained nothing, as three had [before](small-objects.md#wrong-guesses).
- **That reports followed their timer.** Four in five did not, in the small runs. Counting frames by their first message had hidden that, and so had a profile.
- **That the scatter's watch sent the producers' pings.** Two thirds were the guards', and the rest came from watching for late homes. The watch's cost was in asking TCP.
- **That link-time optimization would give most of what a profile does.** It gave 1%.
