# A cancelled upload deleted another's files

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** Two uploads of a directory both found its place empty. One exited with 0. The other got SIGTERM, and deleted those files. After a lost answer, an upload also failed and left its largest object, which blocked every retry.

**Cause.** The writes had no condition, and the clean-up went by which requests had begun.

**Fix.** A directory's objects are written with `If-None-Match: *`, the first alone, and a last listing must show just those. Each object carries its upload's random mark. The clean-up deletes only objects with that mark, and a repeat that is refused looks for it too.

rclone's server ignores the condition, so the slower upload would still replace the other's objects there. With any endpoint but Amazon's, an upload therefore first writes an empty claim under the key, and goes on only if it then sees no other.

**Test.** `test_an_upload_takes_nothing_from_another_at_any_step`, `test_an_upload_removes_an_object_whose_answers_were_all_lost`.

**Cost.** One more round trip and one listing for a directory. A claim takes four more requests, and `kill -9` leaves it. A caller who may not delete makes none, and relies on the condition.
