# Another user's link in `/tmp` made `plasmid get -o` replace any file of the caller's

Status: fixed.

**How it showed.** By an independent review. Another user made `/tmp/out` a link to a file of the caller's, and `plasmid get -o /tmp/out` or `plasmid run --names /tmp/out` replaced that file. If he made it a file of his own instead,
root's `get` gave him the data.

**Cause.** Most systems refuse both to `open`, by `fs.protected_symlinks` and `fs.protected_regular`. But [an output is renamed into place](../../docs/datasets.md#data-with-no-master-copy): the command followed the links itself, and gave the new file the old one's owner.

**Fix.** The command applies the kernel's rule itself, whatever those settings are. In a sticky directory that all can write to, it refuses a link, a file or a pipe unless that is the caller's, root's or the directory owner's.

**Test.** `test_another_users_link_gets_no_file_replaced`, `test_another_users_file_gets_no_data`.

**Cost.** Root cannot replace a user's file directly in `/tmp`.

**Review.** By reading, an independent review found no way past it with a last name. Another user's link to a directory earlier in the path is followed, as the kernel follows it for any program.
