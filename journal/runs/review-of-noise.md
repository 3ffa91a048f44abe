# A review of the Noise handshake and its records

2027-01-10. An independent tester (a model) reviewed [the design](../encryption.md), and then the code before it was merged. No cryptographer has read either.
**No flaw was found in the code.** The review was against revision 34 of the specification and the promises of `SECURITY.md`.

## What the design review changed
| Finding | Outcome |
|---|---|
| The design said that the two modes share no key, because `encrypts` is in the prologue. A prologue enters only the hash, and never the chaining key | The plain mode has a protocol name of its own |
| The pre-shared key was the key that older nodes sign with | It is derived with a label |
| ipsec-mb gives the tag that it has computed, and checks nothing | It is compared in constant time, and a call that does nothing fails |
| A recorded Hello now costs a node two X25519 operations for each replay | `SECURITY.md` says so |

## What was checked in the code
| Subject | Why it holds |
|---|---|
| Nonces | One counter for each direction, big-endian, which only grows. What the socket refuses is kept as ciphertext. A Hello for another socket has another ephemeral key, since the same key with another prologue would reuse a nonce |
| Both directions | `Split()` gives two keys, so a record that is reflected fails |
| Forward secrecy | The seed, the ephemeral key, the chaining key and each replaced key are wiped. A point of low order is refused |
| Replay | The acceptor believes nothing before the Proof, which needs its new ephemeral key |
| Reflection | A node refuses its own name as the dialer's. A connection to the catalog is checked for no name, as before |
| Downgrade | `encrypts` and both versions are authenticated. A forged refusal chooses only the wording of an error |
| Truncation | Frames say where they end. A length over 16 KiB fails at once |
| Changes of secret | A secret that is withdrawn between the Hello and the Proof ends that connection too |
| Before authentication | Fixed sizes, and only hashes for a stranger |
| Unauthenticated plaintext | A record's bytes are reported only after its tag has passed. See below |

The review of the code made a `CipherState` impossible to copy, and has sealing notice a library that does nothing. Three later changes were read too:

| Change | Verdict |
|---|---|
| A record is opened straight into its place in the store, which a bad tag wipes | Sound: the tag is computed over a private buffer, and nobody reads that place before it is reported. But it **narrows a promise.** `SECURITY.md` said that no altered byte reaches the store, and now says that none stays there or is shown to a reader |
| X25519 from lib25519 | Sound. A shared secret of zeros is still refused |
| SHA-256 in place of BLAKE2b | Sound. The proxy below was run again |

## What was run
| Test | Result |
|---|---|
| A proxy that has the secret, written from `docs/protocol.md` on PyPI's `noiseprotocol`, between two nodes and their catalog. It plays both roles, and cuts records and packets at random | 920 MB arrived whole, with a `Rekey()` at each end |
| The three engines, at every length from 0 to 16,384, in place and not, with unmapped pages on both sides, and with a flipped bit | 98,310 cases agreed |
| ipsec-mb's AVX2 objects, which are called past its own check for GFNI | The disassembly has no GFNI and no EVEX instruction. No Zen 3 was tried |
| The project's tests of encryption and of strangers | 82 of 83 passed. See below |

The one failure was `test_a_relay_that_meddles_with_every_connection_gives_an_error`, whose get waited for its whole `10 T`. A reader gives up after a number of fruitless connections, and not after a time.
The four cores then also had two promise checks and several compilers. Under that load, 1 of 20 cases failed with Noise, and 3 of 5 with TLS.
