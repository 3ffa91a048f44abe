# An input from keys was removed while the command's descendant ran

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A daemon that the command had started found an empty directory. With `--snapshot`, or a put, it went on reading.

**Cause.** Such an input had become a plain path, so the guard did not stay for it, and nothing checked it at the end.

**Fix.** One object keeps all of a run's inputs. The guard stays for any of them, and a private copy's files are checked as a snapshot's are. It also looks each label up only once.

**Test.** `test_an_input_from_keys_stays_for_descendants_and_is_checked`.

**Cost.** A command that changes or removes such an input now fails, as it does for a put.
