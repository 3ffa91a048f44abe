# A `plasmid get -o` that failed while it wrote destroyed the existing file

Status: fixed.

**How it showed.** Suspected by reading, and shown with a limit on file size: the old file was gone, and a part of the new one was in its place.

**Cause.** The output was truncated and written in place.

**Fix.** A regular file is written beside its place, given the old mode and owner, synced and renamed. Devices, pipes and /dev/stdout are written
directly. The file of `plasmid run --names` is written in the same way.

**Test.** `test_a_get_replaces_a_file_only_with_all_the_bytes`.

**Cost.** The file's directory must be writable, both versions take room for a moment, and other hard links keep the old version.

**Review.** An independent review found that [names of descriptors were still truncated](commands-descriptors-name-wiped-a-log.md). By reading, it
found no other way to harm a file.
