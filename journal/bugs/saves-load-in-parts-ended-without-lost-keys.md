# A load in parts could end without some of its keys

Status: fixed.

**Who found it.** An independent tester (a model), by following an error's advice.

**How it shows.** Part 0 of 2 loads a job with one copy, and a node dies. Part 1 then fails, and its error advises `plasmid jobs --accept-loss`. After that, part 1 exited with 0, and the job had its own label and 245 of its 300 keys.
A `free` between the parts did the same.

**Cause.** The last part trusted the others' reports. It listed the job's keys only to free objects that had none.

**Fix.** It compares that list with the manifest. If a key is missing or an object is lost, it says to end the job and run every part again.
To load the missing packs again would spare the user that, but one part would then do the work of many, and it was not built.

**Test.** `test_a_load_never_ends_without_what_an_earlier_part_has_loaded`.
