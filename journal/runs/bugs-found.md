# Bugs found

Each entry gives the symptom, what found it, the cause and the fix. Within a section they are in the order in which they were found, and "now" means just after the fix.
[The failure detector](../failure-detector.md) has since replaced most of the fixes for false and late errors, and [datasets](../datasets.md) replaced the objects that were files.

Besides [the usual terms](../README.md#terms), a *search* is a fetch's hunt for another holder, and a *lead* is a node that the search asks. `Watch` was the message that subscribed to a holder.
An *orphan* is a copy that was dropped because its owner had been silent for `--orphan-time`. A *claim* is a request for memory, which waits in [a queue](../admission.md) that is *open* while others may overtake.

## False errors
A call failed although its object and its owner were in reach, or failed with the wrong error.

### A scatter raised `ObjectLost` about its own, living node
`crumbs` failed with 45 of 4,000 arguments "lost", and the fault test saw the same after a cut of a quarter of the
timeout. A destination that came to suspect the pusher dropped it as a source and asked the owner, who knows only the
destination itself: a staged copy is never recorded. The search now asks the pusher too, and a pusher that is told it was
taken for dead resets the link and offers again.

### A call begun after a heal died with an older one
Found by the simulator and the fault test. Readers of one object share a fetch, and pushes to one node share a queue; when
silence ended either, it ended every call on it, even one a millisecond old. Each waiter and each push now has its own
clock, and the fetch goes on for those whose time is not up.

### A cut of less than half the timeout gave errors
Found by the simulator. A dial that did not open was given four ticks and then a tick's pause, so a heal at the tenth tick
could go unnoticed until after the sixteenth. Such a dial is now made afresh at every tick.

### A slow link was taken for a dead owner
Found by the simulator, with links of 150 to 250 kB/s. The `Confirm` waited in the socket behind payload for longer than
the timeout, while that same payload was arriving. A lease now sends a `Ping` after its report, and stops counting while
the node is answering and the `Pong` is not back. The other way round, a sender's pings waited behind its own payload: a
receiver in the middle of a piece now sends an empty `Ack` at each tick.

### Two nodes could not reconnect
Found by the simulator. A push failed after 100 resets in 35 ms. The lower address had dialed, and that connection had
died at the far end before it was ever answered; it then took each of the peer's dials for a crossed one and refused it.
Its own dial now wins only once. Likewise, a handshake whose far end had died was waited on for a whole timeout.

### A new connection did not end the silence
Found by the simulator. After a cut of 0.48 timeouts the link came back in time, but the ping had been lost with the old
one, and the push failed before the next. A finished handshake now counts as an answer.

### `ObjectCorrupt` although a good copy was in reach
Found by the simulator. A local copy that was found damaged while a get waited for its lease, or a push for its turn, failed
that call. It is now fetched again if there is room.

### A scatter with two copies raised `ObjectLost`
Found by the fault test, 24 times in 254 faults. The chosen node died or froze between the first copy and the second, and
the call passed on the repair's own verdict, with a cause that was untrue of a silent node. It now raises
`NodeUnreachable`, as a scatter of one copy does.

### `ObjectLost` before a living holder had answered
Found by the fault test and the simulator. When the owner answered late, or a reset had just dropped the question, the
search ran out in the very tick in which it asked a holder. A newly named holder now gets four ticks of its own, and one that
is answering is waited for. An unasked `Holding` no longer counts as a sign of life: it made a push over a one-way cut late.

### An owner took a holder on a slow link for dead
Found by the simulator: `copies=2` raised `NodeUnreachable` on a link of 130 kB/s, because each `Probe` waited behind the
payload of the copy itself. The owner's node now answers for a holder that it hears from while its pings are held up.

### A swarm buried a slow source in questions
Found by the simulator, as a false `OwnerDied`. Every starved reader sent a `Watch` at each tick, answered or not. It now
waits for the answer.

### `ObjectLost` with 900 living holders
Found by the simulator at 1,000 nodes. A reader on a slow link asked them all, came to suspect them all, and counted each as a setback;
a hundred end a fetch. Only the loss of the last whole source counts now.

### `ObjectLost` for an object that had just been freed, or found damaged
The fault test in scarce stores gave four of these, all in gets that had waited for room. Their searches were old enough to end at once,
so a holder's "not here" was judged on what the owner had said before it. The owner is now asked again, once the holder has had time
to report, unless that would pass the deadline. The cause is from reading; a unit test fails without the fix.

### `verify` gave up on a sound object
Found by the fault test in full stores. The local copy was damaged, and then its replacement was too. The client tried only twice, and
raised `ObjectCorrupt` though the home was sound. It now tries eight times, under one deadline.

### A holder with a failing disk caused a false `ObjectLost`
Found by the simulator. It claimed the object and then could not read it, a hundred times in half a tick, which ended the fetch while a sound
holder was away for a moment. Now only that holder is given up on.

### A crowd of readers made a slow source look dead
Found by the simulator, at 1,000 nodes. Upload slots were taken from subscribers that were only waiting, starving nodes asked at every tick,
and a search asked each silent holder again at every tick. [The runs](failure-handling.md) have the fixes.

### A crossed dial that arrived late replaced the good link
Found in a log of 600 cold nodes. The loser's Proof came after its dialer had answered on the winner, so it was taken for a new
connection, and both were lost. One that its dialer has closed now replaces nothing.

### A starved node stopped reading its sockets
`plasmid bench objects --cases idle` found it, as a false `NodeUnreachable`. A node flushed until no link had broken, and when a pass
took a tick, its pings broke another, for 7 s. It now polls after every flush. Only that benchmark checks this.

### `StoreFull` for a node that had only declined a copy
Found by the fault test in full stores. A node declined a second copy to keep room for its readers, a cut then hid all the others, and the
call was told of that first answer. The error is now `NodeUnreachable`.

### A short cut of a relay that had become the only holder gave `ObjectLost`
Found by reading the fix for relays that become leads, and shown by a unit test. A relay counted as having denied it even while it was
silent, so the verdict came after a third of a timeout. It now counts so only once it has been heard since it became a lead.

### `ObjectLost` for an object that had been freed
Found by the fault test, twice. A holder obeyed the free and denied having a copy, and the owner was silent or slow when it was asked why.
The holder now says that it was freed. [The fault test's runs](fault-test.md#tracing-the-last-violations) have more.

### An owner was blamed for an answer that was one packet behind its node's
Found in the traces of false `OwnerDied` errors, in the simulator and on 500 starved nodes. A pong overtook the owner's answer, which made the
link look sound. A pong now [waits for that answer](failure-handling.md).

### A swarm buried its source in questions
Found in the same traces. Each reader asked the owner for holders if the home took a tick to answer, and asked a slow source for neighbours whenever
one left. Both now wait, and the source answers in batches.

### A scatter whose only copy was unreadable blamed a bystander
Found by the fault test on 20 machines: `NodeUnreachable` about a healthy node, where 6a promises `ObjectLost`. The owner took the cause from the last
placement that failed, and a placement blames whichever node it asked last. The owner now remembers which holders have reported their copies unreadable, and names that disk.

### A paused worker was told that it had died
Found by the fault test. A worker that was stopped for over a timeout during its own `put_many(copies=2)` or `free` woke to `OwnerDied` about itself, and the
objects that it was putting were freed. Its node timed the request like one to any other owner. But a worker can hear of its own silence only once that is over, so only its end
fails such a request now. The simulator had demanded an answer during the pause. It now demands one afterwards, and rejects that error.

### A dataset's put raised `StoreFull` on empty nodes
Found by the fault test, and reproduced in 12 of 120 tries by killing a dataset's keeper during a put. The next keeper did not yet know the dataset's size, and nodes answered a poll without a size
with "no room". An unknown size no longer counts as too large (0 of 180). A keeper may now order a copy from a node that proves to be full.

### Datasets failed when one pair of nodes could not talk
Found by the independent check of the promises. With one holder cut off from four of nine nodes, 12 of 40 opens on a node that reached the holder raised `ObjectLost`, and 14 of 40 puts with two copies raised `StoreFull`.
Repairs and drains could stall, and a reader that was itself cut off from the only holder heard so late. Each node took its keeper's view of who answers for its own. [It now asks for itself](../datasets.md#whose-word-fails-a-call).
### A probe link never opened across a long queue
`test_the_job_across_hosts_outlives_a_relay_that_is_cut_off` once raised `OwnerDied` in its run without a fault. On its links of 5 Mbit/s the queues make a round trip
last up to 1.35 s, and `--timeout` is 5 s. A dial had 8 ticks, or 2 s, for the two round trips of TCP's handshake and Plasmid's, so the probe link was abandoned with its Answer on the way.
Each step of a dial now has its own 8 ticks. On a busy machine the same broadcast failed 7 times in about 70 runs before the fix, and once in about 215 after it.
The rest went when [a connection's payload was held to two ticks](../failure-detector.md#a-connection-holds-at-most-two-ticks-of-payload).

### The hundredth broken connection failed a transfer that was making progress
A scatter raised `NodeUnreachable` once in `test_connections_that_keep_breaking_give_no_error`, and a new test showed `ObjectLost` for a get. [Only fruitless connections count now](../failure-detector.md#only-fruitless-connections-count-against-a-transfer).

## Late errors
The error was right, but came after the timeout.

### `OwnerDied` came up to 0.4 timeouts late
Found by the fault test (2.08 s and 2.39 s with a timeout of 2 s). A reader whose fetch finished under a stale lease began
a new wait for the owner, with a new clock. The wait for a renewal now counts from the gather's admission.

### A push across a one-way cut failed late
Found by the fault test (2.36 s with a timeout of 2 s). Any byte from a peer counted as a sign of life, and a peer that
hears nothing goes on sending pings until its own TCP gives up. Only answers count now.

### A large scatter to a failed node took two timeouts
Found by `test_sending_to_a_failed_node_fails_in_time_and_delays_no_other` (3.2 s with a timeout of 2 s). A scatter beyond
its reserve had already made up its next batch when it learned of the failure, and sent that too. From a nearly full
store it would have waited once for every batch. A batch is now made again if a destination has failed meanwhile.

### `ObjectLost` came late if a silent holder's connection broke
Seen once as 2.74 s, with a timeout of 2 s, across a one-way cut; the cause was found by reading. TCP gives up on a
connection at about the moment when a fetch would come to suspect the holder. If the reset came first, the search began
with a new clock. The silence before it now counts, however the source is lost.

### Four smaller bugs that the simulator found
- A push of an object that was being searched for took its lost home for a holder again, and restarted the search's clock.
- A search ran out while its holder's answer waited behind payload on a slow link.
- `Stored` and `Refused` counted as signs of life, though they keep coming over a one-way cut: a push failed late.
- A scatter whose staged copy was damaged, and whose owner was frozen, reset its link over and over instead of failing.

### `ObjectLost` was late when the holder said that it had nothing
Found by the simulator. A restarted holder was asked again at each tick, and so was waited for as long as a silent one. After
a short cut that came to more than the timeout. A denial now counts as an answer.

### Second-hand news of the owner delayed another fetch's `OwnerDied`
Found by the simulator, soon after pieces began to count as signs of the owner's life. A node cut off from the owner, but not
from the swarm, kept hearing that the owner lived, while a second fetch waited for the owner itself. Second-hand word now
counts only while that one fetch is all that waits.

### Errors were late after old answers, after a wait for room, and for each dead node of a scatter
Found by the fault test, once it was held to the timeout itself. See [the runs](failure-handling.md).

### An owner's guess at a holder made `ObjectLost` late
Found by the simulator. A repair's next candidate was named to readers, though it had no copy, and was given time to answer.

### A frozen owner behind a busy link was reported at 1.01 timeouts
`test_a_failure_costs_its_readers_one_timeout_and_others_nothing` found it. An owner's silence was excused by all of its link's lag,
though the deadline already has two ticks to spare. Only the lag beyond those is excused now.

### Errors came late, for nine reasons
Found by the simulator and the fault test. Most were a new clock for a later stage: a lead, a search, a second get. See [the runs](failure-handling.md).

### A scatter waited a timeout for each batch when its own node froze
Found by the fault test with scarce stores: 3.1 s, with a timeout of 2. Each wait for a batch counted the node's silence from zero.
A call's `Deadline` now remembers that it has given up on the node, until something is read from it.

### A holder with a failed disk made `ObjectLost` late
Found by the fault test with `--bad-disks`. Each of ten tries began with its claim to have the object, which put off the deadline.
A claim no longer does, and the holder says at the first try that its disk has failed.

### A gather heard of a loss only when its turn came
Found by the fault test on 20 machines, as a late `ObjectFreed`. Behind other calls to the same holder, `ObjectLost` could be as late.
A gather now asks ahead.

### An owner took a holder's reports for proof that it could hear
Found by the simulator. A holder behind a one-way cut was missed late. Only its answers count now.

### A frozen owner behind a slow link was blamed late
Found by a cluster test, at 2.1 s for a timeout of 2. The new rule for blaming owners excused all of a link's lag, where the old had excused all but two
ticks, and the simulator allows a lagging link its time. The first three ticks now count against the owner again.

### A handshake gave a dead owner a new timeout
Found by the fault test, at 2.4 s. A node shook hands and froze. It seems that an answer which a freeze had once made late had marked its link as slow, which
earned the owner all the time of the handshake. The record cannot show that; a unit test has the schedule. Only bytes on the new connection earn that time now.

### An old proof undid a refused connection
Found by reading. A pong that a node had sent on the probe link before it died could arrive after a connection to that node had been refused. The detector
then forgot the refusal, and calls waited for another. Only a proof that is no older than the refused dial undoes the refusal now.

### A lost object in a shared swarm was missed only when its turn came
Found by reading. A waiting fetch asks its holder every few ticks whether the object is still there, unless its swarm is receiving blocks. That exception was
written for a swarm of one object. In a shared swarm the blocks may all belong to other objects, so the error could be as late as the list was long. The exception no longer covers shared swarms.

## Hangs and long waits

### A scatter hung behind a waiting push
Found by the simulator. Offers are settled in order and a push waits for room without limit, so a scatter queued behind
one could never be refused. A long scatter also waited one `--full-timeout` for each window of offers. The destination now
says `Full` out of turn, and the sender fails and withdraws all its scatters from that offer on.

### A get that raced a push and a free waited for the next tick
Found by `test_a_free_that_races_fetches_gives_the_bytes_or_says_freed`, where a tick is 30 s; about one race in 700. A push
that joined a fetch began a search although the home had been asked and had yet to answer. The owner said "live", the
home then "not here", and a search asks again only once a tick. A push now starts no search for a holder already asked.

### A forged ref could make a fetch search for ever
Found by the core fuzzer once nodes had a resident owner, which never ends. The fetch counted the silence of the owner's
node as its lease knew it, which answered, but sent its questions to the node named in the ref, which did not exist. It
now asks the lease's node.

### A node spun for ever when a push gave way to a read that still did not fit
Found by the simulator, before it was merged. The push was admitted again in the same flush, and asked to give way again.
A queue now asks that once each time that it opens.

### A pushed copy that went bad was not fetched again, or hung
Found by reading a merge. `try_start` had changed from giving true for success to giving a shortfall for failure, while a new
caller was being written against the old meaning, and both compile as a condition. The caller now names what it tests.

### `copies=2` among full nodes waited for each in turn
Found by the simulator: one `--full-timeout` for every node, which is ten hours at 600. It now gives up after eight.

### Workers behind a large claim waited twice as long at each step
Found when the test of eight streams hung, twice in about nine runs on a loaded machine; the cause is from reading, since the
nodes had gone by the time we looked. Workers that held views were let past a stalled claim, released one view each, and so
closed the queue again with twice the patience, up to half of `--full-timeout`. A queue that has held others up now stays open
for as long as it was closed.

### `copies=3` of many objects among full nodes waited once for each
Found by the simulator, as a call that hung for 50 timeouts. The owner looked at a call's objects in order, and by the time
that one had been given up on, the next was being tried again. The first to wait for room in vain now answers for the rest.

### A call that could never fit did not fail, beside a push that could not either
Found by the simulator, before it was pushed. An overdue push closed its queue anew every `--full-timeout`, which looked like
progress to everyone. In the same trace one claim used up every step of the compactor, a thousand times a second.

### A put that could not fit waited for ever, beside an unreadable file
Found by the simulator, with files in every small store. Each retry of the file took room and gave it back, and any room that
was being refilled counted as progress, so `--full-timeout` never ran out. Now only room that the claim made, or was waiting for, does.

### A stream waited one `--full-timeout` for each object that did not fit
Found by the simulator. It now waits again only if something has been released since.

### A throttled push waited a tick for nothing
Found by the simulator as soon as its workers sent `Throttle`. The node looked at a worker's backlog before it let go of the pushes that
had just ended, so the answer waited for the next event, or for `T/20`. It now looks afterwards.

### A throttled push waited for good behind a repair
Found by the simulator. A `Throttle` took any change in the length of the node's queues for progress, so a repair that was retried every
timeout kept it from ever raising `StoreFull`. Only the end of an object of a worker's push counts now.

### A frozen worker's scatter was begun again and again
Found by the simulator, with more faults in each seed than usual. On a slow link the destination gave up on the silent owner before the
object had arrived, threw it away, and was offered it again. It now goes on while the sender answers.

### A get never ended if its peer shook hands and hung up, again and again
Seen in the security review. Each handshake counted as a sign of life. Only four do now, until a question is answered.

### Gets hung when a broadcast's only copy became unreadable
Found by the fault test with `--bad-disks`, and by one simulated seed in 100,000. The repair made the owner name nodes that had only a part.
A search waited for their answer, but they were its relays already, so it never asked them. A relay now counts as having denied it.
In the same runs a holder whose disk had failed was asked a hundred times, which made errors late. It is now asked ten times.

### A scatter with `copies=2` waited for one node after another
Found by the fault test: up to 18.7 s, with a timeout of 2. A copy that could not be read was offered to every node in turn, and silent
candidates were found out one at a time. The first is now given up on at once, and the others are probed together.

### One frozen reader held up all others in a holder's queue of subscriptions
Found by review, and shown by a unit test. A reader that froze with a thousand Watches in line was let in four at a tick, and pinged in vain
each time, so a Watch behind them waited for ten timeouts. Those of a peer that owes a pong now go to the end of the queue.

### A Dask task waited for room that its own inputs pinned
Found by a cluster test that hung once, with `plasmid top` showing the wait and who held the pins. Seven inputs were loaded and five were on disk, and only the
five were counted against the store. If a task's inputs do not fit together, the worker now lets go of the loaded ones first.

### A gather that shared a swarm waited behind every later gather
Found by the fault test: a `get_many` of 1 MB with one freed object took 2.3 s to fail, with a timeout of 2 s (3d). We first blamed the freeze just
before it, but a trace of slow fetches showed a healthy holder, and a swarm that was seldom given a grant. A swarm went to the back of its peer's queue
after each grant. That is fair among large reads, but a shared swarm queues with small reads, which keep their places, so it got one piece for each pass through
them. Only large reads take turns now. In four runs of the short fault test each way, the p99 of such gathers (up to 16 objects, no fault under way) fell from 1.37 s to 0.84 s.

## Wrong results and lost copies

### A long push was lost without a word if its worker closed or exited next
Found by reading `Session::close`, and confirmed: of 1,000 refs all arrived, and of 20,000 none. `push` returned while the
part of its request that the socket had not taken was still in the worker's memory. It now waits for its own node in
that case. The node also dropped a closed worker's unread requests if a write to it failed first; it now reads them.
That window is a few microseconds wide, and no test hits it.

### A slow link, or a node's own freeze, orphaned copies
Found by the simulator with a short `--orphan-time`. The time was read off the clock, so a node that woke from a long
freeze, or whose `Confirm` was behind payload, dropped primaries of a living owner. Neither counts as silence now.

### A cached copy was served 2.8 s after its owner's node was killed
Found by the fault test, once in 2,501 faults, with a timeout of 2 s. The reader's node had been frozen meanwhile. The node
read the clock once when it woke, so if it was frozen between that and reading a worker's socket, a get sent during the
freeze was judged by the time before it, when the lease was still fresh. The clock is now read after each such read. The
cause was found by reading the code; the window is microseconds wide, and no test hits it at will.

### A pushed copy was shown before it had arrived
Found by reading the code. Two changes crossed: one fetched a pushed object again if its copy went bad before its turn, and
the other made `try_start` return what it lacked instead of whether it had started. The test of that result still compiled,
inverted. The new, empty copy was published and the sender told that it was stored. The stream now goes back and claims its
room afresh. That, and a get that waits for room likewise, also let the simulator drop its excuse for `ObjectCorrupt` in a
full store, which 2b never allowed.

### A pushed object arrived after a later one
Found by the simulator. The object had failed, the `Refused` was lost in a reset, and the second offer succeeded. After a
refusal the destination now shows nothing more until a ping proves that the sender has heard of it.

### `copies=2` succeeded with one copy
Found by the simulator. The owner's node froze with the replica's `Stored` unread in its socket, for so long that the holder
dropped the replica as an orphan. The owner then believed the old answer, and went on believing it, since that holder answered
every probe. A holder is now probed from when it is asked for a copy, so a silence or a freeze voids the placement.

### A fetch was no longer told of holders that might have a copy
Counting the holders that an answer leaves out had also dropped those that the owner is unsure of, such as the destination of a
copy under way. The directory fuzzer found it once an owner's endless probing no longer hid it. A fetch is told of them again.

### A sound home lost its primary, and a damaged cached copy could take it
Found by the fault test in full stores. An owner that had been frozen moved primaries away from homes that were only shunned, and
cached copies were promoted unchecked. A reader whose own disk failed also got `ObjectLost` with another holder up. See [promotion](../durability.md).

### A call with `copies` succeeded with a primary too few
Found by the simulator, with more faults in each seed than usual. The owner noted each object's outcome as soon as it had one, and an
early object lost a primary while a later one waited for room. The successes are now checked again before the answer goes.

### `locations` named a restarted node for copies that it had lost
Found by the simulator. Any request from a holder that the owner took for dead brought it back, with its old copies, though only a report or
the answer to a probe says whether it has restarted. Other requests now only get it probed.

### A copy became an orphan though its owner was within reach for half of that time
Found by the simulator, at 1,000 nodes. A report's answer was lost with a connection that only the owner's end had dropped. No reader waited, so
nothing more was sent, and the loss came to light seven seconds later. An unanswered report is now followed up every quarter of `--orphan-time`.
The cause is read from the trace, which does not show what was received.

### A home that was busy lost its primary
Found by the simulator, in 3 seeds of 100,000, once it checked the rule of [promotion](../durability.md). The question to a home that had come
back waited behind other offers for a whole `--full-timeout`, and that was taken for a refusal. Only a drain, a failed disk or a quota now is.

### A primary was dropped as an orphan while its owner lived
Found by the simulator, with a slowed link and an `--orphan-time` of six timeouts. The holder's report waited 16 s behind its own payload. That
lag was excused only while it lasted, and it ended a moment before the answer came. It is now added to the owner's time at each check.

### Dask programs gave other answers, and `put` stored pointers
Found by a review. [The record on Dask](../dask.md) has the first. `put` took the buffer of a `dtype=object` array, which holds only addresses, because it never asked for the buffer's format.

## Spilling and damaged copies

### Damage in memory cost the sound copy on disk
Found by reading. A primary that had been spilled and read back was dropped whole when its memory failed a checksum. It now
gives up only the memory. `test_a_copy_damaged_in_memory_is_served_from_its_spill_file` fails without the fix.

### A view's memory was given to another object
Found by reading the code, minutes after a spilled copy that is damaged in memory was made to fall back on its file. That
was the first way for a copy to be read from disk while views pinned its room, and a read that failed or was cancelled
released the room at once. The room now goes only with the last pin.

### A copy that the disk would not give back still counted
Found by reading. Its readers got `ObjectLost`, but the owner was never told, so `copies=2` could be one copy for good. The
holder now reports it, and refuses to confirm it until it has read it back whole. It is let go only once it is replaced.

### A view changed when its object was read back from disk
Found by reading. A copy that was damaged in memory was restored into the same room, under its views. Now it is dropped, with
its room and its views, and a new copy takes over the bytes in the file.

### A file that was read back on a second try had the wrong bytes
Found by the simulator, in one seed of 24,000. The retry of an unreadable spilled copy was written at the same time as
[files](../datasets.md), and read it into the store's own pages. The next get then put an empty file over them. The retry now makes
the file first, and a node stops rather than make a file for bytes that are already whole. Reading for others of its kind found
that a damaged copy that fell back on disk forgot that it was a file.

## Leaks

### A forked child kept a dead node's whole store in memory
Found by `test_a_forked_child_does_not_keep_a_dead_nodes_pages`. A worker's lock on the store's file says which pages it
may still read, and a child shares that lock. If the parent had closed or exited, nobody was left to narrow it when the
node died. The node now keeps each worker's open file too, at the cost of a descriptor, and unlocks it when the worker goes.

### Upload slots, and copies of a dead owner, outlived a healed cut
Found by the simulator. One end of a connection timed out during the cut, and the other, having nothing to send, never
learned of it: it kept the peer's upload slots for good, and missed an `OwnerGone` until a quarter of `--orphan-time` had passed.
Connections now have TCP keepalive.

### A cached copy outlived its owner
Found by `test_objects_end_with_their_owner`, in one run of four. A node learned who held an owner's objects from the
owner's answers, so a holder whose report reached an owner that then ended was never told, and kept the copy until its
next check. The node now notes the holder when it forwards the report.

### `close()` returned before the store was unmapped
Found by `test_a_closed_store_lets_go_of_the_stores_memory`. The connection's thread let go a moment later. Where no view is
live, `close()` now waits for it.

### A ref that understated a size left an upload slot taken for good
Found by the core fuzzer after some 3 million inputs: a node without workers still had a table of upload slots. A fetch of a small
object watches holders when it searches, but only large fetches said `Unwatch`. If the ref was false and the holder's copy
was large, the holder had given it an upload slot. Every `Watch` now has its `Unwatch`.

### An owner went on probing for copies of objects that it had freed
The directory fuzzer found an owner that never came to rest. Destinations are probed until their placement is answered, and a
placement outlived its objects. It is now cancelled at the next beat.

### `kill -9` of `plasmid run` could leave the command's children
`test_nothing_is_left_after_kill_9` failed once; the cause is from reading. The guard is signalled when the runner's first thread
dies. If it looked before the second had, it passed the signal on, and then took the command's death for an ordinary end.

## Speed and fairness

### A healed partition set off a storm of connections
Found by the simulator at 1,000 nodes: 166,000 `Watch` messages in a quarter of a second. A search asked for four times as
many holders at each try, also while its owner was out of reach. It now grows only with each answer.

### Large pieces got less than their share of a slow link
Found by the simulator: up to 30% less at 15 MB/s. They were always overdue, so their peer was treated as stalled until its
pipeline had run dry. A peer that is still delivering now keeps a few pieces in flight.

### A fast link with 2 ms of delay ran at a third of its rate
Found by `plasmid bench links --cases far`. Windows were sized for the nearest peer ever heard from, and a seeder's `More` was stop
and wait. Each peer now has its own distance, and the announcements to a lone reader double in size: see [windows](../windows.md).

### Millions of objects stalled their nodes
- **An owner's end stopped its holders for 12 s**, longer than the timeout, with 2.7 million copies each. They were freed in
  one go and in hash order. Found by `plasmid bench objects --cases tables`. They now go in order and in steps.
- **One sender to 300 receivers ran at a fraction of its speed** under a small budget, because the receivers slept before
  they acknowledged. Found by `plasmid bench incast`. See [the record on sleeping](../swarm-cost.md).

### Large pieces lost their share of a link
Found by the simulator. They were overdue by the latency of another peer's small ones ([the sender's window](../push-scheduler.md)).

### A frozen destination held up the others for a second
Found by the simulator, the day that the sender's patience came to depend on its measured rate. After a lull that rate is tiny, so the
patience was the longest allowed. The rate can now make it at most four times as long.

## Crashes and security

### With `--group`, only the socket's mode kept other users out
Found by `test_a_group_admits_its_members_and_no_others`. After a `chmod 666` of the socket, anyone was handed the store.
The node now checks the groups of whoever connects, as it already checked the user.

### A worker and a peer could crash a node with a division by zero
Found by reading `Seats`, and confirmed by `Seeder.SendsNothingForASlotThatOutlivedItsCopy`; 1.3 million inputs of the
core fuzzer had missed it. A subscriber's upload slot outlives the copy of a large object. If a worker then sealed an empty object
under the same id, the subscriber's `More` divided by that one's block size. `More` now gets "nothing" for a small copy, and
the fuzzer's workers now reuse ids.

### A forked child that dropped its parent's draft lost memory of its own
Found by reading, while deciding where a ledger's mapping should live; then shown by a test, as a segmentation fault. A draft's
pages are not inherited, so the child can be given those addresses for something else, and the draft's destructor unmapped them.

### Small files escaped the quota
Found by reading. A file takes at least its share of the store, but counted in `--quota` only by its size: eight files of five
bytes counted as 512 bytes and took 8 MiB, so one owner could fill any store. `top` and the errors that say who holds the
memory missed it too. The simulator added up the same wrong figure. A file now counts as its room.

### A deeply nested report crashed the node that surveyed it
Found by reading, and shown by a test. It takes a peer with the secret. The parser does not recurse, but copying its result
does, and 90,000 levels fit in a report. Levels that no report has are now left out.

### A name that was no node's waited for a survey
Found by reading. Up to 1,024 requests each kept their name meanwhile, which a worker could make as long as any message, outside
its backlog. Such a name is now refused at once.

### The security review found fourteen
A rejected placement ended its node. Cancelling many pushes, or naming thousands of dead nodes, stalled it. Ended connections could leave
pushes without limit. A node without a secret served other users of its machine. [The review](security-review.md) has the cause and the fix
of these and of nine more.

## The build, and checks that were wrong

### The wheel had no compiled module
Found by the first test of it: the pattern that kept a developer's `.so` out of the wheel kept the new one out too.

### Two messages had the same kind
Found by reading. `Scatter` and `Allot` were both 170, and the test of sizes had pinned both. No caller was harmed: a message that
does not decode as one kind is tried as the next, and their lengths never coincide. `wire::Kinds` now refuses to compile with such a pair.

### Two classes were both `plasmid::Stream`
Found by reading, and confirmed with `nm`: the client's and the node's had one destructor's symbol between them. No shipped program has
both halves, but the unit tests link both, so the first of them to use a client's stream would have destroyed the node's with the wrong code.
The node's is now `StreamRequest`, and `make lint` refuses two classes of one name.

### A test counted a descriptor that the node was about to close
`test_descriptors_that_a_worker_sends_are_not_kept` failed 6 times in 12 under ASan. The node was right. Its welcome takes three reads, because a read
stops at each descriptor, so a test that read once for each request was two answers behind. It counted the descriptor that a node holds while it handles
a message: sending a marked file showed that file in every such count. The test now reads whole messages, and counts after each answer.

### The simulator blamed a free for the loss of an orphan
Found at seed 21268, where the check was wrong. A free had been asked for, but never reached the owner, which was cut off for longer than `--orphan-time`. The holders dropped their copies as orphans,
and a later get rightly raised `ObjectLost`. The check took every copy that vanished after a free was asked for as taken by that free. It now leaves out orphans.
