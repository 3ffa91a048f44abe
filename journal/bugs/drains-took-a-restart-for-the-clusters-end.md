# A node took a rolling restart for the end of its cluster, and left with every last copy

Status: fixed.

**Who found it.** Two independent testers (models).

**How it showed.** A node exited 2 s after SIGTERM, with status 3 and all its last copies, in three cases:
- The other nodes had been restarted and were ready, but were cut off for a few seconds, or had another secret or `--encrypt`. By then the last node had all the data.
- The only other member had been staying for its own last copies since a much earlier SIGTERM.
- The only other member had crashed, and had just been removed.

**Cause.** The node believed that the whole cluster was stopping on too little evidence. It dialed the members that had left, but counted any dial that had not led to a member after 2 s. It did not know how old another member's signal was, nor who had written a tombstone.

**Fix.** The view notes when a member itself says that it stops, and when a dial finds nothing listening. A stop of the cluster is one run of signals, with no pause of over `T`, which must include every member that was up at this node's signal. The last sixteen members to stop within `60 T` before that signal must also have refused a new connection, or answered in their old life.

**Wrong guesses.** The first fix asked that only of members that had left. A tester began the cut just before the leave, and lost everything again. We had thought that a node which is ready has joined. One that cannot join is ready after 5 s, which is under `T`.

**Test.** `Departures.StayForAMemberThatHasRestartedOutOfReach` and the three after it.

**Cost.** A cluster's last node needs SIGINT if the machines of the others were switched off before its own signal, or if the signals paused for over `T` while a node was staying.
