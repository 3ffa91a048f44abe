# Each link in a dataset took its file's room again

Status: fixed.
Reproducer: `datasets_linked_files_take_their_room_again`

**How it showed.** A tree of 10 MiB, in which seven tools' directories linked to one genome, could never fit in a store of 64 MiB.

**Cause.** A manifest knew only files and directories, so each name had bytes of its own.

**Fix.** A further name of a file is a hard link in the node's tree, and has no bytes in the image. A path's symbolic links [stay links](../master-copies.md#links).

**Test.** `test_a_files_names_share_its_room`, `test_what_links_lead_to_outside_is_copied_once`, `Manifests.AFurtherNameOfAFileTakesNoneOfItsBytes`.

**Cost.** A manifest's entry has 8 more bytes. The holes of a sparse file still take room.
