# `PlasmidStoreNearlyFull` was silent for a store that was full of datasets

Status: fixed.

**How it showed.** An independent tester of the commands found it. A node with a `--spill-dir` was 98% full of datasets, and its metrics gave no alert in `promtool`.

**Cause.** The rule also asked for a spill file that was nearly full. Datasets and views never spill.

**Fix.** The alert also fires when nine tenths of the store are pinned, which covers both.

**Test.** A case in `deploy/alerts_test.yml`, which `test_promtool_passes_the_metrics_and_the_alert_rules` runs.

**Cost.** None.
