# Nodes shake hands with Noise, and seal their own records

2027-01-10. **Stands.** It replaces [TLS between nodes](tls.md), whose page also has the decisions on secrets and on the default.

## The problem
With TLS, encryption doubled the time of `crumbs` and of `dense`. Probes at 75cb22ab found three causes.
- **Handshakes.** Ours and then TLS's took two round trips. 100 cold nodes used 13 CPU seconds, against 5 in clear text, and a connection kept 30 KB of heap at each end.
- **Records.** OpenSSL's copies and bookkeeping took 0.45 CPU s/GB, and its cipher 0.27. A small frame took two or three `recvmsg` calls.
- **The cipher.** Without AVX-512, as on a Zen 3, OpenSSL leaves VAES unused.

## What it gained
Medians and ranges of three alternating runs on 32 idle cores of a Zen 3, which has VAES but no AVX-512. TLS is eb13fd06. Noise is f3f62333 with the prefetch and lib25519, and still with BLAKE2b.

| | TLS | Noise | Clear text | Goal |
|---|--:|--:|--:|---|
| `links --cases pair`, Gbit/s | 35 (35-36) | **61** (60-67) | 98 (82-109) | 0.9 of the floor. **Missed:** 0.69 |
| Its CPU s/GB | 1.97 (1.95-2.00) | **1.06** (0.98-1.11) | 0.59 (0.55-0.65) | 1.2 times the floor. **Missed:** 1.26 |
| 100 cold nodes on 8 cores, nodes' CPU s | 9.6 (9.5-9.7) | **4.4** (4.4-4.5) | 3.15 (3.0-3.3) before, 3.34 (3.2-3.4) after | 1.6 times clear text. Met: 1.32 |
| `crumbs --nodes 300 --arguments 2000` with the defaults, s | 6.4 (6.2-6.5) | **3.8** (3.8-3.9) | | |
| Its nodes' CPU s | 192 (186-193) | **111** (110-112) | | |

The floor is a bare program that moves 3 GB over six connections with the same cipher, and checks each block: 88 Gbit/s (74-91) at 0.84 CPU s/GB (0.82-0.98). It has no ramp, whereas a node adds threads and connections during a transfer that lasts 0.4 s.
The cold nodes are `job --profile wide --mode cold --nodes 100 --scale 0.002 --arguments 150 --rate none --no-job`.
On 60 nodes, `crumbs` made 40,260 sends and 33,536 `recvmsg` calls, so a frame takes one of each at most.
A connection that has carried an object leaves 8.6 KiB of private memory at each end, against 8.2 in clear text (60 nodes, one run).

**What is left of a cold connection** is about 27 system calls for both ends, of which nine set options, and two more wakeups. In `crumbs` on 96 nodes, the calls that could be saved (`TCP_INFO`, and the probe for a spare descriptor) are 1% of the nodes' time, so they stay.
About an eighth more connections are made than there are pairs, since both ends may dial at once.

