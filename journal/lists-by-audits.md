# A list is whole only if fewer lives are unsettled than it has copies

2027-01-09. **Superseded** by [the catalog's record of shares](whole-lists.md). Commit 75cb22ab has the code.

## The problem
`refs`, `jobs` and `datasets.ls` [left out what only a down member had](bugs/jobs-lists-omit-a-silent-node.md). They must raise instead, and yet work on spot machines, where some member is always down.

## The rule
1. A life that falls silent or ends is **unsettled**. An object with `k` copies can be out of sight only if `k` lives are, so with fewer the list is whole.
2. An **audit** settles a life: every other member answers, twice, that the shares of which it is the steward have all their copies again. The result is a field of that life's record in the view, so new nodes inherit it, and a refutation voids it.
3. Lives that fell together are settled together, unless they may hide an object of which no other has a record. Then they count for the jobs that were made before they fell, by the view's stamps. They may hide one if:
   - two of them may still run, beyond a cut. One that has drained does not count, nor one that closed a view link and then refused a dial;
   - or one of them was a steward, or an heir has resigned since, and two of them are in that one's Bloom filter of its holders.

   `refs` and `jobs` apply the same test without an audit, since a founder that lives lists even what is lost.
4. For a job with one copy, every member that fell silent after its making counts. So does, for every list, an expected member that has neither been heard of nor refused a dial.
5. The standing job and the datasets are as old as the cluster, so a node **claims** in its record that it has sole copies of either. It does the same while it makes do without a second member.
6. A node's first such put, and the making of a job, need one witness, and neither of the two may have drained. Otherwise a single node that is cut off could make what no record shows.
7. Every member that is not down must answer, with a digest of the lives that it knows. One that has just thawed, or has just seen a member return, is asked again two ticks later.

## The options
All but the last were judged on paper, so there are no numbers.

| Option | Why not |
|---|---|
| Raise while any member is down | No list on spot machines |
| Recorders keep each share's holders | A round trip for each new holder of a scatter, and no record of a share that is begun beyond a cut |
| Members fell together if they went down within a window | A new or paused node has no such times, and a window says nothing of repairs |
| Mark members as suspicious, and take the rest for harmless | A node that was cut off marks everybody, for good |
| Take a member that refuses dials for dead | A firewall refuses too. It sends no FIN, though, so a hang-up and then a refusal are taken for a crash |
| A majority settles the rest, and a minority saves nothing | The survivors of a large wave could not put |
| The rule above | Chosen |

## What it costs
- After [two machines vanish within about `T`](bugs/jobs-lists-raise-for-two-that-vanish.md), lists raise until they return or are removed, even if nothing was lost. `.results` has what was found.
- Each death or restart costs four messages for each member, and a connection from the auditor to each, even in a cluster with no jobs.
- A node that is cut off from two or more members cannot make a job, or its first detached object or dataset with one copy.
- After a crash, `ls` waits until the member is down. A member's record has 24 bytes more.

## What it does not cover
- [What a settled member makes with company that it finds later](bugs/jobs-lists-miss-late-company.md).
- [Lost objects, once their founder has ended](bugs/jobs-lists-forget-lost-objects.md).
- By reading: proxies that close and then refuse the links of two members, but not those between them, pass for two crashes.
- By reading: a steward that is silent does not add the nodes to which a drain moves its objects.
- The cached copies of paths on a member that is down are not listed.
- By reading: an audit accepts an object that is on every member, though it asks for more copies. If members then join, and all the old ones fall silent before the repair, it is left out.

## Wrong guesses
- We had every node claim that it made do if it heard of a job before it had joined. Now only the node that saves something alone does.
- The first listing took who must answer from the roster, and who is silent from the view. The roster can be a moment behind, and a test once got a short list just after a thaw. Both now come from the view.
- A node's first detached put waited for all whom it had asked, where one witness is enough. Tests with a frozen node hung.
- The last steward to answer gave a share's count, even if it knew less than another. The simulator found short counts.
- An audit first wanted every copy back, so one dataset with a copy on each node stopped all audits. An independent tester (a model) found that.
- We took the view's stamps for one clock, but [each side of a cut has its own](bugs/jobs-lists-compared-stamps-across-a-cut.md).
- A steward's answer to an audit [was not always fresh](bugs/jobs-audits-passed-before-the-repairs.md).
- We took an expected member that was never heard of for empty. The same tester restarted all who knew it while it was paused, and got empty lists.
