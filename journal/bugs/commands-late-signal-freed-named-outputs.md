# A signal just after `plasmid run` had given the names freed the outputs

Status: fixed.

**How it showed.** An independent tester of the operators' tools found it. SIGTERM came just after the `--names` file had appeared. The file stayed, but each name in it gave `ObjectFreed`. So it did in 5 of 113 runs with a signal at a random moment.

**Cause.** After the rename, `plasmid run` waited for the shell that removes its staging directory. A signal there still raised inside the block that frees the outputs.

**Fix.** Signals are blocked from the last write of the names on, once that write is known not to wait. The same holds for names on standard error. [`plasmid put` followed later](commands-put-freed-what-it-had-named.md).

**Test.** `test_a_signal_after_the_names_were_given_frees_no_output`.

**Cost.** A signal in those last milliseconds has no effect, and the status is 0.
