# `plasmid up` ignored a `--config` from its standard input

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** `plasmid up --config /dev/stdin` succeeded, and its nodes had none of the options, not even `encrypt`.

**Cause.** The command passed the name on, and each node read its own standard input, which was empty.

**Fix.** `plasmid up` and `plasmid slurm` refuse a pipe, or the name of one of their descriptors.

**Test.** A case of `test_a_bad_argument_gets_a_plain_sentence`.

**Cost.** None.
