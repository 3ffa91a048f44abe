# The fuzzers with fresh seeds, for version 1.1

**They found one bug, twice:** [a pong with an absurd time overflowed a subtraction](../bugs/transfer-forged-pong-overflowed.md). Both times it came within 7,000 inputs, so `make test` could have met it. No run failed after its fix.

`make test` gives each fuzzer 20,000 inputs from one seed, but any change to the code changes those inputs. So these runs each began with an empty corpus and a random seed, and otherwise had the options of `tools/fuzz.sh`.
Most runs of `core` and `datasets` had 20,000 inputs, and some up to 200,000 or 500 s. The other fuzzers had 100,000 in each run.

They ran on 2027-01-06, on three shared cores. The fuzzers were built again four times as fixes came in, from 50a00568 to 2d756c7e, so the last of those commits had only a few minutes.

| Fuzzer | Runs | Inputs | Minutes | Failures |
|---|---|---|---|---|
| `core` | 60 | 2,416,282 | 97 | 2 |
| `datasets` | 47 | 1,123,059 | 130 | 0 |
| `directory` | 25 | 2,500,000 | 7 | 0 |
| `frame` | 25 | 2,500,000 | 6 | 0 |
| `handshake` | 25 | 2,500,000 | 0 | 0 |
| `inbox` | 25 | 2,500,000 | 6 | 0 |
| `manifest` | 25 | 2,500,000 | 0 | 0 |
| `ref` | 25 | 2,500,000 | 0 | 0 |
| `units` | 25 | 2,500,000 | 0 | 0 |

With the seed of `make test`, all nine passed at 7520aec8, and `core`, `datasets` and `directory` at 2d756c7e.

## The sanitizers
`make soak-sanitized` passed at b991199e, with no report: 1,619 cluster tests under ASan and UBSan, the same under TSan, and 141 with the Python module under ASan.
