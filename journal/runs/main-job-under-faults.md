# The main job on 600 nodes, under faults

These are all the runs of [`plasmid bench storm`](../../docs/fault-test.md#the-main-job-under-faults) at full width.
