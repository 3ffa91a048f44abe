# A command that read the master copy itself was not always checked

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A run that began while its reference was being updated read two versions, exited with 0 and saved its output. So did one whose master was written through a mapping, was in tmpfs with over 20,000 files, or had a file there replaced by one of the same size and time.

**Cause.** The check at the end compared with whatever scan the attempt at a copy had left. After three failed loads there was none. A scan stopped once it was clear that there would be no copy. Only a load cleaned mapped pages, which makes later writes show in a file's times. And of a file that is not copied, only the size and the time were compared.

**Fix.** Whoever is handed the master gets a whole scan of it, or an error. Its pages are cleaned as for a load. A file in memory is hashed at the start and at the end, since a mapping can change it and leave no trace. Every file on a known filesystem is compared by inode and ctime too.

**Test.** `tests/cluster/datasets/test_masters_in_use.py`.

**Cost.** Such a run opens each file once: 15,000 small files take 0.24 s, up from 0.15. It hashes a master in tmpfs twice, which takes 0.28 s for 1 GiB. On a filesystem that is not known to show changes, only sizes and times are still compared.
