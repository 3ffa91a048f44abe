# `plasmid run` saved an earlier run's output if the command changed its directory

Status: fixed.

**How it showed.** An independent tester (a model) found it. With `--output OUT=out.txt`, `cd work && sort {IN} >{OUT}` wrote another file, and yesterday's was saved.

**Cause.** An output's path was passed on as it was typed, whereas an input's was absolute.

**Fix.** Both are absolute.

**Test.** `test_an_outputs_path_works_from_any_directory`.

**Cost.** A command that used `{OUT}` as a part of another path must spell the name out.
