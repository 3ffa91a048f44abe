# A save failed if a shuffle was freed meanwhile

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** A pipeline's stage ended during a save, which raised an error about an object that its user had never seen.

**Cause.** Only a job's own objects were allowed to go. By reading, those were also left out on a node's word alone.

**Fix.** Whatever seems freed is looked up in the catalog. It is left out only if it has gone there too, and whatever has replaced it is saved.

**Test.** `test_a_save_leaves_out_a_shuffle_that_is_freed_at_any_step`.

**Cost.** A second listing, if anything was freed or has no key.
