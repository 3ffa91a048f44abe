# A key exists while its object is not freed, and its own bytes save it again

2027-01-10. **Stands.** The code is `KeysPart` in `src/catalog`, `WriteKeysCall` and `MendCall` in `src/jobs`, and `src/client/keys.cc`. The model is `tests/models/keys.py`.

## The problem
Every ref travelled through the user's driver. A shuffle of 500 by 500 pieces took 18 to 24 s and 622 MB there, where passing the bytes took 2 to 3 s. A retried task left its results twice, and nothing said which was which.

## The rules
- **K1.** A put saves its object as any other does, and then asks the catalog to name it. The first to ask wins. That commit also records the number as saved, so a list has every object that a key names.
- **K2.** A key exists if and only if it has a record whose object is not freed. A free or a job's end therefore removes any number of keys in one step. Their records are swept afterwards, 4,096 in a round.
- **K3.** The catalog does not free a loser when it answers. A record whose object is freed counts as written. So a repeat has no effect, and gets the same answer or one that is true by then.
- **K4.** Whenever a request ends, by an answer, a timeout, a cancellation or its worker's death, the node asks the catalog to free those of its objects *that no key names*. The catalog executes a node's requests in order, so this comes last. No caller frees an object whose request has had no answer.
- **K5.** A loser with the winner's size and checksum *mends* it. Its node gives those bytes the old id, frees the loser, and has as many nodes take the object as primaries as the put had. Each hashes a copy that it has already. The put returns once they have confirmed and the steward has heard of a copy, or is silent.

- **K6.** A call of over 16 MiB or an eighth of the store, and any that has found no room, first looks for its keys. It mends what they name from a temporary object of the worker's own, at the object's own holders. If that fails, it is an ordinary put. Without this, a scatter that had filled half the cluster, or its job's quota, could never be run again.

## What the model found
Two puts of one key, two failovers and any frees have 2,071 states. Each of five mutations fails within eight steps.

| Tried | Counter-example |
|---|---|
| The catalog frees a loser in the same commit, which would save a request | The answer is lost. The repeat finds its object freed, and cannot tell that from a winner which a reader has since freed. It reports a win that never was |
| A repeat writes its key if that is free | A reader has freed the winner meanwhile, and the key comes back, naming nothing |
| A put that fails frees its object, as other puts do | Its request was executed, and the key names a freed object |

We also expected that a request must not be repeated after its put has given up. The model found that harmless.

## The options
| How a key's own bytes save it again | Outcome |
|---|---|
| Point the key at the new object | Every ref that was handed out stays lost, and "the same ref" is false |
| Ask the old object's steward to replicate it | The steward is often the dead founder, so the put waits a timeout for an heir. Its directory trusts holders that it has not yet found dead |
| Each holder of the new object gives its copy the old id too | No second transfer. But it needs a message of its own, and repeats all that an offer does about spilled, damaged and arriving copies, quotas and drains |
| **Adopt the bytes under the old id here, and place them as primaries** | Chosen. Stewards take copies from anybody already, and demote a surplus only with witnesses |

| How keys are stored | Outcome |
|---|---|
| A row for each key, erased with its object | SQLite takes 14,000 rows a second, so the end of a job with a million keys would stall the catalog for a minute |
| A row for each request | A million single puts make a million rows, and a free must search for its row |
| **A row for each 32 neighbouring numbers of a share** | A free names its rows, and since a dead record is harmless, none needs a tombstone |

| How the keys of an output are written together | Outcome |
|---|---|
| The client lists what is under the output, and then writes | Two runs both see nothing, and mix their files |
| One key for a whole output, which names a manifest | Every reader and every save would have to learn it, and the files would have no keys |
| All pages stay unanswered until the last, so that a reconnection repeats them | The node holds the whole group in its heap, and an older catalog answers them anyway |
| **The catalog keeps each page in memory, and the last one checks and writes them all** | Chosen. After the catalog's restart the worker sends them again. An older node or catalog writes page by page, as it did |

A root, such as an output's key, must have nothing or exactly the group's keys. To fill the gaps of a subset would change an output that an earlier run has confirmed.

## Measurements
These are single runs on three cores of a machine with a load of about 100, so they show proportions and not limits. The first four are from `plasmid bench keys`, with two nodes, two copies and synced commits.

| A job with a million keys of about 25 bytes | Time | The catalog's longest answer to another call meanwhile |
|---|--:|--:|
| One `put_many` | 40 s | 0.98 s |
| `keys` | 3.9 s | 0.02 s |
| Its end, until the last row is swept | 13 s | 0.27 s |
| The catalog's memory | 250 bytes a key | |
| Without syncs: the put with keys, and without | 34 s, 13 s | |
| Without syncs: its save to a directory, and its load | 12 s, 38 s | |

The catalog took 11 µs of CPU time for each key, nearly half of it in the tree of names, whose nodes miss the cache. A B-tree was not tried.

### A takeover
An independent tester (a model) found that with a million keys, a catalog above etcd took 14.9 s to take over, where an empty one took 3.2 s. Calls raised. A standby read the log only once it led, and then built the tree before it served.

| One run each, with a timeout of 10 s | Other calls are answered after | A lookup after |
|---|--:|--:|
| Keys are indexed 16,384 in a round after the start, and only their own calls wait | 10.4 s | 12.0 s |
| **And a standby follows the log** | 3.9 s | 5.5 s |
| No keys | 2.9 s | |

A standby reads each page from its last chunk on, and starts again if that has changed or gone. Otherwise it would mix two histories after etcd is restored. It follows at up to 8 MiB in a tick, so one that has only just started is still slow.

## What it costs
- A put with a key waits for a commit, and raises while the catalog is away.
- A small put of a key's own bytes sends them twice. A large put asks the catalog once more, and if the object's holder has just died, it waits for that verdict.
- A request has at most 4 MiB, so a call with more keys commits in several parts. Only a group commits at once, and the catalog answers nobody meanwhile: 0.8 s for 300,000 keys, in one run on four cores.
- A node that dies between a put and its `FreeUnnamed` leaves an object with no key, until the job ends.
- "The same bytes" means the same size and 64-bit checksum, as everywhere in a ref.

## Wrong guesses
- **That the steward's hearing could be left to chance.** A steward that has found an object lost gives that verdict to the next reader at once. Reports take 2 ms, which is longer than a program takes from its put to its get.
- **That a job which no member has numbered is another cluster's.** The simulator found a node that made a job before it was admitted, and never was. A second `end_job` then raised. The catalog's list of makers now counts too.
- **That a waiting call could rejoin the list that is being walked.** Two such calls kept each other at its end, and the node spun for ever.
