# A stop ends with one fixed step, and members inherit what the catalog lacks

2027-01-10. **Stands.** The code is `Departure::take_last_step`, `jobs::Will` and `SharesPart::farewell`.

## The problem
A node that left with notice could [leave its jobs in doubt for good](bugs/drains-notice-left-a-doubt.md). It took puts until the instant of its exit, so a share could be open then. And it did not wait at all for a catalog that was away, which in a `helm upgrade` is the usual case.

## The decision
1. When the node is about to leave, or half a second before its deadline, it fails its open puts and refuses new ones. Every share is then idle, and closes.
2. It waits for the catalog's record for as long as a call would, counted from the start of the outage.
3. Otherwise it stops witnessing, and sends up to four members its unrecorded frees and ends, and a `Farewell` with all that it has saved or witnessed. It leaves once two have them. They make those requests when the catalog is back, and hand them on if they stop first.

A `Farewell` has the leaver's position. An old copy of the catalog ignores it, since it would close a share whose earlier puts it lacks.

## The options
Only the chosen one and the last were built.

| Option | Why not |
|---|---|
| The catalog takes a life that has left as having no unpublished puts | It has them: a put returns before its publication |
| Only wait for the catalog | The notice is 30 s, and an outage can be longer |
| Always hand the records to members, and never wait | A catalog or member of release 3.0 cannot take them, and members can crash |
| Close the workers' connections | That ends their jobs, which must outlive a restart of the node |
| Cancel drafts too | Their workers may be writing to that memory. Their seals are refused instead |
| A last step of 2 s that refuses gets and pushes too, so that [no late copy](bugs/drains-copy-of-the-last-round-is-not-checked.md) goes unseen (e8d38cdf) | Every stop of a busy node failed sound reads for 2 s, and a range's error named the wrong cause |

## What it costs
A task has 24.5 s to save its result, where it had 25. A stop without the catalog takes up to `0.8 T` longer. If all the members that took a bequest crash before the catalog is back, the doubt arises as before.

## Wrong guesses
- **That a paused catalog is given up within `T`.** An idle node pings every `0.4 T`, and the wait counts from the ping. A node that drains now pings every `0.1 T`.
