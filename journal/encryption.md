# Nodes shake hands with Noise, and seal their own records

2027-01-10. **Stands.** It replaces [TLS between nodes](tls.md), whose page also has the decisions on secrets and on the default.

## The problem
With TLS, encryption doubled the time of `crumbs` and of `dense`. Probes at 75cb22ab found three causes.
- **Handshakes.** Ours and then TLS's took two round trips. 100 cold nodes used 13 CPU seconds, against 5 in clear text, and a connection kept 30 KB of heap at each end.
- **Records.** OpenSSL's copies and bookkeeping took 0.45 CPU s/GB, and its cipher 0.27. A small frame took two or three `recvmsg` calls.
- **The cipher.** Without AVX-512, as on a Zen 3, OpenSSL leaves VAES unused.

## The design
### The handshake
It is `Noise_NNpsk0_25519_AESGCM_BLAKE2b` of [the Noise specification](https://noiseprotocol.org/noise.html), revision 34. The pre-shared key is a labelled BLAKE2b hash of the secret.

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
AES-256-GCM, from Intel's ipsec-mb where the processor has VAES, and otherwise from OpenSSL. X25519 and BLAKE2b are libsodium's.
