# `--init` wrote through another user's link

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** Another user made `/tmp/X` with a link `catalog.new` in it. `plasmid catalog --dir /tmp/X --init` overwrote the link's target, and exited with 0.

**Cause.** `--init` took over any empty directory, passed over `catalog.new` as the rest of an interrupted run, and opened it with `O_TRUNC`.

**Fix.** It unlinks that name and creates the file exclusively. It refuses a directory that is reached through another user's entry in a public directory. One that all can write to, such as a new tmpfs, is closed to them, or refused if it is another's. A public parent is allowed, since the volumes of some Kubernetes provisioners have mode 777.

**Test.** `CatalogDirectory.InitFollowsNoLinkAndClosesADirectoryThatAllCanWriteTo` and `test_a_catalog_is_not_made_in_a_directory_that_another_user_has_planted`.

**Cost.** `--init` no longer takes another user's directory of mode 777.
