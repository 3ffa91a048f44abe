# Runs: a small get on full links

These belong to [the record on windows](../windows.md). Each figure is one run of `plasmid bench waits --cases busy` on an idle 32-core EPYC virtual machine, with the constants set
from the environment in a throwaway build. A star marks `--threads 1`. A *round* is how much payload a node reads before it acts and polls again. Sockets that bring only messages are read first.

| Block, KiB | Fewest blocks in flight | Slack, ms | Round, KiB | A get's p99, ms | `rack`, time / wire limit |
|---|---|---|---|---|---|
| 480 | 12 | 3 | all | 13.0, 13.1, 13.4, 13.3 | 1.19, 1.19, 1.19, 1.17 |
| 480 | 12 | 8 | all | 16.5* | 1.24 |
| 240 | 12 | 3 | all | 10.6* | 1.23 |
| 120 | 12 | 3 | all | 10.2* | 1.26 |
| 120 | 12 | 3 | 200 | 8.2, 8.6 | 1.44, 1.22 |
| 120 | 12 | 1 | all | 5.8* | 1.31 |
| 120 | 12 | 1.5 sending, 0.5 receiving | all | 5.9* | 1.25 |
| 120 | 12 | 0.5 sending, 1.5 receiving | all | 5.7* | 1.31 |
| 120 | 12 | 0.5 | all | 5.7*, 5.1 | 1.21, 1.18 |
| **120** | **12** | **0.5** | **200** | 4.7*, 4.9, 4.8 | 1.17, 1.14, 1.18 |
| 120 | 8 | 0.25 | 200 | 4.0 | 1.24 |
| 60 | 12 | 0.5 | all | 4.8* | 1.30 |
| 180 | 8 | 0.3 | 200 | 5.2, 4.1 | 1.14, 1.17 |
| 240 | 12 | 0.5 | all | 6.2* | 1.23 |
| 240 | 8 | 0.5 | all | 6.3* | 1.15 |
| 240 | 8 | 0.5 | 200 | 5.0, 5.3 | 1.16, 1.12 |
| 240 | 6 | 1 sending, 0.5 receiving | 200 | 4.8 | 1.15 |
| 480 | 6 | 0.5 | 200 | 5.7 | 1.24 |
