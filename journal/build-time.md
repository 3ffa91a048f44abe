# A folder's sources are compiled together

2027-01-08. **Stands.**

## The problem
A full build of the node, the module, the unit tests and the simulator took 66 minutes of CPU, and 4 min 55 s on 32 cores. That alone used up the five minutes
that `make check` may take, and an edit of one central header cost nearly as much again. `make test` makes four builds.

## The options
CPU seconds for one source, with GCC 12 unless noted. Each is one run on a machine with a load average of 140, so compare them only with each other.

| | `core/reading/gather.cc` | `unit/core/declined_test.cc` |
|---|--:|--:|
| `-O2 -g`, as it was | 20.8 | 38.5 |
| `-O2 -g1` | 15.2 | 28.6 |
| `-O1 -g1` | 13.5 | 25.4 |
| `-O0` | 13.6 | 24.6 |
| `-O1 -g1`, with the standard library, Boost and GoogleMock precompiled | 13.1 | 18.0 |
| Clang 19 at `-O1 -g1`, without and with those precompiled | 12.6, 10.5 | 22.7, 17.7 |
| Parsing alone (`-fsyntax-only`) | 12.3 | 15.4 |

All 20 sources of `src/core` as one unit took 44 s at `-O2 -g1`, as much as three of them alone.

| The whole build | CPU minutes |
|---|--:|
| Each source alone, `-g` | 66 |
| Up to nine sources of a folder together, `-g` | 30 |
| The same with `-g1` | 19 |

## The decision
Up to nine sources of a folder make one unit (`cmake/Unity.cmake`), and the release preset has line numbers but no variables. `clang-tidy` checks the same units, so it gains too.

It costs three things. An edit of one source recompiles its unit, which takes two to four times as long as the source did. Names in anonymous namespaces must differ within a folder, for which
about ten were changed. And a missing `#include` can go unnoticed. `-DCMAKE_UNITY_BUILD=OFF` gives the old build.

## Wrong guesses
- **That precompiled headers would do it.** The time does not go to reading the libraries' headers. It goes to instantiating their containers for our own classes, in our own headers, and again in each source.
- **That the optimizer was the cost.** `-O0` saves a tenth of `-O2 -g1`.
