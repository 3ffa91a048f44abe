# Behind a rejecting firewall, `free` and `end_job` succeeded though no other node had heard

Status: fixed.

**Who found it.** It was suspected by reading, and a test then showed it.

**Cause.** A member that refused one dial was taken for stopped. [Datasets](datasets-refused-free-succeeded-unheard.md) once had the same mistake.

**Fix.** With no other node's confirmation, refusals count only once they have lasted for `T/2`, and only if the last member to fall silent did so alone. [Two nodes](jobs-free-between-two-behind-a-firewall.md) needed more.

**Test.** `test_a_node_behind_a_firewall_confirms_no_free_and_no_end`.

**Cost.** If all other nodes crash together, these calls raise `NodeUnreachable` until one returns or they are removed. They still take effect.
