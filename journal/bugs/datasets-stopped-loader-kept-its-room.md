# A stopped loader kept a large dataset from being opened on its node

Status: fixed.

**How it showed.** By an independent review. A command was stopped, as by Ctrl-Z, while it loaded a path that took over half of the store. Another open on that node raised `StoreFull`, against promise 10c.

**Cause.** The node gave the load up, but [room stays taken while its files are open](store-datasets-take-uncounted-memory.md), and the loader had them open.

**Fix.** The node truncates the parts of an image that was never installed, which frees their pages whoever has them open. A loader that goes on sees within a mebibyte that they are unlinked, and waits for the new copy.
It first spoils its manifest, so that a load which a cleaner has cut short in that way cannot pass for whole.

**Test.** `test_a_stopped_loader_keeps_no_room_from_its_successor`.

**Cost.** An `fstat` for each mebibyte or file that is loaded.

**Review.** An independent review removed the pack, all parts or the node's whole directory at random moments of 72 loads. Every path opened with the right bytes. A put gave the right bytes or raised, mostly `ObjectCorrupt`, and no node died.
It added `test_a_load_that_a_cleaner_cuts_short_does_not_pass_for_whole`. By reading, only files that the node has made and no longer maps are truncated.
That `ObjectCorrupt` blamed an empty manifest. Such a load now raises `SystemFailure`, which says that something removed its files from `/dev/shm`, and the test checks that.
