# `plasmid run` saved an earlier run's output if the command changed its directory

Status: fixed.

**How it showed.** An independent tester (a model) found it. With `--output OUT=out.txt`, `cd work && sort {IN} >{OUT}` wrote another file, and yesterday's was saved.

**Cause.** An output's path was passed on as it was typed, whereas an input's was absolute.

**Fix.** Both are absolute, unless the placeholder follows a slash, or a shell would split the working directory's name. The output then stays as it was typed, and is refused unless the command has written it.

**Test.** `test_an_outputs_path_works_from_any_directory`, `test_an_outputs_path_may_be_a_part_of_another`, `test_a_shell_is_given_no_directorys_name_to_split`.

**Cost.** A container that has the working directory under another name must be given the output's name itself.

**What failed.** The first fix (00c7ef5a) made every output absolute. In a directory `cohort 2`, an independent tester (a model) saw `>{OUT}` overwrite the file `cohort` beside it.
