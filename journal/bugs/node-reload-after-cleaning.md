# A reload would read a secret that another user had put in a cleaned `/tmp`

Status: fixed.

**How it showed.** By reading, after the same mistake was found in the directory of datasets. `plasmid up` keeps its secret under `/tmp`. Once a cleaner had removed it, another user could put his own there, and the next SIGHUP would admit him as a peer.

**Cause.** The files were read again by their paths, whoever owned them by then.

**Fix.** For a path that leads through a directory which all can write to, the opened file and its opened directory must belong to root, to the node's user, or to whoever owned them when the node started.

**Test.** `test_a_secret_in_tmp_that_has_become_another_users_is_not_read`.

**Cost.** In such a directory, a third user can no longer replace the two files.

**Review.** By reading, an independent review tried links, a replaced directory and a pipe, and found nothing.
