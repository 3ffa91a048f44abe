# A message's prefix says by how much it has grown, so a release works beside the one before

2027-01-10. **Stands.** [The protocol](../docs/protocol.md#changing-a-message) has the rules.

## The problem
Every release had its own protocol, so each upgrade stopped the cluster and emptied its stores: 38 TB at the target's size.
From 2.0 to 2.1, of 161 kinds of message 144 were unchanged, 13 only gained fields at their ends, 1 changed otherwise and 3 went. Ten were new. So appending covers most of a release.

## The options
None was raced, since the chosen one adds no byte to a message.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a reader find the items behind a struct of unknown size? | Half of the 32-bit kind now gives the struct's *growth* beyond its first size | **The struct's whole size,** which was the plan. A reader could not then tell a truncated struct from an old one, and every test that writes raw messages would have changed. **Protocol Buffers** would end reading in place, for 226 structs |
| What of a kind that the receiver lacks? | The sender checks the protocol of that hop, and an unknown kind stays a breach | **The receiver skips it.** A request would then hang, where a breach shows the mistake |
| Whose version does the sender check? | The connection's, and the oldest while there is none. Queued messages end with their connection, so a peer that is rolled back gets none | **One version for the cluster,** which rises once all have upgraded, as in CockroachDB and Kafka. After that nothing can be rolled back, and workers of any version come and go without the catalog's knowledge |
| What does the catalog do with its record of protocols? | Nodes show the oldest. It refuses a newcomer that is two releases from a connected node | **Comparing with all recorded members.** After a power cut, dead members that nobody observes would shut out every new node |
| What does an older catalog do with unknown tables? | It leaves them alone if its head row says that a later release has written. Otherwise they are damage | **Refusing them,** as before, forbids a rollback. **Ignoring all** would hide damage |

A node used to decode an owner's message and encode it again, which would strip a field that both ends know. It now passes the bytes on.
The view's digests cover whole records, so `MemberRecord` has nine spare bytes that old nodes carry. That makes gossip 17% longer.

## The proof
`tools/next_release.py` copies the sources, and gives *every* message a further field, every row a further field, the catalog a further table, and each kind of link a further kind.
So the released program has no code for the test. The test replaces 4 workers, 4 nodes and the catalog one at a time, and then rolls back in another order: 19 steps, under load, with another node frozen during each.
Two of the nodes and all catalogs are killed, and the other nodes drained. After each step no call may fail, and every confirmed put and free must stand.

In one run, 143 of the 226 kinds reached the newer build with the further field, and 137 without. Bookings, stripes, spilling, saves and operators' commands are among those that the test does not reach.

| The second build | CPU time, on a machine that was three times overloaded |
|---|---|
| GCC, `-O0` | Over 24 minutes |
| Clang, `-O0`, with precompiled headers | About 13 minutes |

## The programs of 2.1
The last upgrade that stops the cluster must not break programs either. The examples and the runnable blocks of the documents at 75cb22ab were run on 3.0, and the old names of calls, options, variables and metrics were compared with the new.
Of 17 programs, 14 ran unchanged. The other three use `datasets.cover`. Two of them ran after the changelog's step, and the third showed that the step did not say what to do for a single file.
The recipes for Snakemake, Nextflow, cwltool, Apptainer, Slurm and systemd were not run, but the forms of `plasmid run` that they use were. Of the C++ examples, `reverse.cc` compiles, and `covered.cc` has its step.

## Wrong guesses
- **That `-O0` makes a build cheap.** For one folder GCC took 53 s at `-O0` and 52 s at `-O1`, and Clang 33 s. The time goes into parsing headers and instantiating templates.
- **That a worker's first message changes nothing else.** A draining node counted it as a call, which led to [an older bug](bugs/drains-watchers-kept-a-stopping-node.md).

## What is not proved
- The make-believe release changes no behaviour. A real one must keep the old meaning of each default, which only a review and a run against the real last release can show.
- The simulator has one protocol.
- The second build has not been timed on a quiet machine.
- Nothing checks the formats outside `src/wire`: the mailbox page, locks on the store's file, datasets' directories, and the JSON report.
