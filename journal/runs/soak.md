# The long runs for version 1.0

The stages of `make soak` ran once on the source of e5dea2e, and found no fault in the system. **The datasets fuzzer had only 2.3 of its 10 million inputs**, and one test failed because its own assertion was wrong.
The [simulator's](simulator.md) seeds were a separate run. The limit on a connection's unacknowledged payload, in `src/transfer/flow/sender.cc`, came after e5dea2e. Of these runs it has had only the core fuzzer's 41,000 saved inputs, which passed at 771f916.

The stages ran side by side on 2027-01-05, on 32 shared cores with a load average of 25 to 120. Their times say how long to allow, and are no benchmark.

| Command | Result | Minutes |
|---|---|---|
| `tools/plant_bugs.py --jobs 2` | 75 of 75 caught; no failure with nothing planted | 28 |
| `tools/fuzz.sh 10000000 5 core` | 10.0 million inputs, no failure | 62 |
| `tools/fuzz.sh 10000000 4 datasets` | 2.3 million inputs, no failure; stopped for want of time | 62 |
| `tools/fuzz.sh 10000000 1` for the other seven | 10 million inputs each, no failure | 42 |
| `tools/sanitize.sh whole 7`, ASan and UBSan | 1,020 passed, 15 skipped, no report | 5 |
| the same, TSan | 1,019 passed, 15 skipped, [1 failed](#a-test-took-all-traffic-for-the-victims), no report | 5 |
| the same, the Python module | 128 passed, no report | 0.5 |
| `make soak-install` | 5 passed: `pip install` from the source, and 240 faults under datasets | 8 |

As cores came free, three more processes joined the core fuzzer's corpus, and four the datasets fuzzer's. The counts are sums over all processes, and include the inputs that each took from the shared corpus.
One process tries 500 to 800 inputs a second in the core fuzzer, and 170 to 260 in the datasets fuzzer, whose 10 million therefore need 11 hours of CPU or more.

## Faults
Each command is `plasmid bench faults --parallel 4`, with `--timeout` at 2 s. No round broke a promise.

| Options | Faults | Calls | Slowest `OwnerDied` | Slowest `ObjectLost` | Hosts stalled | Minutes |
|---|---|---|---|---|---|---|
| `--rounds 36` | 2,501 | 2,089,896 | 1.83 s | 1.81 s | 28% | 15 |
| `--rounds 18 --scarce` | 1,282 | 1,156,176 | 1.80 s | 1.80 s | 0.1% | 7 |
| `--rounds 12 --bad-disks` | 843 | 751,485 | 1.80 s | 1.80 s | 6% | 5 |

The first row says little about deadlines. Its hosts waited for a core for 28% of the time, that time is taken off every wait, and 156 failed objects took a stall to explain.

## What the runs before e5dea2e found
The cluster tests ran six times in full and once under ASan, on commits from add3ed6 to 6c19ab8.

- [A probe link never opened across a long queue](bugs-found.md#a-probe-link-never-opened-across-a-long-queue), which gave a false `OwnerDied`.
- The core fuzzer reached the null dereference in `Detector::probe_now` after 240,000 inputs in one process. A reader had already found it, and the input passes since 080f5bc.
- Four tests that run nodes as other users always failed under ASan, because those nodes could not enter the directory for sanitizer reports. Every user can now write there.

### A test took all traffic for the victims'
`test_a_fault_keeps_the_index_from_its_victims_alone` required a run with a fault to move under 97% of the workload's bytes. It failed at 99% under ASan and at 102% under TSan.
On its links of 5 Mbit/s even a clean run moves 104% to 117%, so the healthy nodes' excess hid what the victim lacked. Since 3ba7bee the test reads each victim's own traffic.
