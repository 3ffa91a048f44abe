# A failed `plasmid run` freed its outputs one by one, and each waited for a node that was down

Status: fixed.

**How it showed.** A tester saw a failing run take 21 s while its node's only peer was down. With three outputs and a `T` of 4 s, we measured 17 s. Later outputs stayed saved meanwhile, so a scheduler that killed the whole job then would have left them.

**Cause.** A free that no other node answers raises `NodeUnreachable` after `0.7 T`. The run took that for the death of its own node and tried again, and only then began the next free.

**Fix.** The run asks for all the frees before it waits for any. It tries again only if its own node is gone.

**Test.** `test_a_failed_run_frees_all_its_outputs_without_waiting_for_a_silent_node`.

**Cost.** None. One wait of `0.7 T` remains, which is 21 s by default: only an answer from another node shows that no copy is left there.
