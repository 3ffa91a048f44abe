# Three real nodes talk to each other while the fuzzer interferes

2027-01-04. **Stands.** [The document](../docs/testing.md#the-fuzzers) says how to run it.

## The problem
Almost all of a node's code runs only for an object that exists, with a checksum that matches, in answer to an open request. Random bytes reach none of it. The protocol was also still growing, so a hand-written case for each message would soon have been out of date.

## The options
| Option | Verdict |
|---|---|
| One `Core` with scripted peers | Not built. It is cheaper for each input, but the script would be a second copy of the protocol |
| **Three real `Core`s, and an input that interferes** | Forged messages are filled from the types of their fields, and the build finds the list of messages |

These are inputs a second for one process of the core fuzzer, at a load average of about 200:

| Settings, cumulative | Inputs a second |
|---|---|
| libFuzzer's defaults but for tracing comparisons, inputs of up to 256 bytes | 230 |
| no entropic schedule, which was 40% of a profile; coverage only of our own functions | 830 |
| a quarantine of 2 MB, not 16 | 1,050 |
| inputs of up to 128 bytes | 1,900 at first, 950 once the corpus had grown |
| up to 100 bytes | 1,800 at first, 1,250 later |

## The decision
Three real nodes. Stores are not cleared between inputs, and a new number at the start of each block keeps stale bytes from passing.

When replication added 16 messages, all were forged with no change. The cost is that new *honest* work must be added by hand: the nodes needed a roster, and workers a step that asks for copies.

| Code | Inputs | Coverage, by `llvm-cov` |
|---|---|---|
| Before replication | 1.5 million | 2,285 of the 2,287 lines of `src/store`, `src/transfer` and the `Core`, and 98% of their branches |
| With replication and spilling | 200,000 | 97.5% of the lines of those and `src/owner`, and 92% of their branches. Without a disk for the nodes, 90% of the lines |

Most of the missed branches are limits that take hundreds or thousands of messages, and got unit tests. We also planted twelve bugs, one at a time, for the 20,000 inputs of the short run to find. It found ten.

| Fuzzer | Planted bug | Inputs until caught, roughly | Caught by |
|---|---|---|---|
| `core` | a block's checksum is not compared | 2,800 inputs | the check of fetched blocks |
| `core` | a reset does not return the sender's credit | 140 | a node never became idle |
| `core` | a source's grants are not revoked with it | 640 | AddressSanitizer |
| `core` | a reset does not give up upload slots | 950 | the check for leftovers |
| `core` | `Have`'s first word is not bounded | not caught | |
| `core` | the division by zero, put back | not caught | |
| `handshake` | the acceptor's nonce is not signed | 60 | a replay succeeded |
| `frame` | places follow a drained piece too early | 50 | the plain parser |
| `directory` | a timed-out free is kept | 900 | it was answered twice |
| `inbox` | a short remainder is not moved down | 110 | the plain parser |
| `ref` | the check is skipped | 300 | an altered ref was taken |
| `units` | the ceiling is 100 times too high | 4,400 | the check for overflow |

### The long runs
| Code | Result |
|---|---|
| Before replication and spilling | A leaked upload slot stopped the core fuzzer at 3.7 million inputs. After the fix, 10 million passed in 25 minutes on six processes. The other fuzzers take 15 seconds to 3 minutes for their 10 million |
| With them | `make soak-fuzz JOBS=12` gave all seven targets 10 million, and found nothing. The core's took 13 minutes. A few small fixes came after it |
| a844a6d | Six targets passed 10 million. The core's four processes each failed after about 170,000, through two mistakes of the fuzzer's own, below. 3 million more then passed before we stopped the run, at a load of over 100 |
| aca120a | All seven passed 10 million. Two small fixes came after it, and had only the short run |

## Wrong guesses
- **That coverage means depth.** The corpus that covered all but two lines had missed [a division by zero](runs/bugs-found.md#a-worker-and-a-peer-could-crash-a-node-with-a-division-by-zero), which needed two objects under one id.
- **That the short run was deterministic.** Two runs ended with 4,864 and 4,794 edges. With `-use_cmp=0`, three agreed exactly.
- **That the fuzzer behaved like a real worker.** It hashed a copy that was half way through a move, without pinning it as a reader does. It also wrote into refused drafts, at offset zero, after a forged `Scatter` had claimed them.
- **That the directory fuzzer could let time pass before each put.** That hid a put which follows a restart at once. Such puts are allowed again, and 600,000 inputs passed.
