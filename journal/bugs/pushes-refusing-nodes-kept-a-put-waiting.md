# One refusing node after another kept a failed put waiting

Status: fixed.

**How it showed.** By reading, and then in a unit test. A put of two copies had too few nodes, and should have failed. It gave no answer for as long as some node that its owner dealt with began to refuse dials every `0.8 T`.

**Cause.** A node may refuse dials for only a moment, so a put's failure is put off while any node has been refusing for under `0.8 T`. Each new refusal renewed that, even by a node that the put had no use for.

**Fix.** A call's failure is put off for at most `0.8 T`. It gets that time again only if its copying has gone on in between, and not at all once it has found nodes full. Once it has found a node unable to fetch from a live source, only bytes that arrive somewhere count as copying.

**Test.** `LongPut.IsNotKeptWaitingByOneRefusingNodeAfterAnother`, and `LongPut.OutlastsOneBriefRefusalAfterAnother` for the other side.

**Cost.** A put that had found other nodes full outlasted only the first brief refusal by the one that had room, [which is fixed](pushes-full-node-cost-a-put-its-grace.md).

**Review.** An independent review kept a put waiting for ever with two faults: no node could fetch from its source, and another node kept refusing and returning. Each fruitless try counted as copying. It no longer does: `LongPut.IsNotKeptWaitingByFruitlessTriesBetweenRefusals`.

A second review found that this change had made a false error. If one node could not fetch, brief refusals by the one that could were added up, though it went on copying between them. Bytes that arrive now give the time again: `LongPut.OutlastsBriefRefusalsOfTheOnlyNodeThatCanFetch`.
