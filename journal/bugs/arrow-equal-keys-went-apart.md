# Equal times and decimals could go to different partitions

Status: fixed.

**Who found it.** An independent tester (a model), by trying the promise in `plasmid.arrow.partition`'s help.

**How it shows.** The same dates as `date32` and `date64`, the same timestamps in seconds and in nanoseconds, or 1.5 and 1.50, went to different partitions. A join of two shuffles then misses rows, with no error. Readers of CSV and of Parquet choose different units.

**Cause.** A time was hashed as its count of ticks, and a decimal as its text.

**Fix.** A time is hashed in nanoseconds, and a decimal by its residue modulo a prime, in which the scale can be divided out exactly. Decimals' partitions have changed, and so have those of times in other units, before any release had them.

**Test.** `test_a_key_goes_to_one_partition_however_it_is_stored`.
