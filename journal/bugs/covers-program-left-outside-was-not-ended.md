# A program that `popen` left outside its cover was not ended at a change

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** `cover.popen(["tail", "-f", "flock.fa"])` ran on after its master had changed. That was a regression. The same tester showed that `timeout 60 make` and six like commands were not known as engines.

**Cause.** A word such as `flock` keeps a program out of the cover's namespace, and only the programs in there got the signals.

**Fix.** `popen` and `run` signal their own child too, and more forms of a command are recognized. The first fix left out `run`, since `subprocess.run` does not name its child. It now starts the child itself. [The choice by words](covers-engine-keeps-stale-results.md) remains a guess.

**Test.** `test_a_program_that_was_left_outside_is_ended_at_a_change`, `test_run_ends_a_program_that_was_left_outside_at_a_change`, `test_an_engine_is_known_behind_other_words`.

**Cost.** None.
