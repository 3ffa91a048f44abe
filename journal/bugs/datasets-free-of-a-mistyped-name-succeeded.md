# The free of a mistyped name succeeded

Status: fixed.

**How it showed.** An independent tester (a model) found it. With one wrong digit, `plasmid free` exited with 0 and `plasmid get` said "it was freed", while the dataset stayed.

**Cause.** A name has no room for check digits, and the free of any id is recorded, since freeing twice is no error.

**Fix.** With a third round of scrambling, any wrong digit makes a random number of the name's 32 bits that count one node's puts. `plasmid free` looks a name up in the listing if that number is 262,144 or more, and refuses it if it is not there. The libraries, whose names nobody types, still take any. One mistyped name in 16,000 still passes.

**Test.** `test_a_free_of_a_mistyped_name_is_refused`.

**Cost.** Names of earlier versions still parse and give `ObjectLost`, but `plasmid free` refuses them. After a node's 262,144th put, each free of a later one needs a listing, and a second free of it is refused.
