# One failure detector, with a second connection for probes

2027-01-05. It stands. [How failures are handled](../docs/failures.md) describes the design.
