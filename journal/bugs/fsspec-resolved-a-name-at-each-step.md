# fsspec went on with a namesake in the middle of a call

Status: fixed.

**Who found it.** Independent testers (models).

**How it showed.** - An open file, or an `rm` that had listed its keys, went on in the next job with the same label.
- A label that had been used once kept meaning the old job, though a second had it too.
- An open file that was pickled read on in the key's next object.
- A task read zeros from the Zarr array of an ended job, and a recursive copy into one succeeded.

**Cause.** Labels were cached between calls, and looked up again at any step that met `JobEnded`. A job that this instance had never seen was `FileNotFoundError`, which Zarr and fsspec take for an absent key.

**Fix.** A label is looked up once in each call, and the call keeps that job. An open file keeps its job or its object, also when pickled. An absent job is `JobEnded`, but for `exists` and `info` of its own name.

**Test.** `test_a_call_never_goes_on_in_the_next_job_of_its_label`, `test_a_label_is_resolved_anew_for_each_call`, `test_an_absent_job_is_never_taken_for_absent_keys` and `test_an_open_file_and_its_pickled_copy_stay_with_their_object`.

**Cost.** A read of 1 KB by label takes 0.18 ms in place of 0.06, and 2.2 ms among 1,000 jobs, since the catalog lists them all. By id it takes 0.07 ms.
