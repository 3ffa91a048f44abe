# A tilde in a node's options was taken for a directory's name

Status: fixed.

**Who found it.** A review (by a model).

**How it showed.** With `spill-dir = "~/x"` in `--config`, a node made a directory named `~` in its working directory, and spilled to whatever disk that was on.

**Cause.** No shell expands a tilde in a file, or after `--spill-dir=`.

**Fix.** The node expands `~/` in its four options that are paths, and refuses any other tilde at their start.

**Test.** `test_a_tilde_in_a_config_file_is_the_home_directory`.

**Cost.** None.
