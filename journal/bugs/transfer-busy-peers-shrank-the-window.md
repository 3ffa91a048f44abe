# Peers that were only short of CPU shrank a reader's window to one block

Status: fixed.

**How it showed.** An independent review of the [congestion window](transfer-incast-on-a-shallow-switch.md) paused 23 holders for 250 ms in every 270, with a timeout of 2 s. A gather from them took 1.1 to 1.7 s, against 0.5 to 0.8 s without that window.

**Cause.** Any late pong counted as congestion of the reader's link. But a pong is also late if the peer, its owner or the reader is busy. Three such peers kept the window at one block for as long as they were waited for, so the reader asked one slow peer at a time.

**Fix.** A late pong counts only if TCP has got that peer's packets out of order, which shows loss on the way here, or finds the round trip long. Neither depends on how busy a process is. The gather then took 0.5 to 0.9 s, and a shallow switch dropped as few packets as before: 1,600 to 2,700 in a gather.

**Test.** `Incast.NorDoLatePongsFromPeersThatAreOnlyBusy`. What the kernel reports is covered only by `test_a_gather_through_a_shallow_switch_gives_no_error`.

**Cost.** Up to four system calls for a late pong. Loss shows only since Linux 5.4. Three peers whose own links are slow or lossy still shrink the window for all, which slows the reader but fails nothing.

**Wrong guesses.** That retransmissions would show loss. A paused peer's kernel delays its acknowledgements, so TCP sent tail loss probes on nearly every connection.
