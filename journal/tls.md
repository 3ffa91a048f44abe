# TLS follows the existing handshake, and a secret changes in three reloads

2027-01-05, built in 76335fc. TLS missed its goal for speed, and is **replaced** by [Noise and records of our own](encryption.md). The rules for secrets and [the default](#the-default) stand.

## The problem
Human genomes may not travel in the clear, and [the security review](runs/security-review.md) had noted that traffic was neither encrypted nor signed after the handshake. A node also could not learn of a new machine or a new secret without a restart, which empties it.

## The options
The figures are from 76335fc and the commits just after it, on a shared machine of 32 cores. CPU times are good to about 10%, and wall times are upper bounds.

### Where TLS begins
| Option | For | Against |
|---|---|---|
| TLS from the first byte, with the names and the version in the key's identity (not built) | One round trip fewer | Each stranger reaches OpenSSL's parser and takes 14 KB or more. A node with another version or the other setting of `--encrypt` sees only garbage |
| **TLS after our own handshake** (Hello, Answer and Proof) | Strangers, refusals and several secrets work as they do without encryption. The key covers all that the Proof covers | A second round trip |

### Cheaper records
One thread sent 1 GB to itself over loopback. These are the median CPU seconds for both ends, over five interleaved runs. AES-GCM alone takes 0.46. Each variant was one line, so none was committed.

| As built | Buffers never released | 64 KiB read buffer | Both, with 128 KiB | No `TCP_CORK` |
|---|---|---|---|---|
| 0.86 | 0.87 | 0.87 | 0.92 | 0.87 |

We could not try kernel TLS. Our kernel has no `tls` module (`TCP_ULP` gives `ENOENT`), and we did not add code that we could not test.

## The decision
The TLS handshake runs in the `Greeter`, so a link never has a state in which it cannot send. Surveys use the same `Connection`. A handshake costs 0.35 ms of CPU for both ends, of which X25519 is about half, and leaves 14 KB at each end.

The smallest buffers stay: a connection holds 17 KiB for a direction only in the middle of a record. `TCP_CORK` stays for real links, where each record would otherwise end in a short packet.

Every line of the secret file is a key, so a short line, a binary file or a PEM header spoils the whole file, rather than being skipped or accepted. A reload runs on its own thread, since DNS may hang. It does not read a pipe again, because the Slurm recipe gives `--peers` as one.

| `plasmid bench` | Plain | `--encrypt` |
|---|---|---|
| `job --profile rack --nodes 12 --mode cold`, times the wire limit, on the quietest occasion | 1.04, 1.05, 1.07 | 1.28, 1.32, 1.38 |
| The same, nodes' CPU seconds for each GB | 0.93 | 1.7 to 1.9 |
| `job --profile wide --mode cold --scale 0.6`, nodes' CPU seconds (one run each, on a saturated machine) | 60 | 231 |
| `incast --inflight 16MiB`, 300 senders pushing: growth of private memory | 3.6 MiB | 9.3 MiB |
| The same, with the socket queues | 7.1 MiB | 14.0 MiB |

**No run has met the goal of 1.25 times the [wire limit](README.md#terms) on `rack`.** Twelve encrypting nodes need about 23 cores at that speed, and the machine never had so many free for long. With all cores taken by others, the same runs took up to 5.1 times the limit, and plain ones 1.8.

The table predates the rule that [starts more threads at 2.7 GB/s](io-threads.md). One encrypting thread never reaches that rate, so `rack` then took 1.64 to 1.80, or 1.31 to 1.38 with `--threads 3`. An encrypted byte now counts four times.
After that, `rack` took 1.45 at best on a saturated machine, and 1.62 to 1.67 in [the later runs](runs/2027-01-05.md).

Withdrawing a secret closes all of a node's connections at once. No call failed when 12 nodes did so in the middle of `rack` (at half scale and 2 Gbit/s), but the broadcast took 15 to 25 s instead of 7 s. A swarm recovers badly from losing all its links, and we have not traced why.

## Batches of records
Since 7acc2dab, OpenSSL reads and writes through a BIO of ours, `TlsSocket`, which moves 192 KiB of records in one system call, and `TCP_CORK` has gone. The buffers belong to the thread. OpenSSL's own buffering BIO
would take 512 KiB for each connection, or 300 MiB with 600 peers. A connection holds only what its socket refused, which is payload under the budget.

| 3 GB between two nodes, single runs of `plasmid bench links --cases pair --encrypt` | Gbit/s | CPU s/GB |
|---|--:|--:|
| A system call for each record (ten cores of a busy machine) | 8.5 | 1.66 |
| Batches (an idle machine) | 11.1 | 1.38 |
| Batches and OpenSSL 3.5, which uses VAES (three busy cores) | 13.1 | 0.61 |
| Batches and [stripes](connections.md) (the idle machine) | 34 to 40 | 1.8 to 2.0 |

The machines differ, and plain transfers were also 30% faster on the idle one. So **these runs show no gain from batches alone,** though a throwaway patch had gained half. The newer OpenSSL matters far more.

## Threads that waited for each other
With several threads, a tenth of an encrypted pair's time was in `futex`. OpenSSL 3.5 allocated a buffer for each record, though we had cleared `SSL_MODE_RELEASE_BUFFERS` for the batch, and a node has one heap with one lock.
Each thread now keeps one such buffer. A connection's own lock is taken for a record instead of a batch, and is not held during `send`.

| `plasmid bench links --cases pair --encrypt`, OpenSSL 3.5, ten cores of a busy Zen 5 | Gbit/s | CPU s/GB |
|---|---|--:|
| A lock for each batch | 51 | 1.02 |
| **A lock for each record** | 56, 49 | 1.02 |
| **and a buffer for each thread** | 75, 64 | 0.88 |
| and OpenSSL reads exactly one record at a time, so that it moves no remainder (as in the second row too) | 66, 69 | 0.90 |
| That, with batches of 112 or 240 KiB instead of 192 | 67, 65 and 66, 71 | 0.92 and 0.88 |

[Bare encrypted streams](fast-links.md#what-bounds-the-rest) would also miss the goal for `rack` on the benchmark's machine.

## The newer OpenSSL in a build from source
`make` used Debian 12's OpenSSL 3.0, whose `libcrypto` had 34% of the samples in an encrypted `rack`. With 3.5 the cipher has 10%. Since d6abda1c, `make` links 3.5 if the processor has VAES and AVX-512.
Without AVX-512, as on a Zen 3, neither version uses VAES, so the system's stays. The cost is a copy that `apt` does not update.

| `rack --nodes 9 --scale 0.4 --encrypt`, cold, on ten cores of a busy Zen 5. The runs did not alternate | Over the wire limit | Nodes' CPU s |
|---|---|---|
| OpenSSL 3.0 | 1.92 | 18.3 |
| **OpenSSL 3.5** | 1.49 | 14.3 |
| 3.5, and no stripes | 1.28 | 12.4 |
| 3.5, and one thread | 1.37 | 11.4 |
| **3.5, [stripes from 4.2 Gbit/s](fast-links.md#a-third-race), and each thread also keeps a record's small allocation** | 1.29, 1.36, 1.40 | 11.8, 12.3, 12.3 |
| Without encryption | 1.11 | 10.3 |

The heap and its lock had about 4% of the samples. We have no figure for the small allocation alone. Its first version made every encrypted `rack` fail.
We infer that OpenSSL freed a thread's state after the thread's cache had been destroyed, since the failures ended once the cache allowed for that. That version also skipped reads of a drained socket, which we dropped.

**The roofline.** `rack` moves about 49 GB, and its limit is 2.6 s. So 1.15 on 32 cores allows 1.95 CPU s/GB. On the Zen 3, bare encrypted streams take 1.9, and we take about 2.7, of which the plain path is 1.45. The goal is missed.

## Against version 1.1
Encrypted `rack` had once taken 1.57 times its limit on e183981d, and 1.87 on c067aef4, in runs that did not alternate. **That was no regression.** These runs alternated on 32 idle cores of a Zen 3, with one harness and OpenSSL 3.0.

| `rack --scale 0.5 --encrypt`, cold | Over the wire limit | CPU s |
|---|---|---|
| e183981d | 3.84, 2.59, 3.52 | 124, 94, 116 |
| **ac720bc9** | 1.92, 1.90, 1.92 | 68, 68, 68 |
| e183981d with `--threads 1` | 3.24, 2.98, 3.08 | 69, 64, 65 |
| ac720bc9 with `--threads 1` | 2.56, 2.39, 2.27 | 51, 48, 46 |

[A later race](fast-links.md#a-fourth-race) has the profile, and two attempts at cheaper copies that gained nothing.

## The default
Version 1 left encryption off because of its cost, and [patients' data then travelled in clear text](bugs/node-clear-text-by-default.md) beside Dask's TLS. None of the rejected options was built.

| A node encrypts | For | Against |
|---|---|---|
| whenever it has a secret | One rule, and no default differs from another | `up` and `LocalCluster` have a secret, and would pay twice the CPU time against a listener who must be root already |
| on each connection that leaves the machine | A node on loopback mixes with any other | Proxies and address translation hide where a connection goes, and a worker could not ask whether its node encrypts |
| **if it listens or is named beyond loopback** | The setting is known at the start, and both ends sign it | A node on loopback and one beyond it refuse each other until one has a flag. The error names both flags |

The benchmarks pass `--no-encrypt` unless they are given `--encrypt`, and say so, since the wire limit and the other systems are measured in clear text.

## Wrong guesses
- **That CLI11 leaves an `optional<bool>` empty if its flag is absent.** It takes the type for a counter and sets it to zero, which turned the new default off. The test that records the link caught that.
- **That a system call and a `malloc` for each record would matter.** They do not, beside the cipher and the copies.
- **That both handshakes could share one time limit.** On a saturated machine, two of three encrypted runs of `wide` failed with `NodeUnreachable`. TLS now has its own limit, after which one run passed. That is too few to call it proved.
- **That OpenSSL changes its keys by itself.** It does not, and AES-GCM's limit for one key is five minutes of a 10 Gbit/s link.
