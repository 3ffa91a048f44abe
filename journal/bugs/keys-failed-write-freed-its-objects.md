# A `write_keys` that failed freed the objects that it was given

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** A C++ program repeated a `write_keys` of 6,000 keys while the catalog was paused. The repeat raised, and afterwards the keys beyond the first 4 MiB were gone, with their objects. A call that the catalog refused with `kInvalidArgument` freed all of its objects too.

**Cause.** `write_keys` shared its clean-up with puts, whose objects are new. The client freed the parts that it had not sent, and the node had the catalog free the unnamed objects of any request that ended without success.
Reading showed a third case. A freed object counts as written, so a repeat after such a failure reported keys that did not exist, as did the repeat of a call that had lost.

**Fix.** The request says that its objects were given, and neither the client nor the node frees any after a failure. The losers are freed only once every part has been answered. A freed object whose key names another is reported as a loser.

**Test.** `test_a_write_keys_that_fails_frees_nothing`, `test_a_write_keys_that_is_refused_frees_nothing` and `test_a_write_keys_that_has_lost_says_so_again`.

**Cost.** The objects of a failed call stay until the caller frees them, or their job ends. `WriteKeys` has grown. A node of protocol 36 still frees the unnamed objects of a part that was sent.
