# The documented way to copy a Snakemake input failed for every user but root

Status: fixed.

**How it showed.** An independent tester of the clients ran `cp -rL {input} {output}` as an ordinary user. Snakemake could not write its timestamp into a copied directory, and refused to replace a copied file. The tests run as root, and could not see it.

**Cause.** A dataset's files are read-only, as promised, and `cp` gives a copy its source's mode.

**Fix.** The documents add `chmod -R u+w`. A rule that omits it fails as it does with any read-only input. `--no-preserve=mode` would also drop the executable bits.

**Test.** `test_the_documented_copy_of_an_input_can_be_written`.

**Cost.** None.
