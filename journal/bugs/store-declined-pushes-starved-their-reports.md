# Many declined pushed copies starved each other's reports

Status: fixed.

**How it showed.** An independent tester of earlier fixes found it. A node held 1.5 million [declined pushed copies](store-declined-pushes-vanished.md), with a `--timeout` of 1 s. `contains` denied about 40% of them, and freed ones stayed.

**Cause.** They are reported again every `0.4 T`, and the newest changes go first. Once a pass took longer than that, the oldest never had a turn.

**Fix.** Copies that are reported again go behind those that are still waiting. `contains` no longer denies a pushed copy whose report is late.

**Test.** `Declined.PushedCopiesTakeTurnsToBeReportedAndAreSaidToBeHereMeanwhile`. The tester's script now sees none denied and none left.

**Cost.** None. [The reports still take processor time](store-declined-pushes-keep-their-holder-busy.md).
