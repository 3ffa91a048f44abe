# A wheel that needs no libraries

The command and the module link fmt, spdlog, libsodium and xxHash, and a compute node may have none of them. Linking them in was
ruled out by xxHash, whose vector instructions are chosen at run time only in the shared library. `auditwheel` was not tried:
it puts a Python script in the place of a native command. So the wheel carries the libraries, and both programs look for them
relative to where they are.

- They went first in `PREFIX/lib/plasmid`, which `pip install --target` leaves out. `libexec/plasmid` works for that, for
  `--user` and for a virtual environment, each tried as `nobody` in a minimal Debian 12 from `debootstrap`.
- `make wheel` first compiled everything again: 106 s, and 375 CPU seconds. It now packs the build that `make` left, so the
  wheel holds the programs that were tested, and its test takes 4 s. `pip install .` compiles, and then packs in the same way.