## The design
### The handshake
It is `Noise_NNpsk0_25519_AESGCM_SHA256` of [the Noise specification](https://noiseprotocol.org/noise.html), revision 34. It is our own code on libraries' primitives. The pre-shared key is a labelled BLAKE2b hash of the secret.

| Message | Bytes | In clear text | Noise |
|---|--:|---|---|
| Hello | 116 | The prologue: magic, version, `encrypts`, purpose, both names, oldest version, source address, both terms, cluster | `psk, e`, with an empty payload |
| Answer | 64 | Magic, and a refusal or zero | `e, ee`, with the acceptor's version and how long it has listened |
| Proof | 16 | | The dialer's first transport message, which is empty. It shares a packet with the first frame |

- **The Hello can be replayed,** as the specification says of `psk0`. So it carries no data, and the acceptor believes nothing before the Proof, which needs the new shared secret. A replay costs the acceptor two X25519 operations. A stranger costs it only hashes.
- **Ephemeral keys are never reused.** Each comes from 32 new random bytes. A dialer whose socket is replaced before it has sent anything makes a new Hello. Its key is a hash of those bytes and the prologue, so no key seals two Hellos.
- **Several secrets.** The acceptor tries each of its keys on the Hello's tag.
- **Versions.** The Hello has the dialer's version and the oldest that it still speaks. The acceptor goes on if its own range overlaps, and answers with its version. Both are authenticated, so neither can be lowered on the way.
  A refusal is not authenticated, and decides only the wording of an error. Its first eight bytes, and a Hello's, are the same in all versions.
- **`--no-encrypt`** runs the same code with no X25519: an "ephemeral key" is a random nonce, and the exchange gives zeros. That is no longer Noise. It is a challenge and response under the pre-shared key, which Noise mixes with both nonces. It has a protocol name of its own, so the two modes share no key.

### Records
    length (2 bytes) | its complement (2) | up to 16 KiB of ciphertext | tag (16)

A record is a Noise transport message. Its nonce is its number in its direction, so one that is replayed, dropped or reordered fails. GCM's tag covers the length. The complement only makes accidental damage fail at once, instead of leaving the reader to wait.
Each direction calls Noise's `Rekey()` after every 65,536 messages, with no message of its own. As with TLS here, the end of a connection is not authenticated: frames say where they end.

- **Sending** seals straight from the store into a buffer of the thread's, and makes one `send` for a batch. What the socket refuses is kept as ciphertext. Nothing is sealed twice.
- **Receiving** takes a batch with one `recvmsg`, and opens each whole record straight into its place, if it fits there. Nobody reads that place until the tag has been checked and the bytes reported. The first failure wipes the place, and ends the connection.
- A connection keeps two keys and two counters. AES's tables are made again for each batch, in 0.15 µs.

### The cipher
AES-256-GCM comes from Intel's ipsec-mb where the processor has VAES, and otherwise from OpenSSL. All figures from here on are from a busy Zen 5, unless they say otherwise. Compare them only within a table.

| To seal, with a 256-bit key | 100 bytes, ns | In cache, CPU s/GB | From the store | |
|---|--:|--:|--:|---|
| OpenSSL 3.0 | 406 | 0.55 | 0.63 | The fallback. 3.5 uses VAES only with AVX-512 |
| libgcrypt 1.10 | 257 | 0.33 | 0.55 | LGPL, in a static wheel |
| ipsec-mb, AVX2 without VAES | 71 | 0.34 | 0.36 | Not used: it would be a fourth engine to test |
| **ipsec-mb, VAES with AVX2** | 56 | 0.14 | 0.24 | With a 128-bit key, 0.13 and 0.23. Noise has only 256 |
| **ipsec-mb, VAES with AVX-512** | 34 | 0.11 | 0.22 | With a 128-bit key, 0.10 and 0.22 |

Earlier probes gave BoringSSL 0.15 without AVX-512, against ipsec-mb's 0.10, and AEGIS 0.07. Neither is in Debian, and AEGIS is not among Noise's ciphers.

- **The library's own dispatch would not use VAES on a Zen 3,** since it also asks for GFNI. The disassembly of its GCM has no such instruction, so we call the functions directly. That also links under 0.5 MB of its 13.
- Its AVX2 code ends without `vzeroupper`, so we add one. It computes a tag but does not compare it, and answers a bad argument by doing nothing, so both calls check that the tag was written.
- Debian 12's version 1.3 lacks the AVX2 code. CMake fetches Debian 13's static archive, so `make`, `pip install`, the wheel and the sanitizers all get it. That replaces the fetching of OpenSSL 3.5.

### X25519 and the hash
| µs for one end | Key pair | Exchange |
|---|--:|--:|
| libsodium 1.0.18, the fallback | 43 to 61 | 62 to 70 |
| OpenSSL 3.0 | 61 | 64 |
| **lib25519** | 10 | 35 |

In `crumbs` on 96 nodes, the handshake's cryptography went from 8.7% of the nodes' CPU time to 5.5%. Reusing ephemeral keys would save the key pairs, now 1.5%. Noise forbids it, and an acceptor that did it could have whole connections replayed to it.

The first version hashed with BLAKE2b, and made cold nodes 6% dearer in clear text. Noise takes 68 compressions at each end, where the old handshake took ten. SHA-256 on the processor's instructions brought both ends from 25 or 30 µs to 11.
That takes OpenSSL's deprecated `SHA256_Init`, which allocates nothing. Linked by Zig, as in the wheel, it first took 35 to 43 µs: OpenSSL examines the processor from an `.init` section, which that program never runs. So we start OpenSSL ourselves.

## The options for records
| CPU s/GB with AVX2, one thread, records of 16 KiB | |
|---|--:|
| Open in the buffer, check, then copy to the store (9df97a12) | 0.28 |
| **Open into the store** | 0.19 |
| Copy from the store, then seal | 0.27 |
| **Seal from the store** | 0.23 |

Opening into the store costs a sentence of the security policy: altered bytes are in an unreported block for some microseconds, until the tag fails and they are wiped. Workers could map that block, but are trusted.

**Small objects made the cipher wait for memory.** In `crumbs` it took 1 s/GB, and most samples fell on one load. We infer that its loads lie too far apart for their misses to overlap.

| To seal from cold memory with AVX2, CPU s/GB | Scattered 1.5 KB | Scattered 6 KB | A stream |
|---|--:|--:|--:|
| As it is | 1.55 | 0.65 | 0.43 |
| Copied first | 0.95 | 0.59 | 0.49 |
| Prefetched to the first cache | 1.12 | 0.57 | 0.42 |
| **Prefetched to the second** | 0.82 | 0.47 | 0.41 |

In nodes the gain is within the noise: 1.06 against 1.09 s/GB for the pair on the Zen 3, and 8.8% against 8.2% of `crumbs`' profile.

## What gained nothing
| Tried | Result |
|---|---|
| Records of 60 KiB, or records aligned to cache lines | Within 5% in one thread. Longer ones would also hide a slow peer's progress for longer |
| Batches of 128 or 768 KiB instead of 256; reads of 96 KiB; 512 KiB unsent on a stripe instead of 4 MiB | The pair on the Zen 3: 58 to 63 Gbit/s at 1.07 to 1.10 s/GB, against 61 at 1.06 |
| The program's text in huge pages. Trivial functions rank high in `crumbs`' profile, as if each page of code cost a TLB miss | 109 CPU s against 111 on the Zen 3 |
| Reading ahead in clear text too, for one `recvmsg` a frame | Not built: clear payload is promised to go from the socket straight to the store |

## Wrong guesses
- **That a field in the prologue separates keys.** Noise mixes the prologue only into the hash. An independent reviewer (a model) saw that in the design, and `--no-encrypt` got a protocol name of its own.
  The reviewer then wrote a peer on PyPI's `noiseprotocol` from [the protocol's page](../docs/protocol.md#handshake) alone, which passed 920 MB through changes of key.
- **That a connection should keep its AES tables.** They are 1.3 KB for each direction, and are made in about the time of one cache miss.
- **That copying before sealing helps,** as a probe had found with OpenSSL. With ipsec-mb the pair took 1.12 s/GB with the copy, and 1.06 without.
