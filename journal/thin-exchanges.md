# A thin exchange is one request and one reply

2027-01-10, built up to 65238a60. **Stands.** [A later pass](producers-cost.md) has the account of `crumbs` and `cohort`.

## The problem
In `crumbs` a gather takes about one object from each holder, and a scatter gives each home about seven. A frame cost the nodes 55 to 75 µs, against 23 µs in a bare program, whatever it carried.
A gather's exchange was three frames: grant, piece and ack. A scatter's was four: offer, grant, piece, and ack with answer. No function of ours had 1% of the time, so only fewer frames could help.

Prototypes that handled no failure had given these ratios of the nodes' CPU time, on 96 nodes with four objects of 1 KB for each peer. A control varied by 15%.

| Prototype | Ratio |
|---|---|
| No acks | 0.93 in all, and 0.78 for the gathers |
| Bytes with the offer | 0.75, but 1.03 for sizes up to 200 KB, since one large object brings the grants back |
| One `recvmsg` for a frame | 0.94 |
| Cache is never reported | 0.90 |
| A pause of 1 ms between rounds; io_uring | 1.05; 0.92 to 1.11 |

## No ack for copied bytes
An ack did three jobs: it ended the pin, gave back the budget, and measured the link. A socket that copies a piece ends the need for the pin. The other two needed something else.

