# An open failed if a directory of its master copy was touched during each of three loads

Status: fixed.

**How it showed.** Once, an open of 120,000 directories whose top was being touched said that they kept changing. A loop of `utime` beside a first open shows it every time.

**Cause.** A load starts again if a directory's times have changed, since that is the only sign of a file that was swapped and swapped back. The third such load was an error.

**Fix.** After the third, the caller is handed the master copy, as it would have found it without Plasmid. A put still fails, and says why.

**Test.** `test_a_directory_that_is_touched_all_the_time_fails_no_open`.

**Cost.** Such an open reads the files three times in vain.
