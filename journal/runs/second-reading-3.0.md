# A second reading of changed tests

2027-01-10. An independent tester (a model), who wrote neither the product nor these tests, judged whether each change is as strict as what it replaced.

## The promise check's rules for the catalog
[Their author's table](promises-of-3.0.md#the-rules-that-changed) is right in each row. But it leaves out these places, where the new rules were looser than the old ones or than the manual.
Each is now tightened. Eight records with 440,000 calls were judged both ways, and the stricter rules found nothing more, so the slack had hidden no bug.

| Rule | What was excused | Now |
|---|---|---|
| `list_loss_cause` | Any blink, reset, lost packet or reload in the last `3 T` counted as a failed node, and a cut of one host as all of them. So in a storm, any list could say that anything was lost | Only nodes that one other node has not heard for `T/2` |
| `refs_complete` | In a storm, an error's `results` could lack anything. The check then accepted the error, and so took a sound object for freed | They have whatever a sound node holds |
| `end_in_time` | The clock began again whenever the catalog went or came | It does not |
| `unreachable_cause` | Any noise at a node let its put into an open share need the catalog | Only being taken for dead does |
| `copies_in_time` | Each absence of the catalog gave any put into a job one more `T` | Only a put that may open a share |
| `lost_cause` | An instant without the catalog let a freed object give `ObjectLost` | It takes `T/2` |
| `put_after_end` | A node that had missed an end was never judged again | It is, after `3 T` of calm |

Two looser rules stay. The table says that no time limit was raised, but a dead member now excuses a list for `2 T`, and it was `1.5 T`. The manual promises `2 T`.
And a cut between any two nodes gives a dataset's free `3 T`, where only a cut from the freeing node did. That follows the design, in which the steward tells the holders.

## Other tests
| Test | Change | Verdict |
|---|---|---|
| `test_one_of_the_promoted_copies_stays_once_the_primary_is_down` | It now waits `2 T` before it looks. The old case is expected to fail, and a new one kills the writer after its share has closed | Stricter. The old case had passed by looking between two promotions. Its bug is listed |
| Tests of tampering, strangers and handshakes | The format of Noise. The meddler no longer loses a record that it held when its quota ended | As strict. Every unit test of the old handshake has a successor |
| A policy for OpenSSL | One that only restricts TLS no longer stops a node | Gone with the feature |
| Ranges | Exactly the wanted bytes move. The simulator reads ranges of bytes, and compares a slice | Stricter |
| Counts in full heaps | An expected failure became a wait for a count between the true number and all objects | Stricter than before. A node that called every object short would pass, though another test waits for zero |
| Simulator: a dataset's free | May give `InvalidArgument`, but only for a name that no put has given | As strict |
| `MissedFree.RecordsThatFillAHeapFailNoFreeThatAllHearInTime` | Puts the datasets that it frees | As strict |
| Simulator: a put whose node dies, and three more cases of commits | Half of the seeds now use a made job, where what is left need only be listed and go with the job | **Looser,** with the promise: such a put used to leave nothing. The manual and the changelog say so. The standing job is as strict as before |
| Simulator: a scatter whose home is cut off or refuses | The object must be at `ref.home`, and a new rule says when that may differ from the node that was named | As strict, for the new behaviour |
| Simulator: a put on a draining node | A job's need not be refused | Follows promise 8b. A small put had not been simulated before |
| Simulator: the books of payload in flight | Credit is charged while it may be spent. A copied piece is checked as it is written, and charged until it is delivered | As strict. Promise 4a's one exception is now a block of over a quarter of the budget, and was half |
| The fault test's homes | They come from the refs, and only a job's scatter may move | As strict. An error at the second place is still judged against the node that was named |
| `test_its_requests_do_not_grow_with_objects` | Allows 2.5 requests for each second that it takes | Slightly looser, and right: the old bound was a hidden limit on time. A request for every 200 objects would still fail it |
| `test_frees_of_datasets_leave_the_heap_to_other_calls` | Its made-up names now raise | As strict, as long as such frees still reach the catalog |
| Simulator: a scatter on a node that has not joined, or to one that was removed | Its error, or its passing over, is excused | Accepted: the manual describes both states |
