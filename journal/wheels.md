# The wheel is linked statically for glibc 2.28, with Zig as its compiler

2027-01-04, revisited on 2027-01-05. **Stands.** The first design is the first option below.

## The problem
Clusters often run Rocky Linux 8 or 9, with glibc 2.28 or 2.34, and their nodes have no compiler. The first wheel needed Debian 12's
libstdc++ (`GLIBCXX_3.4.30`), which neither has. It had no manylinux tag, and it carried four libraries without their licences.
We also want to build with nothing but Debian's packages and PyPI, which rules out the manylinux container images.

## The options
| Option | Oldest system that it runs on | What it costs |
|---|---|---|
| Pack the ordinary build, with its shared libraries in `libexec/plasmid` (c6586bb) | Debian 12 | Nothing to compile: its test took 4 s |
| Let `auditwheel` graft the shared libraries in | Debian 12 | Not built. It puts a Python script in the place of the native command |
| GCC, with libstdc++ linked statically | glibc 2.34 at best | Not built. Debian's libsodium, spdlog and OpenSSL ask for symbols of 2.33 and 2.34, and its libstdc++ for one of 2.36 |
| Zig from PyPI, with libc++ and Debian's static archives | glibc 2.28 | A second compiler of 440 MB, and a second build of 6 to 9 CPU minutes |

An archive, unlike a shared library, has no symbol versions until it is linked. So Debian's archives of libsodium, xxHash and
OpenSSL link against Zig's model of glibc 2.28 as they are.

## The decision
Zig builds the wheel. `auditwheel` then has nothing to graft, and only checks and tags the wheel. The search paths for carried libraries are gone.

The wheel no longer holds the very binaries that `make test` tests, so `tests/cluster/project/test_wheel.py` checks where the two could
differ. They are equally fast within the noise of a busy machine. Three interleaved rounds, each the median of three runs:

| `plasmid bench` | GCC | The wheel |
|---|---|---|
| `links --cases pair --size 1GB`, nodes' CPU s/GB | 0.35, 0.34, 0.35 | 0.34, 0.34, 0.34 |
| The same, Gbit/s | 21.8, 27.1, 22.6 | 23.6, 29.9, 23.0 |
| `links --cases uneven-in --size 1GB`, Gbit/s | 20.4, 40.0, 21.0 | 21.9, 26.6, 23.1 |
| `job --profile crumbs --nodes 24`, seconds | 0.46, 0.20, 0.42 | 0.40, 0.40, 0.33 |

Once, the cluster tests other than those of the benchmarks were run on the wheel's node and module: 801 passed and 13 were skipped.
The wheel also ran a small encrypted cluster as `nobody`, in a minimal Debian 12 without a compiler. The oldest glibc is checked from the symbols
that the binaries need. The wheel has not been run on a machine with glibc 2.28.

## A newer OpenSSL
2027-01-08. **Replaced** by [ipsec-mb](encryption.md#the-cipher), which is fetched in the same way. Debian 12's OpenSSL 3.0 has no AES-GCM for VAES, and encryption is now the default. The wheel takes the static archives of 3.5 from Debian 13 instead.
This change alone, before TLS records were batched, for an encrypted get of 1 GB between two nodes on loopback, in interleaved runs on a busy machine:

| Node | GB/s | CPU s/GB, both nodes |
|---|---|---|
| GCC, OpenSSL 3.0 | 1.22, 1.00, 1.13 | 1.51, 1.78, 1.55 |
| The wheel, OpenSSL 3.5 | 1.52, 1.76, 1.65 | 1.15, 1.02, 1.05 |

apt fetches the archives in two seconds and checks their signature, and Debian keeps them patched. They need zlib, Zstandard, and one function of glibc 2.38, which is `strtol` by another name.
Two other sources were not built. Compiling OpenSSL would add minutes to each cold build, and conda-forge's would need a second package manager.
A build from source keeps the system's library, so that the system's updates reach it.

## Wrong guesses
- **That xxHash rules out static linking.** Only Debian's shared xxHash picks its vector instructions at run time. But the header can
  be compiled once for each instruction set, and choosing among the three takes five lines.
- **That `auditwheel`'s approval means that the wheel loads.** The module called `gettid`, which came with glibc 2.30. A module may
  have undefined symbols, so the link succeeded, and a symbol without a version escapes the audit. The test now looks for such symbols.
- **That the same source behaves the same.** With the wheel's module, Python crashed at exit if a daemon thread was inside a call.
  glibc unwinds such a thread with libgcc_s, and the module read its frames with Zig's unwinder. One of 325 cluster tests showed it
  when they were run against the wheel. The module now uses libgcc_s.
