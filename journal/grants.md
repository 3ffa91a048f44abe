# No payload moves without a grant from the receiver

2027-01-04, built in 0a4480a. **Stands,** but small objects now have [standing credit, and need no ack](thin-exchanges.md).

## The problem
When 300 senders each push a 5 MB chunk to one node, 1.5 GB can sit in buffers before a byte reaches the store. No sender can prevent that, because only the
receiver sees the sum. We measured it in Ray 2.61.0: 100 senders with four objects of 5 MB each, at 10 Gbit/s, grew the receiver's heap by 980 MB,
and took 4.5 times the [wire limit](README.md#terms) (one run).

Plasmid promises that a node's memory in flight stays under `--inflight`, whatever the number of senders, and that excess transfers wait rather than fail.

## The options
**Only the last row was built.** The others were rejected by reasoning, from the sources named.

| Flow control | Used by | Why not |
|---|---|---|
| A window at each sender | Ray: 2 GiB a sender | The receiver's load grows with the number of senders |
| TCP's own backpressure | | A send buffer grows to 4 MB, or 1.2 GB over 300 sockets. A node that stops reading a peer also stops seeing that peer's acknowledgements |
| Standing credit for each peer | Flink [3] | The credit grows with the peers. Dividing a fixed budget among 300 leaves each less than a chunk |
| Grants, but a message's first bytes go unasked | Homa [1] | It saves a round trip, but the bound is soft |
| The switch trims packets, and the receiver schedules the rest | NDP [2] | It needs special switches |
| **A grant for every block** | | |

## The decision
```mermaid
sequenceDiagram
    participant S as Sender
    participant R as Receiver
    S-->>R: Offer (only for a push)
    Note over R: reserves the object's final place,<br/>and charges its budget
    R->>S: Grant (one block)
    Note over S: pins the pages, and charges its budget
    S->>R: Piece (store to socket, socket to store)
    Note over R: checks the block, and releases the charge
    R->>S: Ack
    Note over S: unpins, and releases the charge
```

A push is an offer that the receiver answers with grants, so pushes, gathers and broadcasts share one data path. There is no buffer between the socket and the store.

- **The budget has a half for each direction.** Otherwise two nodes could each fill up with grants, and neither could send.
- **The budget is a ceiling, and [a smaller window](windows.md) is what is normally in flight.** A stalled peer's grants leave the window, so that they delay
  nobody. They stay under the ceiling until the connection is reset, because bytes given to TCP cannot be recalled.
- **Pages stay pinned until the peer acknowledges them.** TCP's acknowledgement is not enough: on one machine, the receiver still reads the sender's pages afterwards.
- **A range has one writer.** The bytes of a revoked grant drain to scratch memory.
- **The list of block checksums is one more block**, stored after the object and granted, budgeted and checked like the rest. The alternative was a
  message of up to 480 KiB outside the budget.

`plasmid bench incast` checks the bound from outside, with the kernel's counters. One node exchanges four objects of 5 MB with each of 300 others, on
loopback. These are single runs of 32651b4.

| Case | Budget, MiB | Seconds | Growth of private memory, MiB | Socket queues, MiB | Peak of their sum, MiB |
|---|---|---|---|---|---|
| `push-in` | 64 | 1.45 | 3.22 | 7.69 | 10.89 |
| `pull-in` | 64 | 1.39 | 3.25 | 7.20 | 10.42 |
| `push-out` | 64 | 1.20 | 2.62 | 7.27 | 9.89 |
| `pull-out` | 64 | 1.25 | 2.30 | 6.12 | 8.42 |
| `push-in` | 16 | 1.99 | 2.84 | 2.31 | 5.15 |
| `pull-in` | 16 | 1.98 | 2.92 | 2.76 | 5.68 |
| `push-out` | 16 | 1.84 | 2.40 | 2.88 | 5.23 |
| `pull-out` | 16 | 5.41 | 1.81 | 2.92 | 4.69 |

All are under the budget. The slow last row was [a bug](swarm-cost.md#wrong-guesses) that we had not yet looked into.

The cost is a round trip before a push's first byte, and three messages for each exchange. That is most of what
[two million small objects](small-objects.md) cost. Sending payload with the offer would halve a scatter's frames and wakeups. It was not built, because each of
a thousand senders would need standing credit, and together that exceeds the budget.

## Wrong guesses
- **The budget did not bound all of a node's memory.** Pushes that closed connections had left queued reached [772 MiB](push-scheduler.md#pushes-that-outlast-their-connection).
  [Every queue](../docs/queues.md) now has a stated bound.
- **Releasing a stalled peer's share of the window was not enough.** The simulator showed that one frozen peer can fill the smallest budget, and hold up the fetches behind it.
  A silent peer whose budget others need now has its connection reset early.

## References
1. Montazeri et al., [Homa: A Receiver-Driven Low-Latency Transport Protocol Using Network Priorities](https://arxiv.org/abs/1803.09615), SIGCOMM 2018; and the [HomaModule](https://github.com/PlatformLab/HomaModule) sources.
2. Handley et al., Re-architecting Datacenter Networks and Stacks for Low Latency and High Performance, SIGCOMM 2017 (the abstract).
3. Apache Flink, [the guide to tuning network memory](https://github.com/apache/flink) (`network_mem_tuning.md`).
