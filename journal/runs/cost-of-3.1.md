# What the fixes of 3.1 cost the main job

2027-01-10. Nothing that these runs can show. 831657b4 and 642eeda2 took turns three times on 32 idle cores, with the defaults: encrypted, and two copies.

    plasmid bench job --profile dense --runs 1
    plasmid bench job --profile crumbs --runs 1
    plasmid bench wave --writes --variant silent --encrypt --runs 1

| Seconds | 831657b4 | 642eeda2 |
|---|--:|--:|
| `dense` cold, until the last worker has the index | 1.94, 1.86, 1.90 | 1.89, 1.95, 1.88 |
| `dense` warm, the last worker | 1.34, 1.34, 1.34 | 1.35, 1.30, 1.27 |
| `crumbs` | 11.81, 11.81, 11.29 | 11.93, 11.61, 11.63 |
| 40 nodes while a rack falls silent | 5.24, 5.24, 5.13 | 5.22, 4.64, 4.40 |
| The same when calm | 4.58, 4.38, 4.46 | 4.55, 5.04, 4.44 |

No call failed. Ranges, saves, shuffles and fsspec do pay, and each of [their entries](../bugs/README.md#ended-in-version-31) has its cost. Those were measured on a busy machine.
