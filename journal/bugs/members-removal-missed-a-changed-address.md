# `plasmid remove` missed the earlier node of a name whose address had changed

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A machine came back under its name with another address. The command was refused since the new node ran, and the dead workers' objects stayed.

**Cause.** The catalog looked only at the lives with the name's present address, though a join also displaces by the name's text.

**Fix.** It also takes the displaced lives that had that text.

**Test.** `MembersInCatalog.ARemovalFindsTheEarlierLifeOfANameAtAnotherAddress`.

**Cost.** None.
