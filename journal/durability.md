# Copies, repair and drain

**Stands in part:** since 2027-01-05 the owner's node probes holders, with [one failure detector](failure-detector.md), and one refused connection means dead.

**The problem.** Machines get rebooted and tasks are short, so objects need more than one primary, an owner that is not
a task, and a way to empty a node. None of that may cost the main job anything: it has two million objects of one copy.
[docs/durability.md](../docs/durability.md) says how it works. This says why, and what went wrong on the way.

## Choices
Only the first option of each was built. The others lost on paper, so they have no figures.

- **One job for everything.** The first copies, repair, promotion and drain all mean "this object has too few confirmed
  primaries". A separate path for `put(copies=k)` could have made its copies side by side; this makes them one after
  another. In return the repair code runs on every such put, and not only on a bad day.
- **Bytes move by pushes.** An owner asks its node to push with a `Keep` mode, and so gets windows, admission, checksums
  and new offers after a reset. That needs a ref, so a record now has the size and checksum: 48 bytes where it had 40.
- **Probes by the owner, to the next nodes by address.** Random placement would spread load better, but every node would
  soon probe every other. With neighbours, a node that puts with `copies=2` probes one.
- **An incarnation in each confirmation.** The other way to notice a restart is to offer everything again after each
  reset, at a cost in objects for an event that is usually harmless.
- **Doubt, and never forget.** A dead or restarted holder stays in the record, uncounted, and still gets the frees.
  Removing it races with a scatter that is under way: the copy lands after the owner has forgotten it, and is never freed.
- **A drain has no state.** The node lists its primaries to their owners each time it is polled, so no lost message matters.
- **A scope follows the thread or task.** A scope over the whole connection would catch objects from helper threads, but
  two tasks on one connection would free each other's results. A leak is the smaller harm. Detached objects are exempt.

## What failed
- **Replicas filled the next node to the brim.** In the first run of the rolling drain, readers there got `StoreFull` with
  62 of 64 MiB in primaries, and one drain stalled for its whole minute behind a full node. A node now declines a copy
  that would leave under a quarter of its store, and the owner insists only after several have. The same tests then passed.
- **One refused connection meant death.** The simulator broke a handshake, which looks like a refusal, and the owner gave
  up on a live holder. It now takes two in a row.
- **Silent nodes were tried one by one,** at 0.8 timeouts each. On 1,000 simulated nodes a put was still waiting after 264 s.
  The owner now probes eight more candidates for each node that it takes for dead.
- **One target that could not reach the source ended the attempt.** Under a partial cut that was a false error. Up to eight
  are now tried.
- **An owner with no objects left probed the dead for ever.** The fuzzer requires nodes to come to rest; reading the code for
  its failure showed this, though that input turned out to be a forged ref (see [bugs found](bugs-found.md)).
- **The simulator misses one planted bug:** a replica that is not reported, which leaks only if a free overtakes it. It
  seemed to catch it, but that seed had found a real bug, with slow links. 5,000 seeds pass with it planted, so a unit
  test holds that rule.

## Cost
Scatter, gather and free of 100,000 objects of 1 KB with one copy, in instructions under callgrind, start-up included:

| | Before | After |
|---|---|---|
| three nodes together | 2,219 million | 2,253 million |
| the Python worker | 822 million | 848 million |

The owner's resident memory at a million objects went from 99 to 115 bytes each. No message was added; `Report` and
`Stored` grew by 8 bytes a batch. Wall times on the busy machine varied more from run to run than between the two.

On that machine, three runs of 1 KB objects: a `put` took 39 to 50 µs, a detached one 38 to 55, and one with two copies
166 to 218. `put_many` with two copies took 10 to 13 µs an object.
