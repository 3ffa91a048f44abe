# A save left out a key that was overwritten meanwhile

Status: fixed.

**Who found it.** An independent tester (a model), by reading, and then with a writer beside the saves.

**How it shows.** A key that fsspec overwrites exists at every moment. If that happened between a save's listing and its get, the save had neither value, and replaced the last save without an error. Zarr takes the absent chunk for zeros.

**Cause.** A save passes over an object that has been freed since its listing, and an overwrite frees the old object.

**Fix.** If any object was passed over, the keys are listed again, and those that still exist are saved with their new objects. After 32 such rounds the save raises, and the last one stays.
A lookup for each key was built first. It would cost a million round trips if a million objects were freed during the save.

**Test.** `test_a_key_that_is_overwritten_during_a_save_is_in_it`. It is a race, so without the fix it only fails in some runs.

**Cost.** One more listing, and only if something was freed during the save.
