# A node that was its own only seed, and restarted during a cut, took itself for the whole cluster

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** Until the cut healed, `jobs` and `ls` there were empty, and `refs` raised `JobEnded` for a living job.

**Cause.** It was told of no other node, so it could not tell a restart from a new cluster. To wait 2.5 s for members to dial it covered only a restart without a cut.

**Fix.** Such a node notes up to eight members in its [file of lives](../lives.md). Its next life, if it has the same options, founds no cluster alone until each of those refuses connections or has been removed. Under systemd the file is in the unit's `StateDirectory`, so it outlasts a reboot. A thread writes it, so a hung disk stops nothing.

**Weighed.** To put the remembered members back in the view would take less code. But a new, smaller cluster on the same sockets would inherit dead members, and a lone node's puts would wait for a second copy.
[A narrower case](members-restart-together-in-a-cut.md) stayed open until the catalog.

**What failed.** The first fix lost the file at a second restart, since a life that had heard of no member removed it. A tester found that.

**Test.** `test_a_node_that_is_its_only_seed_and_restarts_in_a_cut_lists_no_jobs_wrongly`, `ALoneSeed.ThatRestartsInACutJoinsOnlyAfterTheHeal` and the two after it.

**Cost.** A first node that is started alone, while the machines of its last cluster are switched off, raises for calls about the cluster until a node joins or those are removed. The error names them. A seed has one more thread.
