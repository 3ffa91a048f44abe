# Fuzzing a node with other real nodes

## The problem
Almost all of a node's code runs only for an object that exists, with a checksum that matches, in answer to a grant or a
round that is out. Random bytes reach none of it. And the protocol was still growing, so a fuzzer with a hand-written case
for each message would have been out of date within the hour.

## The choice
One `Core` with scripted peers would be cheaper for each input, but the script would be a second copy of the protocol. It
was not built. Instead three real `Core`s talk to each other, and the input interferes. Forged messages are filled from
the types of their fields, and the build finds the list of messages. When replication arrived, with 16 new messages, all
were forged with no change. But the nodes needed a roster, and workers a step that asks for copies, before the honest
side of it ran: new *honest* work still has to be added by hand.

## Speed
Inputs a second for one process of the core fuzzer, on a machine with a load of about 200:

| Setting | Inputs a second |
|---|---|
| libFuzzer's defaults but for tracing comparisons, inputs of up to 256 bytes | 230 |
| no entropic schedule, which was 40% of a profile; coverage only of our own functions | 830 |
| a quarantine of 2 MB, not 16 | 1,050 |
| inputs of up to 128 bytes | 1,900 at first, 950 once the corpus had grown |
| up to 100 bytes | 1,800 at first, 1,250 later |

Stores are not cleared between inputs; a new number at the start of each block keeps stale bytes from passing.

The short run was meant to be the same every time and was not: two runs ended with 4,864 and 4,794 edges. With
`-use_cmp=0`, three runs agreed exactly.

## Does it reach anything?
Before replication, the corpus of 1.5 million inputs covered 2,285 of the 2,287 lines of `src/store`, `src/transfer` and
`Core`'s part of `src/node`, and 98% of their branches (`llvm-cov`). Most of the branches missed are limits that take
hundreds or thousands of messages, and got unit tests. Coverage is not depth, though: that same corpus had missed a
division by zero that needed two objects under one id (see [bugs-found](bugs-found.md)).

Twelve bugs were planted, one at a time, for the 20,000 inputs of the short run to find:

| Fuzzer | Planted | Caught after about | By |
|---|---|---|---|
| `core` | a block's checksum is not compared | 2,800 inputs | the check of fetched blocks |
| `core` | a reset does not return the sender's credit | 140 | never coming to rest |
| `core` | a source's grants are not revoked with it | 640 | AddressSanitizer |
| `core` | a reset does not give up seats | 950 | the check for leftovers |
| `core` | `Have`'s first word is not bounded | not caught | |
| `core` | the division by zero, put back | not caught | |
| `handshake` | the acceptor's nonce is not signed | 60 | a replay succeeded |
| `frame` | places follow a drained piece too early | 50 | the plain parser |
| `directory` | a timed-out free is kept | 900 | it was answered twice |
| `inbox` | a short remainder is not moved down | 110 | the plain parser |
| `ref` | the check is skipped | 300 | an altered ref was taken |
| `units` | the ceiling is 100 times too high | 4,400 | the check for overflow |

With replication and spilling in, and a disk for the nodes, 200,000 inputs covered 97.5% of the lines of those directories
and `src/owner`, and 92% of their branches. Without the disk it had been 90% of the lines.

## The long run
The first run of the core fuzzer was stopped at 3.7 million inputs by a leaked seat. After that fix, 10 million passed
in 25 minutes on six processes. That was before replication and spilling, and the code that has them has had only
200,000. The other fuzzers take from 15 seconds to 3 minutes for their 10 million.

## With spilling and replicas
`make soak-fuzz JOBS=12` gave each of the seven targets 10 million inputs once those had been added, and found nothing. The
core's took 13 minutes. A few small fixes to `src/transfer` and `src/store` came after it.

## With files, allotments and scouts
At a844a6d, six targets passed their 10 million inputs. The core's four processes each failed after about 170,000, and the fault was the
fuzzer's own both times. It hashed a copy that the compactor was half way through moving, without pinning it as a reader does. And its worker
wrote into drafts that had been refused, at offset zero, after a forged `Scatter` had claimed them. With those mended, 3 million more
inputs passed before that run was stopped, on a machine with a load of over 100.

The directory fuzzer had been made to let time pass before each put, which hid a put that follows a restart at once. That is allowed
again, and 600,000 inputs passed.

## At aca120a
Each of the seven targets passed 10 million inputs. Two small fixes to searches and repairs came after it, and have had only the short run.
