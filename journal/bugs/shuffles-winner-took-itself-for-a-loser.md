# A shuffle's winner took itself for a loser, and freed pieces in use

Status: fixed.

**Who found it.** An independent tester (a model), in two fixes that had not been released.

**How it showed.** The catalog's answer to a winner was lost. Meanwhile a rerun mended one group, and kept the winner's packs in the other. The winner then returned `False` and freed all its packs.

**Cause.** `write_keys` had begun to [report a freed object as a loser](keys-failed-write-freed-its-objects.md) if its key names another. The repeat of the winner's request found just that, since the rerun had replaced its manifest. Until then a [replaced winner's packs](shuffles-duplicate-replaced-the-winner.md) had all been of no use.

**Fix.** A shuffle names its manifests as a put does, for which a freed object counts as written.

**Test.** `test_a_winner_whose_answer_is_lost_keeps_what_a_rerun_has_kept`.

**Cost.** None.
