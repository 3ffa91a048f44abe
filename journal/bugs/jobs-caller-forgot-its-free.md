# A freed dataset came back, though the node that had freed it still ran

Status: fixed.

**How it showed.** An independent review compared promise 10d with the source. On 10 nodes a holder was cut off, a dataset was freed, and all but the caller and that holder restarted. After the heal, 3 of 6 callers read the dataset again.

**Cause.** A caller that was no recorder forgot the free `2 T` after the recorders had confirmed it. Version 1.1 kept it, as 10d says.

**Fix.** The caller's node has the set for as long as it knows the share, which is at least `--orphan-time` after its last free. When a new heir calls the roll, it teaches the recorders again.
It does not keep the set as a recorder does. Each further free that it heard of would then cost four more messages, and each change of the view a new ranking.

**Test.** `FreeBesideACut.IsRememberedByItsCallerThoughAllOthersRestart`. The reproducer now passes for 6 of 6 callers.

**Cost.** By our count, at a takeover each node that has freed objects of that share sends its set five times. That was not measured.
