# What the catalog and the new drains cost the main job

2027-01-10. Nothing that these runs can show. They alternate 75cb22ab with 39ac319c on 32 idle cores of an AMD EPYC, encrypted and with two copies. Each has new data, and checks every byte.
The catalog syncs its directory, and has a host of its own.

    plasmid bench job --profile PROFILE --mode MODE --runs 1 --in-job 2 --encrypt

| Seconds, in the order of the runs | 75cb22ab | 39ac319c |
|---|---|---|
| `dense`, cold | 3.18, 2.85, 3.03 | 3.04, 2.71, 2.59 |
| `cohort`, warm | 8.27, 7.11, 6.53 | 7.74, 6.62, 6.32 |
| `crumbs`, warm | 33.7, 30.0, 28.1 | 31.1, 28.0, 26.0 |

The new version is ahead in each pair. But it always ran second, and both grew faster from run to run by about as much, so we claim no gain.