| Option | Verdict |
|---|---|
| Acks wait for the next message | [Tried before](small-objects.md#crumbs). A pair meets every second or two, so a timer sends most of them |
| Forget the bytes once the socket has them | Not built. A thousand cut peers would hold a thousand send buffers outside the budget |
| Ask for an ack every so many bytes, as RDMA signals every nth send | Not built. The budget of the last pieces would never come back |
| **Keep the charge until `SIOCOUTQ` is zero** | Built. One `ioctl`, 50 to 100 ms later, which takes under 0.1% of a node's time |

TCP's word measures nothing, since it is asked for late. So a piece goes without an ack only while all that may be queued is less than a window. A busy link sees acks, windows and round robin as before.
A connection that breaks, or whose bytes TCP has not delivered within half a tick, gets acks for two timeouts. The rules for black holes and slow paths therefore did not change.

## Standing credit
[Grants](grants.md) had rejected it, since a thousand credits exceed the budget. That holds only if every sender must have one.

| Option | Verdict |
|---|---|
| Each member starts with the budget over the count of members | Not built. That is 16 KB at 1,000 nodes, and a batch of `crumbs` is 42 KB |
| Rely on TCP's window, and read only what there is room for | Not built. The unread bytes are still the node's memory, at 128 KB or more for each connection. Pings would wait behind them |
| Payload inside the `Offer` | Not built. It is simpler, but copies and hashes twice, and passes the sender's round robin |
| **Credit from a pool, to those who ask, topped up with each answer** | Built. A connection's first batch still waits for grants. It also pays for the handshake |

An offer with bytes stands for a grant at both ends. So its piece takes its turn at the sender, and lands straight in the store, through the same code as any other. The offer waits in the sender until that turn.
Pushes never use credit: their destination may have the object, and their order and fairness stay untouched.

Three things were not obvious.
- **A piece's lease was dated by its grant.** An unasked piece may have lain in a socket through a freeze. So `Credit` carries the receiver's clock, and the sender echoes it. A worker's objects use credit only within six ticks of that, or every reader would have to ask the owner.
- **An unasked piece measures no latency.** It comes with its offer, and would teach the windows that the peer is no distance away.
- **Pieces overtake messages** that do not fit in a frame. An unasked piece must not overtake its offer.

### Credit and the window
At first all holders of credit could send at once: up to 16 MiB by default, where a window is about 512 KiB. They went back to grants only if TCP took half a tick to deliver.
So a lone get waited 120 ms (median) while sixty nodes filled its 100 Mbit/s link with batches of 100 KB, and 188 ms with batches of 40 KB, whose queue stayed just below that limit.

| Sign on which credit stops | Verdict |
|---|---|
| A slow lone read | Not built. It would also stop credit in `cohort`, whose reads are slow for want of cores, and the first read still waits |
| TCP's round trip | Not built. A busy peer delays its acknowledgement by up to 40 ms, so only a queue of over 50 ms shows |
| One-way delay, by the kernel's timestamps | Not built. It needs two clocks' drift, and the simulator could not run it |
| **The bytes that were in flight together** | Built |

The last needs no sign of the network alone, which we had taken for granted. `Credited` says how long the sender has held the `Credit`, so the receiver knows the round trip, and by Little's law the bytes in flight.
A node that is short of cores has long round trips but few bytes in them. Credit is renewed only while those bytes fit the window, and no offer waits for it. Without the second rule the queue would swing, since credit comes back as soon as grants alone fill the link.

With batches of 40 KB the lone get now takes 49 ms (longest 142, from 595), and as many scatters get through. That is the window of grants: 512 KiB take 42 ms. With `--inflight 1MiB`, whose window is a quarter of that, it takes 15 ms. These are single runs.
One burst from all holders of credit can still queue a quarter of the budget, once.

The unit test found a second fault. Each batch that lacked credit raised its sender's wish, so after a busy spell the first 40 senders got the whole pool, in lumps of up to ten batches. A lack that the receiver has caused no longer counts.

## Fewer exchanges
- **Gathers join** by Nagle's rule, if a holder's answers take twice as long as its quickest did. So a holder that is only far delays nothing, and a get of one object never waits.
- **Two holders make a graph,** with an edge for each object. A gather asks a greedy vertex cover of it.
- **The node that has scattered an object is spared its reads.** The scatters of both jobs end within 2% of the job's end, and a producer's node takes 1.3 to 1.7 times the CPU time of a task's.
  That rule has since given way to [a wider one](producers-cost.md).
- **A grant says whether its reader knows the job.** That took `Describe` from 82,000 to 14,000, for 80,000 objects. The rest go with offers.

## What it gained
These frames are from single runs on four cores of a busy machine: `crumbs` with 120 nodes and 800 arguments, and `cohort` with 24 nodes and 960. They are in clear text, with the changes switched off and on in one build.

| Thousands of frames | Off | On | By |
|---|--:|--:|---|
| `crumbs`, one copy: all | 240 | 168 | |
| that begin with an `Ack` | 53 | 1 | no acks |
| that begin with an `Offer` or a `Grant` | 82 | 61 | credit, and fewer gathers |
| `cohort`, one copy: all | 109 | 53 | |
| that begin with a `Grant` | 34 | 21 | joins and credit |
| `crumbs`, two copies: that begin with a `Grant` | 45 | 39 | the wider rule for sparing. That run also had a third fewer gathers, so this shows little |

These are single runs at full size on a 32-core EPYC, of one build. It also has [forwarding](forwarding.md), [the new records](encryption.md) and the wider rule for sparing. The older figures are from another day.

| Seconds | 75cb22ab | Switched off | On | Goal |
|---|--:|--:|--:|--:|
| `crumbs`, with the defaults | 30 to 33 | 19.1 | 14.3, with a sender's window of 4 MiB; 15.1, always from the home | 12 |
| `cohort`, with the defaults | 7.1 to 7.5 | | 4.8; 5.0, always from the home | 3.7 |
| `crumbs`, clear text and one copy | 9.0 to 9.8 | | 8.5; 8.6, with that window | 6.6 |
| `cohort`, the same | 2.9 to 3.1 | | 2.9 | |

The runs with everything on and nothing else changed came first, while the cores waited for their host's for 302 s: `crumbs` took 20.1 s, and `cohort` 6.8 against 8.7 switched off.
The choice of holder gains 5% at most, which one run cannot show. `wide` on 48 nodes took 4.1 and 4.3 s, cold and warm, against 4.8 and 4.7 switched off.

Together with [Noise](encryption.md) and [forwarding](forwarding.md), 2c9bd638 against 75cb22ab, in three alternating runs on 32 idle cores, warm, encrypted and with two copies. Each figure is when the last worker had gathered.

| Seconds | 75cb22ab | 2c9bd638 | Ratio of medians | Goal |
|---|--:|--:|--:|--:|
| `crumbs` | 35.5, 36.5, 36.5 | 12.4, 13.5, 14.8 | 0.37 | 0.4 |
| `cohort` | 8.7, 8.9, 9.7 | 4.6, 5.0, 5.3 | 0.55 | 0.5 |

The old version was slower than on other days, when it took 28 to 34 s and 6.5 to 8.3 s.

## What gained nothing
Odd nodes ran the variant, and even nodes did not, in one run of the small `crumbs`. That cancels the machine's noise: a control gave 1.004 and 0.997.

| CPU time of odd over even nodes | Tasks' nodes | Producers' nodes |
|---|--:|--:|
| The heap on huge pages | 0.99 | 1.01 |
| The program's text on huge pages | 0.97 | 0.99 |
| `SCHED_BATCH` | 0.99 | 0.99 |

## What is left
With the defaults, the small `crumbs` spends 45% of its time in the nodes' own code and libc, and 25% in their sends, receives and polls. A node wakes for about four frames, with cold caches: `Core::set_time` alone takes over a microsecond.
A gather still has about 1.4 objects for each holder, and each of its two frames draws a bare TCP acknowledgement. A remote get of 1 KB in a large batch has not changed, and its profile is flat.

## Wrong guesses
- **That time would fall with the frames.** In clear text 30% of the frames went, and about 10% of the time. An ack was the cheapest frame, since it found its structures warm.
- **That a faster scatter would leave fewer, fuller gathers.** A task still makes 16 to 26.
- **That reports of cache were too few to matter.** They were an eighth of all frames, and all end at a producer.
