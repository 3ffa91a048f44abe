# Bugs found since version 1.0

Each entry says how a bug showed, what caused it, how it was fixed, which test shows it and what the fix cost. An entry's *reproducer* is the script
with which an independent review first showed the bug. The [known issues](../../README.md#known-issues) rank the open ones, and
[the cost of all the fixes together](../runs/cost-of-1.1.md) was measured separately.

## Still open
- [An fsspec file that a pool's task never closes can go unreported](fsspec-unclosed-file-in-a-pool.md)
- [A stopping node does not ask about a copy that comes in its last moments](drains-copy-of-the-last-round-is-not-checked.md)
- [A put whose node dies leaves some of its objects in `refs`](jobs-put-whose-node-dies-stays-listed.md)
- [An old copy of the catalog gives short lists while nobody can expose it](catalog-old-copy-lists-too-little.md)
- [A free for a removed node's worker is lost if the asking node restarts](frees-for-a-removed-node-end-with-their-sender.md)
- [Pushes of two workers on one node can change order](pushes-of-two-workers-change-order.md)
- [A drain of tens of thousands of jobs overloads the cluster, and stalls](drains-many-jobs-overload-the-cluster.md)
- [A load into tight stores can find no room on its own node](saves-load-needs-room-on-its-own-node.md)
- [A suspended worker keeps its node's whole store after the node's end](client-suspended-worker-keeps-the-store.md)
- [A list fails on a node that reaches everything, while others are cut off from each other](jobs-list-fails-for-a-cut-between-others.md)
- [Single puts can take the room that their readers need](store-single-puts-book-nothing.md)
- [Every reader retains a dataset whose primary no node can take](datasets-every-reader-retains.md)
- [A short cut beside resets, or beside another cut, can give a false error](transfer-short-cut-beside-resets.md)
- [A cut of just under half a timeout can give an error on a link that is slow and full](transfer-short-cut-on-a-slow-full-link.md)
- [A node that is starved of CPU can be taken for dead](transfer-starved-node-is-taken-for-dead.md)
- [A get can fail while a thawed node that is short of CPU answers old dials](transfer-thawed-node-works-off-old-dials.md)
- [The source of a broadcast is taken for dead if its link is too slow to answer all its readers](transfer-too-slow-for-its-crowd.md)
- [On a link that loses a third of its large packets, a get can raise `ObjectLost` though bytes arrive](transfer-lossy-get-counts-as-a-stall.md)
- [On very long paths, pushes get false and late errors](pushes-fail-on-very-long-paths.md)
- [A draft makes its node wait for every core of the machine](store-new-pages-wait-for-every-core.md)
- [A seal can stall its node if a job that writes files fills their shared cgroup](client-seal-stalls-beside-a-writer.md)
- [A get is refused if other calls fill the heap for over half a timeout](store-full-heap-refuses-gets.md)
- [Paged objects waste the ends of pages, so the last percent of a store can give `StoreFull`](store-paged-objects-waste-the-ends-of-pages.md)
- [Under cgroup version 1, cached inodes count against a node's heap](store-cached-inodes-count-as-used.md)
- [A tensor that is read in place cannot grow](client-large-tensors-cannot-grow.md)
- [The first call after a restart without the catalog takes two timeouts](client-reconnection-has-a-timeout-of-its-own.md)
- [A few of the simulator's seeds in 10,000 fail](jobs-rare-seeds-fail.md)
- [An error can be late when one fault hands over to another](transfer-late-after-overlapping-faults.md)
- [A push behind thousands of others that wait does not notice that its object is lost](pushes-behind-thousands-miss-a-loss.md)
- [An overloaded node is late to notice a fault that only a ping would show](transfer-overload-hides-a-partial-cut.md)
- [An error is late if the reader or the owner pauses just when holders must be probed](transfer-holder-named-late.md)
- [On a long path, a frozen owner is reported late if a cut interrupts the dial to its node](transfer-frozen-owner-behind-a-cut-dial.md)
- [A gather of a million lost objects gets its error late](transfer-huge-gather-fails-late.md)
- [When hundreds of gathers on one event loop fail together, the last hears of it late](client-a-million-errors-take-time.md)
- [A push hears late of its owner's death if a cut has delayed its offer](pushes-delayed-offer-restarts-the-timeout.md)
- [A spill disk that is slow, or that hangs again, holds up objects that are in memory](transfer-slow-disk-holds-up-memory.md)
- [Stalled destinations whose blocks fill half of --inflight delay the others](pushes-many-stalled-destinations-fill-the-budget.md)
- [Frozen destinations that hold all upload slots or spill buffers delay a push](pushes-frozen-destinations-hold-slots.md)
- [Slow destinations of one large object slow its push to a fast one](pushes-slow-destinations-slow-their-swarm.md)
- [With stripes, a destination that TCP disfavours can briefly fall behind the others](pushes-stripes-skew-shares.md)
- [A put whose node dies in its last round trip raises, and leaves its dataset](datasets-put-whose-node-dies-at-its-end.md)
- [A forked child keeps a killed node's whole store if no process is left to free it](client-nobody-left-to-sweep.md)
- [A slow reader that loses sixteen cached sources reads the master copy, though a node has it open](datasets-evicted-sources-reread-a-master.md)

## Ended in version 3.1
- [Ordinary tables could not be shuffled](arrow-ordinary-tables-could-not-be-shuffled.md)
- [A shuffle of tables split equal keys, dropped rows and mislabelled them](arrow-shuffle-gave-wrong-rows.md)
- [A write that was cancelled twice ended while it had its buffer](asyncio-second-cancellation-kept-a-buffer.md)
- [No catalog started with SQLite 3.46 or later](catalog-did-not-start-with-newer-sqlite.md)
- [A catalog on etcd could write a log that it could not read](catalog-etcd-log-could-not-be-read.md)
- [One name for etcd's members led only to the first](catalog-etcd-name-gave-one-member.md)
- [A standby on etcd fell ever further behind](catalog-etcd-standby-fell-behind.md)
- [A busy catalog hung up on healthy nodes, and starved some](catalog-hung-up-on-nodes-when-busy.md)
- [`--init` wrote through another user's link](catalog-init-followed-a-planted-link.md)
- [The catalog did not notice that its log was removed or damaged](catalog-lost-its-log-unnoticed.md)
- [A move to etcd that failed at its end could not be repeated](catalog-move-to-etcd-could-not-be-repeated.md)
- [A catalog that moved to a new address within half a timeout failed calls](catalog-new-address-was-found-late.md)
- [An old copy of the catalog had objects dropped, or called freed, that nobody had freed](catalog-old-copy-ended-living-shares.md)
- [A node that had written to an old copy made the latest directory unusable](catalog-old-copy-ruined-the-latest.md)
- [After etcd was restored under a running catalog, saved objects were dropped](catalog-restored-etcd-was-believed.md)
- [A standby did not say where the leader was](catalog-standby-did-not-name-the-leader.md)
- [Errors passed a label's escape sequences to the terminal](commands-errors-passed-escapes-to-the-terminal.md)
- [An input from keys was removed while the command's descendant ran](commands-input-from-keys-went-under-a-descendant.md)
- [`plasmid run --job` mixed two runs' outputs, or saved a part of one](commands-outputs-under-keys-were-not-whole.md)
- [A retry on another node was refused, only for its snapshot's path](commands-retry-differed-by-its-snapshots-path.md)
- [A stored file's name ran as shell code](commands-stored-name-ran-as-shell-code.md)
- [A command that read the master copy itself was not always checked](datasets-master-in-use-was-not-checked.md)
- [An overloaded node reports a node that it cannot dial after 1.24 T](detector-rationed-ping-forgets-a-failed-dial.md)
- [A drain waited for each silent worker in turn](drains-asked-silent-workers-in-turn.md)
- [A drain of a stopping node trusted a roll call from before it began](drains-by-hand-trusted-an-earlier-roll-call.md)
- [A node that left with notice left its job in doubt for good](drains-notice-left-a-doubt.md)
- [`plasmid stop` exited with 0 though objects were lost](drains-stop-reported-success-for-a-loss.md)
- [A large free that raised took effect only in part](frees-large-free-took-effect-in-part.md)
- [A removed node that returned served a freed object again](frees-removed-node-served-a-freed-object.md)
- [A holder that returned while the catalog was away served freed objects](frees-returning-holder-served-a-freed-object.md)
- [While the catalog restarted, a freed object gave `ObjectLost`](frees-short-outage-called-a-freed-object-lost.md)
- [fsspec's `mv` freed keys that it had not copied](fsspec-move-freed-what-it-had-not-copied.md)
- [A pool's task succeeded without its fsspec file, and a failed call of PyArrow saved half of one](fsspec-outcome-hidden-from-a-finalizer.md)
- [fsspec went on with a namesake in the middle of a call](fsspec-resolved-a-name-at-each-step.md)
- [fsspec saved half a file, and dropped a whole one](fsspec-saved-without-a-sign-of-success.md)
- [fsspec's searches from the root found nothing](fsspec-search-of-all-jobs-found-nothing.md)
- [`jobs` gave old counts as true while a writer was cut from the catalog](jobs-counts-were-stale-beyond-a-cut.md)
- [A doubt did not end when a removed witness returned](jobs-doubt-outlasted-a-removed-witness.md)
- [An ended job's objects beyond a cut gave `ObjectLost`](jobs-ended-object-beyond-a-cut-was-called-lost.md)
- [The heir of thousands of jobs froze, and then the next heir did](jobs-heir-of-many-jobs-froze.md)
- [A connected driver's job was dropped as an orphan](jobs-in-use-were-dropped-as-orphans.md)
- [A gather's later slice waited anew for a steward that could not tell](jobs-late-search-waited-anew-for-a-steward.md)
- [A list that had met a loss gave the catalog a timeout of its own](jobs-list-gave-the-catalog-a-new-timeout.md)
- [A list always raised once its writers' round trips added up to the timeout](jobs-list-gave-up-on-many-far-writers.md)
- [Workers that listed a job together had nodes killed for lack of memory](jobs-listings-had-no-budget.md)
- [A put that could not have its copies tried every member in turn](jobs-put-tried-every-member-in-turn.md)
- [Puts returned with all their copies in one rack](jobs-puts-returned-in-one-rack.md)
- [In a full heap, two repairs that waited for their own node stopped all the others](jobs-repairs-stopped-in-a-full-heap.md)
- [A scatter of one copy confirmed what a crashed home had taken](jobs-scatter-confirmed-what-a-home-had-lost.md)
- [A `write_keys` that failed freed the objects that it was given](keys-failed-write-freed-its-objects.md)
- [A put of a key's own bytes failed, though it had all that it needed](keys-own-bytes-were-not-used.md)
- [A repeated put confirmed further copies, which then became cache](keys-repeated-put-gave-up-its-further-copies.md)
- [A handle from `lost` called a living object lost, and failed other reads](lists-handle-of-a-lost-object-was-read.md)
- [`refs` listed objects that their call then took back](lists-showed-what-a-call-took-back.md)
- [`locations` tells the user to remove a sound node](locations-blamed-a-sound-heir.md)
- [A displaced node exited with the only copies](members-displaced-node-left-with-last-copies.md)
- [`nodes()` gave a dead node's last list for ever](members-list-outlived-its-node.md)
- [`plasmid remove` left the job of a driver that had died with the machine](members-removal-left-a-dead-drivers-job.md)
- [`plasmid remove` missed the earlier node of a name whose address had changed](members-removal-missed-a-changed-address.md)
- [A rolling change of the encryption or the secret lost every object](members-rollout-of-a-shared-setting-lost-everything.md)
- [A bad option was retried for ever, or silently made a cluster of one](node-bad-options-were-retried-or-swallowed.md)
- [A worker that had just connected passed for one of the release before](node-new-worker-passed-for-an-older-release.md)
- [One damaged handshake ended a starting node, and a refusal was called silence](node-one-damaged-handshake-ended-a-start.md)
- [A node in a pod took its workers for itself](node-took-workers-in-pods-for-itself.md)
- [Gets of ranges held part of their room, and waited for the rest](ranges-calls-deadlocked-over-room.md)
- [A range gave another object's bytes, or a flipped bit, with no error](ranges-checksum-not-tied-to-the-ref.md)
- [A byte order mark hid the AWS credentials](s3-byte-order-mark-hid-credentials.md)
- [A cancelled upload can leave its claim, which blocks the key](s3-cancelled-upload-left-its-claim.md)
- [An answer to HEAD made an empty file](s3-head-made-an-empty-file.md)
- [One hung connection to S3 held up every node's snapshot](s3-hung-connection-held-every-node.md)
- [A key's file could not be uploaded under a slash](s3-key-had-no-name-under-a-slash.md)
- [One lost answer failed an upload whose caller may not read](s3-lost-answer-blocked-a-writer.md)
- [A snapshot was stale on a server without ETags](s3-snapshot-was-stale-without-etags.md)
- [Answers that S3's reference allows failed an upload](s3-sound-answers-failed-uploads.md)
- [A cancelled upload deleted another's files](s3-upload-deleted-anothers-files.md)
- [Uploads had no checksum](s3-uploads-had-no-checksum.md)
- [Every part of a save succeeded, and nothing was saved](saves-all-parts-saved-nothing.md)
- [A cancelled asyncio load left a detached job](saves-cancelled-load-left-its-job.md)
- [A save that was copied over an archive loaded as an older one](saves-copy-over-an-archive-loaded-the-older.md)
- [A load whose node crashed left its job](saves-failed-load-blocked-the-next.md)
- [A save failed if a shuffle was freed meanwhile](saves-freed-shuffle-failed-the-save.md)
- [One killed save filled the disk for good](saves-killed-save-filled-the-disk.md)
- [A load dropped an object's further copies](saves-load-dropped-further-copies.md)
- [The last part of a load freed a user's object](saves-load-freed-a-users-object.md)
- [A save that had succeeded could never be loaded](saves-load-insisted-on-one-home.md)
- [A load succeeded with a loss, or with other bytes](saves-load-was-not-checked.md)
- [A loaded job kept its loading label](saves-loaded-job-kept-its-loading-label.md)
- [A job in nearly full stores could not be saved](saves-needed-room-for-a-pack.md)
- [A slow save replaced a later one that had succeeded](saves-older-save-replaced-a-later.md)
- [Parts of a save that ended together failed each other](saves-parts-failed-each-other.md)
- [The parts of a load made two half jobs](saves-parts-loaded-two-saves.md)
- [A failed part of a load could not be run again](saves-rerun-of-a-part-needed-room-twice.md)
- [A stalled part of a load brought freed keys back](saves-straggling-load-undid-a-free.md)
- [A bucket's URL in a Path was saved in a local directory](saves-url-was-taken-for-a-directory.md)
- [A replayed Hello cost the node's main thread milliseconds](security-replayed-hello-cost-milliseconds.md)
- [A duplicate attempt took the place of a shuffle's sound pieces](shuffles-duplicate-replaced-the-winner.md)
- [Freeing the ref of a shuffle's `KeyExists` mixed two attempts](shuffles-error-gave-out-the-winners-manifest.md)
- [`plasmid jobs --accept-loss` ignored a job's shuffles](shuffles-loss-could-not-be-accepted.md)
- [A shuffle's reader waited for a silent holder, and then for the catalog](shuffles-read-waited-two-timeouts.md)
- [A shuffle's rerun needed room for its producer twice](shuffles-rerun-needed-room-twice.md)
- [A shuffle's winner took itself for a loser, and freed pieces in use](shuffles-winner-took-itself-for-a-loser.md)
- [`write_shuffle` confirmed pieces that were already lost](shuffles-write-confirmed-lost-pieces.md)
- [A job of one machine under `salloc` had no catalog](slurm-one-machine-under-salloc-had-no-catalog.md)
- [Slurm's time limit ended the catalog, so nothing could be saved](slurm-time-limit-ended-the-catalog.md)
- [One wrong read of the spill disk dropped a sound last copy](spill-one-wrong-read-dropped-a-sound-copy.md)
- [A detached scatter that resorted to its own node did not wait for room](store-detached-scatter-did-not-wait-at-its-own-node.md)
- [A scatter's first copies missed their booked room, and left a node none to read in](store-first-batch-missed-its-own-plan.md)
- [Freeing an adopted object evicted its spilled original, which was the last copy](store-free-of-an-adopter-evicted-a-last-copy.md)
- [A stream raises `StoreFull` while other streams fill the heap by reading ahead](streams-refused-while-others-read-ahead.md)
- [A task could still compute with a ref in place of its value](tasks-guard-let-refs-pass-for-values.md)
- [A split task returned a result that was already lost](tasks-split-task-returned-a-lost-result.md)
- [With the only other rack lost, a scatter never passed over its homes](transfer-no-bystander-beside-a-lost-rack.md)
- [After a stall, a reader jammed its own link and called living objects lost](transfer-reader-jammed-its-own-link.md)
- [A scatter blamed its homes for its own link](transfer-scatter-blamed-its-homes-for-its-own-link.md)
- [A starved node fell silent while it dialed stripes](transfer-stripes-silenced-a-starved-node.md)

## Ended in version 3.0
### Clients
- [A task took a ref for a value where the search could not see it](client-tasks-miss-some-hidden-refs.md)
- [A library that wrote to a read-only value could crash its process](client-stray-write-can-crash.md)

### Files
- [On SMB, a load failed with "Invalid argument"](datasets-smb-could-not-be-read.md)
- [Under a user namespace, a copy of a file loses its access list](covers-user-namespace-hides-access-lists.md)
- [An engine that runs under one cover can keep results of an old input](covers-engine-keeps-stale-results.md)
- [A program that stays on one filesystem can pass over covered files](covers-mounts-can-be-seen.md)
- [A brief lock on a covered file does not exclude one on its master copy](covers-brief-locks-go-unseen.md)
- [A container that a command leaves running can keep an input's old bytes](covers-left-container-keeps-old-bytes.md)
- [Root's unmount of a recursive bind takes a cover's mounts along](covers-unmounted-jail-takes-a-put.md)
- [A write to the node's copy that is undone fails no command](covers-undone-write-to-a-copy-goes-unseen.md)
- [A put from tmpfs can mix the bytes of a writer that it cannot see](datasets-put-misses-an-unseen-writer.md)
- [A signal that only asks for progress costs a run its outputs](commands-harmless-signal-discards-outputs.md)
- [A signal to the process group of `plasmid run` reaches the command twice](commands-groups-signal-arrives-twice.md)

### Lists
- [A list could call the objects of a failed put lost](jobs-failed-put-is-called-lost.md)
- [The cohort example called no variant on a contig whose name has a colon](example-cohort-skips-contigs-with-colons.md)
- [Some settings that the `aws` command reads were ignored](s3-settings-were-ignored.md)
- [Equal times and decimals could go to different partitions](arrow-equal-keys-went-apart.md)
- [A load in parts could end without some of its keys](saves-load-in-parts-ended-without-lost-keys.md)
- [A save left out a key that was overwritten meanwhile](saves-left-out-an-overwritten-key.md)
- [`refs` and `jobs` leave out lost objects once the node that put them has ended](jobs-lists-forget-lost-objects.md)
- [Lists leave out what members make together after they were cut off in turn](jobs-lists-miss-late-company.md)
- [Lists raise after two machines vanish together, until they are removed](jobs-lists-raise-for-two-that-vanish.md)
- [`jobs` raises while an heir's shares take turns](jobs-list-raises-while-shares-take-turns.md)

### Drains
- [A drain of many shares missed its notice](../work-follows-what-changed.md)
- [A container's first process ignored a SIGTERM during its start](node-ignored-sigterm-during-its-start.md)
- [A put on a draining node could lose sight of its own copy](drains-recount-hid-a-puts-source.md)
- [A stopping node left with last copies that had come after its signal](drains-missed-copies-that-came-during-a-stop.md)
- [A steward that had missed a drain could call an object lost](jobs-unseen-drain-gives-a-false-loss.md)
- [A drain that was cancelled during a scatter could cost the home its primary](drains-cancelled-drain-cost-a-home-its-primary.md)
- [After a reboot and a rolling restart, a dead worker's objects failed every drain by hand](drains-rebooted-workers-objects-block-them.md)
- [A node with an idle worker took 25 s to stop](drains-waited-for-idle-workers.md)
- [A worker that only watched a stopping node kept it for 25 s](drains-watchers-kept-a-stopping-node.md)
- [Under systemd a restart could wait 15 minutes, cut containers off, or forget the last life](node-restarts-under-systemd.md)

This has no fix, but now has a command of its own:
- [The last node of a cluster stays if its SIGTERM comes late](drains-last-node-never-stops.md)

### Last copies and repairs
- [A silent worker's last copies gave way in a full cluster](store-silent-workers-last-copies-give-way.md)
- [Repairs stalled where jobs filled the heaps](jobs-repairs-stall-in-heaps-that-jobs-fill.md)
- [Two stewards promoted and demoted one copy without end](jobs-two-stewards-undid-each-other.md)
- [Repairs filled a node so that its gets raised `StoreFull`](owners-repairs-take-the-readers-room.md)
- [The first node of a new rack could not read large objects](owners-first-node-of-a-rack-is-filled.md)

These have no fix, and are in the [failure model](../../docs/guarantees.md#failure-model):
- [In a full cluster with no disk, a vanished worker's last copies hold up repairs](owners-vanished-workers-cache-delays-repairs.md)
- [The kernel can still kill a node for a neighbour's overrun](node-killed-for-a-neighbours-overrun.md)
- [A get can evict last copies before its node has any sign of their holder's loss](store-get-before-any-sign-of-a-loss-evicts.md)

### Members
- [Every ProxyStore read failed once enough machines had vanished](members-old-losses-failed-proxystore.md)
- [A seed that restarts behind a cut without its memory founds a new cluster](members-restart-together-in-a-cut.md)
- [A node that restarts behind a firewall that sends resets answers alone](members-restart-behind-a-resetting-firewall.md)
- [A seed that restarts with other seeds, and without its file of lives, splits its cluster](members-seed-with-new-options-and-no-file.md)
- [A thawed node brings back a member that has rebooted and left](members-thawed-node-brings-back-an-old-life.md)
- [Gets can fail while two running nodes have one name](node-two-namesakes-fail-gets.md)
- [Copies went to another cluster's node at a reused address](members-copies-went-to-another-cluster.md)
- [A scatter landed on another node than it named](members-names-led-to-other-nodes.md)
- [A node waited for ever for an address that DNS had dropped](members-waited-for-a-dropped-address.md)

### Jobs and frees
- [A gather's later slices each began a search of their own](jobs-later-slices-searched-anew.md)
- [A shuffle's writer waited four times for its own node](shuffles-writer-waited-four-timeouts.md)
- [A scatter failed in a wave, because a repeated offer was not forwarded](jobs-repeated-offer-was-not-forwarded.md)
- [A second free took the share of a node that was never admitted for another cluster's](jobs-unadmitted-founder-was-foreign.md)
- [A list's later part gave a silent catalog a new timeout](jobs-later-part-of-a-list-waited-anew.md)
- [A scatter raised for a late home that it had already passed over](jobs-scatter-had-one-last-resort.md)
- [A get raised `ObjectLost` after the last holder was back from retirement](jobs-list-was-older-than-a-member.md)
- [A free of another cluster's ref returns, and frees nothing](jobs-free-of-another-clusters-ref.md)
- [A dataset can keep two primaries after its writer's death](datasets-surplus-after-a-writers-death.md)
- [In full heaps, too few objects are counted as short of copies](jobs-full-heaps-count-too-few.md)
- [A free that raced its job's end waited for a steward that had resigned](jobs-free-outwaited-its-steward.md)
- [A freed object came back if all that heard of its free ended together](jobs-free-dies-with-its-recorders.md)

### Lists

### The catalog

## Datasets
- [A list of datasets can wait for a member, and then again for the catalog](datasets-ls-waits-twice.md)
- [A dataset's default second copy caused `StoreFull` beside an empty disk](datasets-second-copy-could-not-spill.md)
- [Other nodes' sweeps could fail a node's first put of a dataset](datasets-sweeps-foil-a-new-home.md)
- [An open dataset gave later files through a link to a directory](datasets-linked-directory-was-read-live.md)
- [A dataset's primary that is larger than every hole above it can keep an object from fitting](datasets-large-primary-cannot-move.md)
- [A dataset's call can fail falsely on a slow link or behind overlapping cuts](datasets-own-clock-gives-false-errors.md)
- [A dataset's put that `close()` failed went on, and stayed for good](datasets-closed-put-stayed.md)
- [Files that one job had added to a dataset were given to the next](datasets-added-files-were-given-on.md)
- [Links through a busy directory that changed places made a dataset of two versions](datasets-busy-directory-mixed-versions.md)
- [A node whose room was only in use by short jobs got no primary of a dataset](datasets-busy-node-counted-as-full.md)
- [A cancelled drain left both primaries of a dataset in one rack](datasets-cancelled-drain-gave-up-a-rack.md)
- [A long drain held up repairs, and even after it was cancelled it held up the next drain](datasets-censuses-were-booked-for-good.md)
- [A `chmod` of a directory above a master copy made an untouched file "keep changing"](datasets-chmod-above-failed-an-open.md)
- [An open hung while another command used a damaged copy](datasets-damaged-copy-in-use.md)
- [A put or an open raised SystemFailure when its own node had ended](datasets-dead-node-blamed-on-the-system.md)
- [A dataset's directory can have an earlier time than its master copy's, while another job has it open](datasets-directory-keeps-an-old-time.md)
- [A drain never ended while its node went on reading new puts](datasets-drain-chased-new-copies.md)
- [A drain never gave up if its only target fetched a dataset and failed, again and again](datasets-drain-gained-from-failing-fetches.md)
- [A drain gave up while a large dataset was moving](datasets-drain-gave-up-while-bytes-moved.md)
- [A drain succeeded on the node that had a dataset's last copy, if that copy was cache](datasets-drain-overlooked-cached-copies.md)
- [In a cluster of mixed versions a dataset was reported as lost, with no word of the cause](datasets-error-hid-a-refused-handshake.md)
- [One crash made every reader of a dataset retain its copy](datasets-every-reader-retained-a-last-copy.md)
- [A slow reader lost one cached source after another, and was told that the dataset was lost](datasets-evicted-sources-gave-object-lost.md)
- [A directory above a master copy that kept changing places made a dataset of two versions](datasets-exchanged-directory-mixed-versions.md)
- [A put that raised left its dataset behind](datasets-failed-put-stayed.md)
- [An open failed for ever after one holder's pause, or never ended after five bad sources](datasets-failed-sources.md)
- [A link that was moved and moved back during a load made a dataset of two versions](datasets-flipped-link-mixed-versions.md)
- [An open gave ObjectLost if a firewall had forgotten its node's connections](datasets-forgotten-connections-gave-object-lost.md)
- [A freed dataset stayed listed on a node that was cut off from its steward](datasets-freed-stays-listed-after-a-cut.md)
- [A free succeeded on a node that had yet to join, and the dataset stayed](datasets-free-before-joining.md)
- [A holder that missed a free kept its copy if the free's node restarted and the others were short of heap](datasets-free-forgotten-after-a-restart.md)
- [A free succeeded on a node that had found none of its peers, and nobody was ever told](datasets-free-with-unknown-peers.md)
- [Records of frees, and of other nodes' datasets, got a node killed for lack of memory](datasets-frees-and-keepers-exhausted-the-heap.md)
- [Files under a writer that went back and forth were given as they had never been together](datasets-hashed-files-of-several-moments.md)
- [A primary that could not be kept held up an open, and evicted other datasets](datasets-hopeless-primary-held-up-an-open.md)
- [`datasets.put` raised `KeyboardInterrupt`, and left its dataset](datasets-interrupted-python-put-stayed.md)
- [Opens took several timeouts when most of --peers was down](datasets-keepers-refused-one-by-one.md)
- [The last copy of a dataset stayed cache for up to `2 T`, and was evicted](datasets-last-cached-copy-was-promoted-late.md)
- [A dataset's last copy was evicted from a node that was drained, or at its quota](datasets-last-copy-stayed-evictable.md)
- [A dataset's last sound primary was demoted on a keeper's old or unconfirmed word](datasets-last-primary-demoted.md)
- [A node that waited to remove an open dataset made its reader's opens fail](datasets-lease-failed-a-readers-open.md)
- [Each link in a dataset took its file's room again](datasets-links-took-their-files-room-again.md)
- [Listing the datasets could get the asking node killed for lack of memory](datasets-listing-killed-its-node.md)
- [A listing left out a node that had paused for a moment](datasets-listing-left-out-a-paused-node.md)
- [A listing left out healthy nodes if other listings were ahead of it](datasets-listing-left-out-healthy-nodes.md)
- [A put raised StoreFull among empty nodes](datasets-missed-order.md)
- [A node removed a user's files that were mounted in a dataset](datasets-mounted-files-were-removed.md)
- [New times for one directory made concurrent opens of a very large tree slow, and failed some](datasets-new-times-failed-concurrent-opens.md)
- [Machines that had mounted other parts of an NFS volume first each read the master copy](datasets-nfs-mount-order-changed-a-key.md)
- [On NFS, a directory that another client had replaced was given as it had been, for up to a minute](datasets-nfs-replaced-directory-stayed-old.md)
- [On NFS, a client's stale pages were saved under the new key, and given to every node](datasets-nfs-stale-pages-were-saved.md)
- [A put or a drain waited a whole --full-timeout on each node that turned out to have no room](datasets-one-full-node-after-another.md)
- [One unlucky scan could pass an earlier version of files in tmpfs for the current one](datasets-one-scan-found-an-earlier-version.md)
- [An open could give a former tree that had none of the dataset's files](datasets-open-gave-an-emptied-tree.md)
- [An open raised `StoreFull` early because another's wait for the same dataset ran out](datasets-open-inherited-a-wait-for-room.md)
- [Nothing named a process that pinned a store with an open dataset](datasets-open-ones-named-no-process.md)
- [An open gave the files that a running job had added to the dataset](datasets-opens-gave-a-running-jobs-files.md)
- [Short jobs that overlapped on one dataset starved the open of another, or a put](datasets-overlapping-jobs-starved-an-open.md)
- [A path in an overlay on tmpfs gave old bytes after a write through a mapping](datasets-overlay-hid-a-tmpfs.md)
- [A short pause of one rack left both primaries of a dataset in the other for good](datasets-primaries-stayed-in-one-rack.md)
- [Primaries of datasets took the room that readers need, so gets raised `StoreFull` for good](datasets-primaries-took-the-readers-room.md)
- [Stopping a node just after its drain failed opens of its datasets with `ObjectLost`](datasets-primary-moved-past-a-census.md)
- [At the spill limit, a dataset's primary can split the room to read a spilled object back](datasets-primary-splits-the-headroom.md)
- [A job was given the file of another job's private filesystem](datasets-private-files-shared-a-key.md)
- [After a holder's crash, a reader's cached datasets filled its store for good](datasets-promoted-copies-filled-a-reader.md)
- [Puts of datasets that overlapped all passed --quota](datasets-puts-passed-the-quota.md)
- [A free that no other node had heard succeeded if dials were refused for a moment](datasets-refused-free-succeeded-unheard.md)
- [A node gave datasets whose files had been removed from /dev/shm](datasets-removed-files-went-unnoticed.md)
- [Datasets on a node that had been taken out of `--peers` gave `ObjectLost` until its drain](datasets-removed-node-was-not-asked.md)
- [A repair could evict the last copy of a dataset](datasets-repair-evicts-a-last-copy.md)
- [A put's path could not be made while other threads made theirs](datasets-sweep-beat-a-new-directory.md)
- [A drain of datasets can wait for a silent owner that has nothing to do with it](datasets-drain-waits-for-a-silent-owner.md)
- [A dataset's last copy stayed evictable on a node that had no heap for its keeper](datasets-no-heap-left-a-last-copy-evictable.md)
- [A dataset's repair evicted last copies that were in use when it was ordered](datasets-repair-passed-the-gate-beside-views.md)
- [A restart under another user's job left its input in `/dev/shm`](datasets-restart-under-a-job-left-its-files.md)
- [Root's jobs and cleaners could change the datasets of a node that runs as a service](datasets-root-could-change-a-services-datasets.md)
- [The errors that Lustre and GPFS give for `sendfile` failed a load](datasets-sendfile-errors-failed-a-load.md)
- [Two commands that loaded from a slow filesystem unseated each other for ever](datasets-slow-loaders.md)
- [On a `/dev/shm` with `huge=always`, each small file of a dataset took 2 MiB](datasets-small-files-took-huge-pages.md)
- [Many small datasets got their node killed for lack of memory](datasets-small-ones-exhausted-the-heap.md)
- [Small outputs cut a store into pieces, so that a large input got `StoreFull` for good](datasets-small-outputs-cut-up-the-store.md)
- [A stopped loader kept a large dataset from being opened on its node](datasets-stopped-loader-kept-its-room.md)
- [Some thousands of datasets stalled every node](datasets-thousands-stalled-every-node.md)
- [A path gave old or torn bytes for good, because a change had left the file's times as they were](datasets-times-missed-a-change.md)
- [A master copy in tmpfs was read at each open, although a node had it](datasets-tmpfs-master-is-read-again.md)
- [A master copy in tmpfs is read at each open while it may have a writer](datasets-tmpfs-master-with-a-writer-is-hashed.md)
- [An open failed if a directory of its master copy was touched during each of three loads](datasets-touched-directory-failed-an-open.md)
- [Two quick resets of a connection made a listing leave out a healthy node](datasets-two-resets-hid-a-node-from-a-listing.md)
- [A change that was undone during a load was kept as the file's contents](datasets-undone-change-was-kept.md)
- [A tree with a link to a very deep file "kept changing"](datasets-very-deep-link-kept-changing.md)
- [`plasmid status` and the metrics left out calls on datasets](datasets-waits-were-not-shown.md)
- [A member of one node's `--group` could hide changes from the users of another node](datasets-watch-shared-between-groups.md)
- [A write lease on a master copy failed an open](datasets-write-lease-failed-an-open.md)
- [A write through a page that had outlasted its mapping went unseen](datasets-write-through-a-pinned-page.md)
- [A writer that keeps step with the hashing gets files given as they never were together](datasets-writer-in-step-with-the-hashing.md)
- [A failed put of several datasets left the others behind](datasets-failed-put-of-several-left-the-rest.md)
- [A command passed though its copy of an input had been changed](covers-changed-copy-went-unnoticed.md)
- [The check of a cover passed after changes that tools can see](covers-check-missed-changes.md)
- [A command that waited for its input to change never ended](covers-command-waited-for-a-change.md)
- [A cover hid a file's locks and extended attributes](covers-hid-locks-and-attributes.md)
- [A process that a command left running found its input empty](covers-left-process-saw-an-empty-input.md)
- [Under a cover, `cp -p` and `gzip` opened private files to other users](covers-opened-private-files.md)
- [`plasmid run` waited for the room that its own inputs held](covers-waited-for-their-own-room.md)
- [On GlusterFS, a path gave old bytes](datasets-fuse-gave-old-bytes.md)
- [Loading a dataset ended its caller's locks, and SQLite lost a commit](datasets-load-ended-its-callers-locks.md)
- [A write to `/dev/fd/N` of a dataset's open file destroyed a put](datasets-open-file-could-be-written.md)
- [An open dataset gave files of a later version](datasets-open-mixed-in-later-files.md)
- [`datasets.open(store, name).path` led to nothing](datasets-path-of-a-collected-put-was-empty.md)
- [A put from tmpfs saved files as they never were together](datasets-put-mixed-a-mapped-writers-bytes.md)
- [An open failed if another job removed its directory in the input](datasets-removed-directory-failed-an-open.md)
- [A sweep removed a user's directory for its name](datasets-sweep-removed-a-users-directory.md)
- [The free of a mistyped name succeeded](datasets-free-of-a-mistyped-name-succeeded.md)
- [Private files came back from a put readable by all](datasets-put-made-private-files-public.md)
- [An open fell back to the master copy if its link was switched at that moment](datasets-switched-link-gave-no-copy.md)

## Commands and Snakemake
- [A copy of a put's private file was open to a group](covers-private-put-was-opened-to-a-group.md)
- [Under a user namespace, a copy of a group's file got another group](covers-user-namespace-hides-groups.md)
- [`plasmid run` saved an old output that a script in its pipe was about to replace](commands-run-misses-a-late-writer.md)
- [A write to the node's copy through a mapping failed no command](covers-mapped-write-to-a-copy-goes-unseen.md)
- [An input that was replaced and put back failed no run](covers-swapped-master-goes-unseen.md)
- [A program that `popen` left outside its cover was not ended at a change](covers-program-left-outside-was-not-ended.md)
- [A file that shut a user out came back from a put open to that user](datasets-put-opened-what-a-list-had-closed.md)
- [A put among its sources kept a program under a cover that was known to mislead it](covers-put-kept-a-program-under-its-mounts.md)
- [The rename of another hard link to an input failed a run](covers-renamed-hard-link-failed-a-run.md)
- [`plasmid run` did not start a command as its caller would have](commands-run-started-programs-differently.md)
- [`plasmid run` saves a directory that a later stage of its pipe has yet to fill](commands-run-saves-an-unfinished-directory.md)
- [`plasmid run --copies` leaves its earlier outputs if its node dies for good](commands-dead-node-leaves-earlier-outputs.md)
- [A job sees the files that root adds to a dataset after the job has opened it](datasets-overlapping-jobs-see-added-files.md)
- [A dataset's path that was given before `/dev/shm` was cleaned can lead to another user's file](node-path-after-cleaning.md)
- [A Snakemake rule that runs `find`, `tar` or `cp -r` on a directory sees no files, and succeeds](snakemake-directory-is-a-link.md)
- [A Snakemake rule that runs `tar` or `cp -a` on a single file gets a link](snakemake-file-is-a-link.md)
- [A Snakemake job on a cluster loses its old outputs if its put goes during the run](snakemake-put-goes-under-a-cluster-job.md)
- [A link that a Snakemake rule makes to its input dangles after an eviction](snakemake-staged-link-dangles.md)
- [A directory that root adds to a dataset stays in `/dev/shm` if the node is not root's](datasets-added-directory-cannot-be-removed.md)
- [The Slurm recipe failed with `--ntasks`, beside another job, and when a task overran](commands-slurm-recipe-broke-in-real-jobs.md)
- [`plasmid run` failed a good command because of files that were not its input's](commands-added-files-failed-a-run.md)
- [Some bad arguments gave a traceback, and a limit of 0 meant no limit](commands-bad-arguments-gave-tracebacks.md)
- [`plasmid run` saved an output without the files that a cleaner had removed from a linked input](commands-cleaned-link-saved-less.md)
- [`--names /dev/stdout` wiped the log that standard output went to](commands-descriptors-name-wiped-a-log.md)
- [`plasmid run` left an output that a drain had moved before its node restarted](commands-drained-output-was-left.md)
- [A `plasmid get -o` that failed while it wrote destroyed the existing file](commands-failed-get-destroyed-a-file.md)
- [`plasmid get` and `plasmid run` missed a file that was removed, or took in one that was added, during the open](commands-get-missed-a-file-cleaned-during-the-open.md)
- [`plasmid get` and `plasmid run` succeeded with a dataset that had lost files](commands-half-cleaned-input.md)
- [`plasmid run` let go of an input that its output linked to](commands-inputs-went-before-outputs-were-saved.md)
- [A signal while `plasmid put` cleaned up left its dataset saved, with no name printed](commands-interrupted-put-stayed.md)
- [A signal just after `plasmid run` had given the names freed the outputs](commands-late-signal-freed-named-outputs.md)
- [`plasmid run` saved nothing if one output linked to an input whose room another needed](commands-linked-input-was-evicted.md)
- [After `kill -9` of `plasmid run`, a process that could not be killed left the others running](commands-one-unkillable-process-spared-the-rest.md)
- [Another user's link in `/tmp` made `plasmid get -o` replace any file of the caller's](commands-output-planted-by-another-user.md)
- [A failed `plasmid run` freed its outputs one by one, and each waited for a node that was down](commands-outputs-were-freed-one-by-one.md)
- [`plasmid put -` took a pause in a non-blocking input for its end](commands-put-cut-its-input-short.md)
- [`plasmid put -` left its spool behind under a relative `$TMPDIR`](commands-relative-spool-stayed.md)
- [A file that `plasmid get -o` replaced could be read by more users than the old one](commands-replaced-file-was-opened-to-others.md)
- [A restart of the node between two outputs of `plasmid run` left the first saved](commands-restart-between-outputs.md)
- [`plasmid run` saved an output that a descendant of the command was still writing](commands-run-saved-an-unfinished-output.md)
- [`plasmid run` saved its own temporary files with an output that linked to `$TMPDIR`](commands-run-saved-its-own-mirror.md)
- [A signal while `plasmid run` saved its outputs left some of them saved and unnamed](commands-signal-left-some-outputs.md)
- [A signal just before a later output failed left the earlier outputs of `plasmid run` saved](commands-signal-with-a-failure-left-outputs.md)
- [Ctrl-C and `kill -9` of its group missed a command of `plasmid run` that had a group of its own](commands-signals-missed-other-groups.md)
- [`plasmid put -` raised `StoreFull` just after a large dataset had been freed](commands-stream-was-refused-after-a-free.md)
- [`plasmid run` refused too many `--copies` only after its command had run](commands-too-many-copies-were-refused-late.md)
- [The Snakemake plugin deleted a file of the master copy, and gave rules empty stand-ins](snakemake-deleted-the-master-copy.md)
- [The documented way to copy a Snakemake input failed for every user but root](snakemake-documented-copy-was-read-only.md)
- [A workflow failed with `StoreFull` because the input of a job that had ended stayed in the store](snakemake-finished-job-kept-its-room.md)
- [A Snakemake rule with more than 336 inputs failed with "Too many open files"](snakemake-gather-ran-out-of-descriptors.md)
- [A workflow failed with `StoreFull` if the inputs of jobs that were selected together did not fit together](snakemake-jobs-of-one-round.md)
- [A Snakemake job could read two versions of an input that changed while it ran](snakemake-link-moves-under-a-running-job.md)
- [A workflow failed with `StoreFull` if a job of the same round had the previous job's input](snakemake-link-of-an-unserved-job-kept-its-room.md)
- [The Snakemake plugin did not find a dataset that a checkpoint had put](snakemake-missed-a-new-name.md)
- [One missing put stopped a whole Snakemake run, even with `snakemake --keep-going`](snakemake-missing-put-stops-the-run.md)
- [The package allowed versions of Snakemake with which the plugin fails](snakemake-old-versions-were-allowed.md)
- [The Snakemake plugin kept every input in the store until the workflow ended](snakemake-pinned-every-input.md)
- [Snakemake kept old results after a link was pointed at another release](snakemake-repointed-link-was-missed.md)
- [A node's restart, or a holder's short pause, failed a Snakemake workflow](snakemake-restart-or-pause-failed-a-workflow.md)
- [After its node had restarted, a Snakemake workflow started no job until its long jobs had ended](snakemake-restart-passed-for-a-change.md)
- [Snakemake kept outdated outputs while the holder of a put was silent](snakemake-silent-holder-kept-old-outputs.md)
- [`snakemake --touch` failed because a put was missing, though it reads no input](snakemake-touch-failed-for-a-missing-put.md)
- [Snakemake compared a changed input with a killed run's copy, and kept old results](snakemake-trusted-a-killed-runs-link.md)
- [`plasmid run` reported success for a command whose inputs had been cleaned away](tools-run-after-cleaning.md)
- [`plasmid put -` freed a dataset whose name it had printed](commands-put-freed-what-it-had-named.md)
- [`plasmid run` saved an earlier run's output if the command changed its directory](commands-run-saved-a-stale-output.md)
- [`plasmid run` saved half an output if the command caught SIGTERM](commands-run-saved-after-a-caught-signal.md)
- [`plasmid run ... | gzip >out.gz` saved a cut-off output](commands-run-saved-what-a-pipe-still-wrote.md)
- [`plasmid slurm` ignored the secret in its `--config`](commands-slurm-ignored-a-configured-secret.md)
- [Under Slurm, the nodes left before the command could save its results](commands-slurm-nodes-left-before-the-command.md)
- [`plasmid status` crashed in a locale that is not UTF-8](commands-status-crashed-in-other-locales.md)
- [On a draining node, a failed `plasmid run` left its first output saved](commands-run-left-one-output-on-a-draining-node.md)
- [`plasmid get` and `plasmid put -` succeeded with bytes that the disk had refused](commands-trusted-unconfirmed-writes.md)
- [`plasmid up` ignored a `--config` from its standard input](commands-up-ignored-a-piped-config.md)
- [The Snakemake recipe let `--forceall` remove the last copy of a freed put](snakemake-recipe-removed-a-puts-last-copy.md)

## Copies, repair and drains
- [A free was lost with its recorders, though its caller's node remembered it](jobs-caller-did-not-teach-the-founder.md)
- [A staying node left with every last copy when the others were restarted again](drains-staying-node-left-at-a-later-restart.md)
- [A rolling restart left both copies of objects in one rack for good](owners-copies-stayed-in-one-rack.md)
- [The heir of many jobs overran its heap, and repaired nothing](jobs-heir-of-many-overran-its-heap.md)
- [A count of detached objects was short if a drained node and one other were cut off](jobs-drained-node-was-a-witness.md)
- [An heir never heard of an unreadable copy that was being fetched anew](jobs-heir-missed-a-copy-fetched-anew.md)
- [A put on a draining node outlived its killed worker](jobs-put-on-a-draining-node-outlived-its-worker.md)
- [A job became an orphan though its driver had connected again](jobs-reconnected-driver-was-no-driver.md)
- [`jobs` raised for a healthy heir if a share's last copy went during the list](jobs-list-waited-for-a-share-that-was-gone.md)
- [One silent node costs a put or a scatter two timeouts if the next node must evict](owners-gate-doubles-a-silent-nodes-cost.md)
- [A drain took a brief refusal for an owner's death](owners-brief-refusal-excused-an-owner.md)
- [A moment of refused dials made `locations` leave out a holder](owners-brief-refusal-hid-a-holder.md)
- [A drain that was cancelled went on, and succeeded over objects that would die](owners-cancelled-drain-went-on.md)
- [A repair evicted last copies while their owner waited for a silent reader](owners-check-answered-before-a-silent-reader-was-passed-over.md)
- [A repair evicted last copies that their owner's sweep had yet to reach](owners-check-answered-before-the-sweep.md)
- [A repair evicted last copies once it had waited long enough for their owner](owners-repair-outwaited-an-owner.md)
- [An owner waited for the check of an object that had been freed](owners-check-of-a-freed-object-awaited.md)
- [A lease did not run out while its machine was suspended](owners-clock-stopped-in-suspend.md)
- [A second node with a copied name took primaries that were meant for the first](owners-copied-name-takes-primaries.md)
- [A second node with a copied name made holders destroy a living owner's objects](owners-copied-name.md)
- [A drain left an object's only primary on a node outside `--peers`](owners-copies-outside-the-list.md)
- [A drain gave up a sound copy for a damaged one](owners-damaged-copy-counted.md)
- [A drain turned a reader's whole cache into primaries](owners-drain-filled-a-reader.md)
- [A placement that brought no byte renewed a drain's patience](owners-drain-gained-from-no-bytes.md)
- [A drain gave up although everything had moved and was confirmed](owners-drain-gave-up-on-slow-rounds.md)
- [A drain gave up on a large object that was moving at full speed](owners-drain-gave-up-while-bytes-moved.md)
- [A drain could succeed, and let go of a copy, just after hearing that it was the last](owners-drain-ignored-news-of-a-last-copy.md)
- [A drain did not give up while other nodes refused its objects for their quota](owners-drain-over-quota-never-gave-up.md)
- [A drain's pauses grew with the square of its objects](owners-drain-paused-by-the-square.md)
- [A drain waited at full nodes, though another had been emptied](owners-drain-skipped-an-emptied-node.md)
- [A drain of detached objects stalled their owner's node](owners-drain-stalled-the-node-of-detached-objects.md)
- [A drain called a node safe to stop while it had the only copies of objects](owners-drain-trusted-old-confirmations.md)
- [A drained node kept last copies for good, and had no room to read](owners-drained-node-kept-last-copies.md)
- [An owner went on counting a primary that had been dropped as an orphan](owners-dropped-orphan-counted.md)
- [A node whose drain had failed kept what it had handed over, and had no room to read](owners-failed-drain-kept-readers-room.md)
- [One failed copy made an owner take a holder that answered for dead](owners-failed-placement-hid-a-holder.md)
- [A drain took a firewall for an owner's death, and let a last copy go](owners-firewall-excused-an-owner.md)
- [Stopping a drained node failed a get that was under way](owners-get-failed-when-drained-node-stopped.md)
- [A copy that was checked on a hung disk held up the promotion of others](owners-hung-disk-holds-up-promotions.md)
- [A drain gave up behind a nearly full node that had room for each object, but not for all](owners-insist-on-more-than-fits.md)
- [A drain gave up behind a full node, though another had room](owners-insisted-on-a-full-node-first.md)
- [With its owner's quota used up, a last copy stayed evictable and was lost](owners-last-copy-beyond-the-quota-stayed-evictable.md)
- [An object's last copy was not promoted, and stayed evictable](owners-last-copy-stayed-evictable.md)
- [A last copy stayed evictable while its object's repair waited at a full node](owners-last-copy-waited-behind-a-full-node.md)
- [A pong from before a cut made an owner learn late that a holder was lost](owners-late-pong-hid-a-cut.md)
- [`locations` named a dead holder for too long if a cut delayed its refusal](owners-late-refusal-kept-a-holder-named.md)
- [A drained node kept a former last copy if one message was lost](owners-lost-demote-left-a-copy-retained.md)
- [A node whose address had been taken away still took primaries](owners-name-stayed-proved-after-its-address-moved.md)
- [Copies waited at a node whose store and spill file were both full](owners-node-at-its-spill-limit-looked-roomy.md)
- [Messages from an old connection could be read after those of a newer one](owners-old-connection-read-late.md)
- [Old damage to a cached copy turned a pause of the sound primary into ObjectCorrupt](owners-old-damage-made-a-pause-corrupt.md)
- [A holder's pong vouched for primaries that it had dropped as orphans](owners-pong-vouched-for-dropped-orphans.md)
- [A holder's death turned a reader's whole cache into primaries](owners-promoted-cache-filled-a-reader.md)
- [A reader outside `--peers` inherited the standing of a home, and relieved the only other primary](owners-reader-took-a-homes-standing.md)
- [Repairs and puts gave up before they reached a node that had room](owners-refusals-miscounted.md)
- [A last copy stayed evictable if its node had refused to keep it earlier](owners-refused-copy-passed-for-a-primary.md)
- [A repair evicted last copies for their heap, without waiting for their promotion](owners-repair-evicted-last-copies-for-heap.md)
- [A repair evicted the last copies of other objects](owners-repair-evicted-last-copies.md)
- [A repair evicted last copies whose owner had yet to hear of the loss](owners-repair-outran-other-owners.md)
- [A repair that was stuck on a quota sent its objects again and again](owners-repair-over-quota-resent-for-ever.md)
- [A drain moved a primary to a node outside `--peers` that had once been its home](owners-restarted-home-outside-the-list.md)
- [A put with copies waited for ever on a node that kept restarting](owners-restarting-node-kept-a-put-waiting.md)
- [After a long cut, the room of freed objects came back up to 15 minutes late](owners-room-late-after-a-long-cut.md)
- [An owner left a draining node's copy out of a list that it called complete](owners-search-left-out-a-draining-holder.md)
- [A demoted copy could become cache without having been asked about](owners-second-demotion-let-go-unasked.md)
- [A last copy was evicted while the owner waited for a silent holder](owners-silent-holder-delayed-a-promotion.md)
- [The simulator crashed in an ambush whose objects were not saved yet](owners-simulator-freed-nothing.md)
- [`locations` named one holder just after two copies were made](owners-stale-verdict-hid-a-holder.md)
- [Two primaries stayed in one rack after an outage](owners-stand-in-shared-a-rack.md)
- [Surplus primaries stayed after a pause](owners-surplus-primaries-stayed.md)
- [A drain counted on a copy that was sound in memory and damaged on disk](owners-unchecked-bytes-on-disk.md)
- [A large scatter to a node that cannot be dialed failed late](owners-undialed-node-failed-a-scatter-late.md)
- [The objects of a node that had left could not be freed, and blocked every drain](owner-that-left-blocked-drains.md)
- [Each idle owner probed each of its holders](owner-each-idle-one-probed-each-holder.md)
- [An heir took the primary from a job object's healthy home](jobs-heir-demotes-a-home.md)
- [A get of a job's object raised `ObjectLost` just after a slow holder's connection broke](jobs-old-search-gave-a-holder-no-time.md)
- [When most nodes drained at once, a drain could run for five times its patience](owners-many-drains-outlast-their-patience.md)
- [A large detached put that had failed left objects if its process was killed at once](client-exit-cuts-off-a-failed-puts-free.md)
- [A get of a job's object raised `ObjectLost` just after its node's long cut had healed](jobs-false-loss-just-after-a-heal.md)
- [A restarted seed called an object lost, and drains left a free on one node](jobs-young-heir-and-lone-recorder.md)
- [A home that is cut off during a job's scatter drops its copy](jobs-cut-off-home-drops-its-copy.md)
- [One refused dial failed a job's scatter](jobs-refusal-fails-a-scatter.md)
- [A put raised `JobEnded` for a living job, just after its node's long cut had healed](jobs-unknown-just-after-a-heal.md)
- [`ObjectLost` for a job's object was late in the later slices of a gather](jobs-new-steward-makes-an-error-late.md)
- [A job's freed object gave `ObjectLost` while its steward could not answer](jobs-freed-object-is-called-lost.md)
- [A freed dataset came back, though the node that had freed it still ran](jobs-caller-forgot-its-free.md)
- [A node that was cut off went from `ObjectFreed` back to `ObjectLost`](jobs-cut-off-reader-forgot-a-free.md)
- [A node forgot a free as soon as another share had one](store-shares-shared-eight-tombstones.md)
- [A drain passed over the copy that had replaced a damaged primary](drain-passed-over-a-replaced-primary.md)
- [A free could pass over a copy whose reports never reached the steward](jobs-free-passed-over-an-unreported-copy.md)
- [A get raised `ObjectLost` though a provisional copy was in reach](jobs-heir-hid-a-provisional-copy.md)
- [An owner whose answers were very late lost its copies as orphans](owners-late-answers-counted-as-silence.md)
- [SIGTERM lost last copies at its deadline, and exited with status 0](drains-deadline-lost-last-copies.md)
- [`plasmid drain` called a node safe although objects would die with it](drains-dry-run-called-a-node-safe.md)
- [A drain did not wait for the repair of a primary that it found damaged](drains-ended-before-a-damaged-primary-was-repaired.md)
- [A drain succeeded with a job's last copies on the node](drains-excused-a-jobs-last-copies.md)
- [Idle jobs slowed a drain](drains-idle-jobs-took-the-window.md)
- [The last node of a rolling restart gave up, though the others were running](drains-last-node-gave-up-beside-restarted-ones.md)
- [A drain that was cut off had moved half of every large object](drains-moved-all-large-objects-at-once.md)
- [A quota, or the room for reading back, lost last copies](drains-quota-and-headroom-lost-last-copies.md)
- [Second copies took the room that last copies needed](drains-second-copies-took-the-room.md)
- [A drain sent objects twice, and the extra copy could evict a last one](drains-sent-objects-twice.md)
- [Last copies waited at a node that could not take them, beside nodes that could](drains-waited-at-a-full-node.md)
- [A drain never ended if the node cached an object of a rebooted machine's worker](drains-waited-for-a-rebooted-nodes-worker.md)
- [A steward that was short of heap kept every drain from evicting its job's cache](drains-were-blocked-by-a-steward-short-of-heap.md)
- [`refs` listed puts that had not ended, and left out lost objects that `jobs` counted](jobs-lists-had-open-puts-and-hid-losses.md)
- [A drain beside a failing disk made the node spin for ever](jobs-unreadable-copies-hung-a-draining-node.md)
- [A repair evicted the last copies of an owner that was cut off for long](owners-repair-took-a-cut-off-owners-last-copies.md)
- [One silent worker's cache stopped other jobs' repairs and drains](owners-silent-workers-cache-stopped-repairs.md)
- [SIGTERM went on with the vouches of an earlier drain](drains-sigterm-rested-on-old-vouches.md)
- [A steward and a draining holder talked without end about a cached last copy](drains-steward-and-holder-talked-without-end.md)
- [A job or a put that was made during a cut or a restart had one copy for life](jobs-default-copies-followed-a-wrong-view.md)
- [A job ended when its driver's node was restarted](jobs-ended-with-their-drivers-node.md)
- [Leaving a detached job's `with` raised once its node had restarted](jobs-detached-with-raised-after-a-restart.md)
- [Silence destroyed a living owner's objects, though there was room](owners-silence-emptied-a-living-job.md)
- [A node gave up when its full partner was restarted to make room](drains-gave-up-when-a-full-partner-restarted.md)
- [A leaving node misjudged the cache of a silent worker](drains-misjudged-a-silent-workers-cache.md)
- [A node left with last copies that it had read after its SIGTERM](drains-missed-copies-read-after-sigterm.md)
- [A late get brought an ended job back to life](jobs-late-get-revived-an-ended-job.md)
- [With one link cut or rejected, `jobs` counted zero and `refs` was short](jobs-listing-passed-over-a-running-member.md)
- [`refs` and `datasets.ls` left out what only a silent node had](jobs-lists-omit-a-silent-node.md)
- [Lists raise for a node that was drained and then killed](jobs-lists-raise-for-a-drained-node.md)
- [After two crashes, or a crash beside a restart, lists raised until a removal](jobs-lists-raised-after-two-crashes.md)
- [Lists were short beside one paused node if a second copy had gone with no life's end](jobs-lists-missed-copies-that-went-alone.md)
- [An audit could settle a life before its copies were made again](jobs-audits-passed-before-the-repairs.md)
- [An audit could wait for good for a member that was down](jobs-audit-waited-for-a-dead-member.md)
- [`refs` of a job that was made beyond a cut could be empty while the cut healed](jobs-lists-compared-stamps-across-a-cut.md)
- [`refs` left out what a member saved in a brief return](jobs-lists-missed-a-brief-return.md)
- [A list could raise for a cut of under half a timeout](jobs-lists-waited-for-a-dropped-answer.md)
- [`locations` raised for a brief cut, and `locations_many` waited anew for each window](jobs-locations-raised-early-and-late.md)
- [`locations` gave an empty list just after the only holder had returned](jobs-locations-was-empty-after-a-thaw.md)
- [`locations` went on naming a node that had left](owners-locations-named-a-leaver.md)
- [A read that settled twice crashed its node](transfer-read-settled-twice.md)
- [A scatter failed if a home restarted before the second copy](jobs-scatter-fails-for-a-restarted-home.md)
- [A count of detached objects was short if a node was cut off before it had joined](jobs-unjoined-node-saved-unannounced.md)
- [A healthy node served a freed object whose holder only it could reach](jobs-free-missed-a-holder-behind-a-bridge.md)
- [`plasmid jobs --end LABEL` failed while any job could not be counted](commands-end-needs-a-whole-list.md)
- [A lone node could not be drained onto its successor](drains-wanted-two-default-copies-from-one-node.md)
- [A reader evicted possible last copies though it could have spilled](store-readers-evicted-last-copies-before-spilling.md)
- [A get just after a crash can evict last copies](store-get-just-after-a-crash-evicts.md)
- [`plasmid run` and the libraries saved a dataset on one node by default](datasets-default-was-one-copy.md)
- [A node that had been taken out of `--peers` failed every drain](drains-counted-a-retired-node.md)
- [A drain left one copy of an object that asked for two](drains-halve-an-explicit-two-copies.md)
- [A node exited with 0 though its own workers' objects ended with it](drains-status-hides-local-workers-objects.md)
- [SIGTERM lost the objects of a worker whose node was paused](drains-leave-a-paused-owners-primaries.md)
- [A steward promoted a home's primary again and again](jobs-home-was-promoted-for-ever.md)
- [A job's scatter calls its home unreachable when only the copy there is damaged](jobs-damaged-home-is-called-unreachable.md)
- [One cut link kept a lost copy from being made again](jobs-one-cut-link-stopped-repairs.md)
- [A steward's incomplete knowledge gave a false `ObjectLost`](jobs-verdicts-on-incomplete-rolls.md)
- [A put with copies hung at a full node beside a bad link](pushes-doubts-restarted-a-wait-for-room.md)
- [A steward promoted a returning rack's primary again and again](jobs-spare-was-promoted-for-ever.md)
- [A copy that was read on a stripe could outlast its job](jobs-copies-from-stripes-had-no-job.md)
- [Each slice of a long gather gave silent members new time](jobs-long-gathers-met-silence-anew.md)
- [Three errors from a view that was a moment behind](transfer-stale-advice-about-members.md)
- [A job that is in use can be dropped as an orphan](jobs-in-use-can-pass-for-orphans.md)
- [A node that was cut off for long brings an ended job back](jobs-ends-and-frees-are-forgotten.md)
- [Ended jobs fill the heap](jobs-ended-ones-fill-the-heap.md)
- [A drain failed while other nodes made jobs or freed objects, or behind one cut link](drains-waited-for-records-that-kept-coming.md)
- [A node took a rolling restart for the end of its cluster, and left with every last copy](drains-took-a-restart-for-the-clusters-end.md)
- [Just after its return, a node served objects that had been freed](jobs-returning-node-served-freed-objects.md)
- [A steward's own free missed a holder behind one cut link, and a driver's end missed guests](jobs-free-missed-a-holder-behind-a-cut-link.md)
- [Behind a rejecting firewall, `free` and `end_job` succeeded though no other node had heard](jobs-free-behind-a-firewall-was-confirmed.md)
- [Between two nodes, a rejecting firewall let a free succeed unheard](jobs-free-between-two-behind-a-firewall.md)
- [A put was refused just after a node that it needs was back in reach](owners-put-trusts-a-stale-view.md)
- [A put with a copy on every node failed just after the last had joined](members-put-misses-a-new-member.md)

## Pushes and scatters
- [A copy that fitted waited behind a larger one that did not](pushes-copy-waited-behind-a-larger-one.md)
- [A scatter whose staged copy was damaged raised OwnerDied about its own caller](pushes-damaged-scatter-blamed-its-caller.md)
- [A scatter whose staged copy was damaged raised ObjectLost](pushes-damaged-scatter-was-called-lost.md)
- [A destination could get a small share for some seconds after a cut had healed](pushes-destination-starved-after-a-cut.md)
- [A push or a repair from a silent node took a timeout for every 64 objects](pushes-each-window-cost-a-timeout.md)
- [A destination got an early lead, and then too little while it paid that back](pushes-early-lead-was-paid-back-unequally.md)
- [A push far behind one that waits for room did not notice that its object was lost](pushes-far-down-a-queue-miss-a-loss.md)
- [A destination that stalled with a node's first block delayed the others twice](pushes-first-stalled-block-cost-two-waits.md)
- [A put that had met a full node outlasted only one brief refusal](pushes-full-node-cost-a-put-its-grace.md)
- [A push that gave up its room got a new timeout](pushes-giving-way-renewed-a-timeout.md)
- [A destination got half its share some seconds after a one-way cut](pushes-half-a-share-after-a-one-way-cut.md)
- [Many stuck queues took every offer of a link](pushes-many-queues-took-every-offer.md)
- [With several senders, pushes far down their queues still missed a loss](pushes-monitors-beyond-the-limit-were-dropped.md)
- [Old word that a destination was full failed a new scatter](pushes-old-word-of-a-full-store.md)
- [A slow destination with one push at a time cost the others a third of the link](pushes-one-at-a-time-held-others-back.md)
- [One destination got twenty times the share of the others](pushes-one-destination-took-the-link.md)
- [Repairs, scatters and pushes waited for each other, and objects were lost meanwhile](pushes-one-queue-held-up-repairs-and-scatters.md)
- [A connection that had stalled for a moment got a twentieth of a share for seconds](pushes-recovering-connection-was-excused-too-long.md)
- [One refusing node after another kept a failed put waiting](pushes-refusing-nodes-kept-a-put-waiting.md)
- [An object that was scattered twice was unknown to its owner, and never freed](pushes-repeated-scatter-was-never-freed.md)
- [A push or a repair lost its progress when a link broke](pushes-reset-threw-progress-away.md)
- [A scatter of two copies took a second timeout for a node that had already failed it](pushes-scatter-of-two-copies-failed-late.md)
- [Scatters to a full node renewed each other's wait](pushes-scatters-to-a-full-node-renewed-each-other.md)
- [One destination could get 1.4 times the share of another over a short stretch](pushes-shares-differ-at-one-seed.md)
- [On a long path, a short cut failed a push or a scatter](pushes-short-cut-on-a-long-path.md)
- [One stalled destination held up the others for two ticks, or filled the budget](pushes-stalled-destination-delayed-others.md)
- [Thousands of stuck scatters to one node held up a push to it](pushes-thousands-of-stuck-scatters.md)
- [Pushes to other nodes kept a throttled worker waiting](pushes-throttle-was-renewed-by-other-nodes.md)
- [Tiny objects that got through kept a large push trying for ever](pushes-tiny-offers-renewed-a-choked-push.md)
- [A push that only waited for room failed along with a placement that could not pass](pushes-waiting-push-failed-with-a-choked-placement.md)
- [A push that waited for room did not notice that its object was lost](pushes-waiting-push-misses-a-loss.md)
- [A push of a worker's own objects can raise `OwnerDied`](pushes-owner-is-told-that-it-has-died.md)

## Memory
- [A range of a spilled object did not hear of its free while it waited for room](store-range-missed-a-free-while-waiting.md)
- [Two kinds of false progress kept a hopeless wait for room from ending](store-hopeless-waits-saw-false-progress.md)
- [A gather could raise `StoreFull` for an object whose first read from disk failed](store-read-loses-its-room-after-a-disk-error.md)
- [A disk that hung just after a large put kept that put's room after its free](store-hung-disk-holds-freed-room.md)
- [A heap that has been full can outgrow `--heap` by a few MiB](store-heap-outgrows-its-size.md)
- [A put that cannot leave room to read back counts on a disk that others may fill](store-disk-fills-behind-a-large-put.md)
- [A last copy that no other node can take may keep spilled objects from being read](store-last-copy-in-the-room-to-read-back.md)
- [A call that has saved a part on another node can deadlock with a second call there, and raise StoreFull](store-scatters-to-one-node-deadlock.md)
- [Further copies can fill one node of a nearly full cluster, whose readers then wait](store-further-copies-fill-one-node.md)
- [Scatters to one home filled its partners, and a producer among them got `StoreFull`](store-hot-home-fills-its-partners.md)
- [On an overloaded machine, small scatters can starve a large one](store-large-scatter-starves-under-load.md)
- [The kernel killed the node when a job in its cgroup overran](node-killed-for-a-neighbour.md)
- [Nodes ran their cgroup out of memory as they started](node-start-overran-its-cgroup.md)
- [Under cgroup version 1, cached inodes keep a freed or evicted dataset's room from coming back](store-cached-inodes-keep-a-datasets-room.md)
- [In a tight cgroup, a few detached puts raise `StoreFull` while a dataset of many files is put](store-dataset-put-fails-detached-puts.md)
- [A node that holds declined pushed copies is never idle](store-declined-pushes-keep-their-holder-busy.md)
- [A dataset's removal took memory that workers, or a dataset that was loading, already had](store-removal-took-memory-that-was-gone.md)
- [An adoption or a scatter took the room that is kept for reading spilled objects back](store-adopt-takes-the-room-to-read-back.md)
- [An adoption raised StoreFull at once where a put would have waited](store-adoption-did-not-wait.md)
- [An adopted object was saved on bytes that were already damaged on disk](store-adoption-rested-on-bad-bytes-on-disk.md)
- [An adoption lost the room that it had waited for, and heard nothing while it waited](store-adoption-waited-blindly.md)
- [Small calls starved the one unfinished put that could have finished](store-batched-put-was-starved-behind-another.md)
- [Puts of many objects waited for each other beside a small spill file](store-batched-puts-counted-on-a-whole-spill-file.md)
- [Puts of many objects could still deadlock if a view split the store](store-batched-puts-deadlock-beside-a-view.md)
- [Puts of many objects that each fit the store waited for each other](store-batched-puts-deadlocked.md)
- [A put of many large objects began by spilling other unfinished ones, and none could finish](store-batched-puts-spilled-each-other-in-vain.md)
- [A node crashed in its compactor, with no fault at all](store-compactor-slid-past-the-end.md)
- [A dataset's inodes, and its files that were still mapped, took memory that no room paid for](store-datasets-take-uncounted-memory.md)
- [`contains` stayed true of a freed object whose copy had been declined](store-declined-copy-is-said-to-be-here.md)
- [Many declined pushed copies starved each other's reports](store-declined-pushes-starved-their-reports.md)
- [Pushed detached objects were evicted at once if their owner had used half its heap](store-declined-pushes-vanished.md)
- [A detached object took more heap than the 170 bytes that were promised](store-detached-objects-exceed-the-promised-size.md)
- [Detached objects from each node had a quota of their own](store-detached-scatters-multiplied-the-quota.md)
- [A cgroup of the documented size refused the last eighth of its objects](store-documented-size-is-refused.md)
- [`create()` raised `StoreFull` with under 4 KiB to spare, where a put of that size fit](store-draft-needs-whole-pages.md)
- [A drain got a node that was full of small objects killed](store-drain-killed-a-full-node.md)
- [The drain of a node with declined pushed copies got their owner's node killed](store-drain-of-declined-pushes-killed-their-owner.md)
- [A drain got a full node killed if its objects had hundreds of owners](store-drain-of-many-owners-killed-a-full-node.md)
- [A large spilled object could not be read once others had filled the disk](store-filled-disk-stranded-a-large-object.md)
- [A healthy disk was taken for hung while it erased freed objects, or after its node was frozen](store-freeing-spilled-objects-blocks-reads.md)
- [At the spill limit, saved objects could not be read, in three more ways](store-full-disk-left-no-room-to-read-back.md)
- [A node whose heap was full made no new copies of the detached objects that it holds](store-full-heap-puts-off-repairs.md)
- [A gather counted the pages of an adopted object twice](store-gather-counted-shared-pages-twice.md)
- [A gather of a freed object and one whose owner is cut off can fail late](store-gather-of-freed-and-cut-off-objects-is-late.md)
- [Gathers and small objects took heap without limit, until the kernel killed the node](store-heap-gets-a-node-killed.md)
- [The heap took memory that a dataset had given up, and the node was killed when the dataset took it again](store-heap-took-a-datasets-memory.md)
- [The records of detached objects grew with their readers, whatever heap was left](store-holders-of-detached-objects-take-heap-unasked.md)
- [Freeing objects made a node's heap grow past its documented size](store-holes-take-more-heap-than-objects.md)
- [A put that could never fit stalled workers that replace their objects](store-hopeless-put-stalls-workers.md)
- [Readers whose views of one object overlapped kept a large put from its room](store-hot-object-blocks-compaction.md)
- [A read that hung kept the object's room, so another holder could not serve](store-hung-read-keeps-its-room.md)
- [Idle streams of local objects kept their node busy, and made an error late](store-idle-streams-made-a-node-miss-ticks.md)
- [A drain or a repair could take another node's room for reading spilled objects back](store-insisted-copy-took-the-room-to-read-back.md)
- [A free of millions of objects got the caller's node killed](store-large-free-gets-its-node-killed.md)
- [On a busy machine, a gather of millions made its node seem dead](store-large-gather-has-long-passes.md)
- [A gather of millions of objects began in one round, and its node seemed dead](store-large-gather-stops-its-node.md)
- [A large put was starved by small objects that were put, read and soon freed](store-large-put-starved-by-objects-that-are-read.md)
- [A large put was starved by small objects that were put and soon freed](store-large-put-starved-by-small-puts.md)
- [Pushed copies that had been declined got their owner's node killed when they became the last](store-last-copies-killed-their-owner.md)
- [A read of a damaged local copy gave the wrong bytes and no error](store-local-read-gives-damaged-bytes.md)
- [Brief local reads passed a closed gate, so their pins never drained](store-local-reads-starve-a-large-call.md)
- [A long gather could wait for room that had already come](store-long-gather-misses-room.md)
- [Cancelling a drain of millions of objects could make its node seem dead, if the timeout was short](store-long-passes-after-a-cancelled-drain.md)
- [A put that spilled millions of small objects got its node killed](store-long-spill-killed-its-node.md)
- [Frees for many owners, workers or holders at once took their node's heap, whatever was left](store-many-frees-take-heap-unasked.md)
- [A node that was full of second copies was killed when they were all demoted](store-mass-demotion-killed-its-node.md)
- [A full node was killed when it returned from a pause in which it missed many frees](store-missed-frees-killed-their-node.md)
- [Readers whose views of a cached object overlapped kept it from being evicted for a put](store-overlapping-readers-starved-a-put.md)
- [A placement that joined a fetch of cache could take the room to read spilled objects back](store-placement-that-joined-a-fetch-left-no-headroom.md)
- [A push or a drain of millions of objects could make its node seem dead, if the timeout was short](store-push-and-drain-have-long-passes.md)
- [A put_many deadlocked with a call that was saving objects on its node, and both raised StoreFull](store-put-deadlocked-with-another-nodes-call.md)
- [A put that only waited for a free gave its room to a later scatter, and raised StoreFull](store-put-yielded-without-a-deadlock.md)
- [Calls that each needed over half of the other's node raised StoreFull](store-puts-to-others-deadlock.md)
- [What a stream had read ahead could leave no room for a call in its own loop](store-read-ahead-splits-the-room.md)
- [Serving many readers took a node's heap, whatever was left](store-readers-take-heap-unasked.md)
- [The seal of a draft that is registered with io_uring could wait for its own room](store-registered-draft-waited-for-itself.md)
- [The repair of scattered detached objects got their owner killed](store-repair-steps-got-their-node-killed.md)
- [A put with two copies got `StoreFull` with a quarter of the heap free](store-repair-steps-took-the-heap-of-puts.md)
- [Repairs of very many detached objects took their node's heap, whatever was left](store-repairs-of-detached-objects-take-heap-unasked.md)
- [A put of many objects that was stopped for a while could deadlock with another](store-resumed-put-can-deadlock.md)
- [The room for reading back was kept for freed objects, and for a disk that had recovered](store-room-to-read-back-outlasted-its-cause.md)
- [Scatters that kept most objects on their own node waited for each other](store-scatters-deadlocked-on-their-own-node.md)
- [A get raised ObjectLost although a live node had a pushed copy that its owner had declined](store-searches-missed-declined-pushes.md)
- [A put that fitted raised StoreFull because peers were being sent an object](store-serving-peers-failed-a-put.md)
- [The slices of a gather each waited anew, so its error came late](store-slices-add-up-their-waits.md)
- [A gather of small spilled objects on a healthy hard disk raised ObjectLost](store-slow-seeks-were-taken-for-a-hang.md)
- [Small puts near the spill limit left a spilled object unreadable](store-small-puts-took-the-room-to-read-back.md)
- [The spill file took more of the disk than its limit](store-spill-file-outgrows-its-limit.md)
- [A call raised StoreFull though the spill file had room for the objects that it needed out of the way](store-spiller-waited-behind-large-objects.md)
- [At the spill limit, a scatter's staged copy kept a wait for room going for ever](store-staged-copy-kept-a-wait-going.md)
- [Two nodes with cache could not scatter a third of a store to each other](store-staged-object-split-the-room.md)
- [Nodes that scattered objects of mixed sizes to each other raised StoreFull in half-empty stores](store-staged-objects-were-pinned.md)
- [Scatters to one stalled node could hold up those to others](store-stalled-scatters-hold-the-staging-room.md)
- [A stopped put of many objects made others fail that fit](store-stopped-put-failed-others.md)
- [After one object had found no room, a stream refused smaller ones without making room](store-stream-refuses-objects-that-fit.md)
- [Detached objects that could not be repaired got their node killed](store-stuck-repairs-got-their-node-killed.md)
- [A detached object with several copies takes more heap than the 170 bytes that are promised](store-third-locations-exceed-the-promised-size.md)
- [Two nodes with no spill directory that scattered over half of their room to each other at once raised StoreFull](store-two-large-scatters-deadlock.md)
- [A worker that read no replies got its node killed](store-unread-replies-got-their-node-killed.md)
- [The pause after a fruitless survey failed calls that compaction could have met](store-vain-survey-refuses-calls-that-fit.md)
- [Kept views, or many connections, still got a node killed in its cgroup](store-views-and-connections-take-heap-unasked.md)
- [A wait for room was renewed by other calls' progress, and not by its own](store-waits-count-the-wrong-progress.md)
- [Three puts or one adoption near the spill limit left a spilled object unreadable](store-whole-objects-wasted-the-spill-file.md)
- [After a disk had hung, objects counted as spilled before they were written](store-abandoned-write-confirmed-later-ones.md)
- [`StoreFull` left out the room that was booked](store-full-left-out-booked-room.md)
- [Just after a crash, readers and second copies evicted last copies](store-last-copies-were-evicted-after-a-crash.md)
- [On an overlay, a failed spill counted as written](store-spill-on-an-overlay-was-unconfirmed.md)
- [A worker's own objects used up the quota of its put into a job](store-workers-quota-refused-a-jobs-put.md)
- [A job's small puts used up the booking of its open draft](store-small-puts-used-a-drafts-booking.md)
- [Pages that a device held were counted twice against the heap](store-held-pages-counted-twice.md)

## Transfers and failure detection
- [A long call's lookout stopped after an owner had ended](transfer-lookout-kept-dropped-questions.md)
- [A node dialed a vanished machine for an hour, about a copy that it no longer had](transfer-vanished-owner-was-probed-for-nothing.md)
- [After a cut, pongs put off an error while the answer that it needed was stuck](transfer-answer-stuck-after-a-cut.md)
- [An error waited for a dead node that had only been chosen to get a copy](transfer-awaited-a-node-that-never-had-a-copy.md)
- [Broken connections failed a transfer that was only waiting for room](transfer-breaks-failed-a-waiting-transfer.md)
- [One refused connection was taken for a node's death](transfer-brief-refusal.md)
- [A short cut just after a node's quick restart fails calls to it](transfer-short-cut-just-after-a-restart.md)
- [A node that guards over 128 holders hears late of a cut that only it has](owners-many-holders-hide-a-partial-cut.md)
- [An error is late if a dead node restarts and freezes at once](transfer-holder-freezes-as-it-restarts.md)
- [A gather's error can be late if an owner dies before a later slice has begun](transfer-later-slice-meets-a-second-failure.md)
- [A long stream can still be late if a loss is not that of a whole home](transfer-long-stream-behind-many-searches.md)
- [A stream's error is late if an object is freed before its turn, and its owner then dies](transfer-stream-misses-a-free-before-a-failure.md)
- [Peers that were only short of CPU shrank a reader's window to one block](transfer-busy-peers-shrank-the-window.md)
- [A crowd of readers filled its source's link with needless answers](transfer-crowd-swamped-its-source.md)
- [An error waited for an answer that was queued behind payload](transfer-error-waited-behind-payload.md)
- [On a long path, the first answer of a node that had just started gave no time](transfer-first-answer-of-a-new-node-gave-no-time.md)
- [The first pieces of a broadcast filled a slow link, and a short cut then gave an error](transfer-first-burst-filled-a-slow-link.md)
- [A pong with an absurd time overflowed a subtraction](transfer-forged-pong-overflowed.md)
- [A short cut gave an error if the connections had gone silent just before](transfer-forgotten-connection-and-a-short-cut.md)
- [A search did work in proportion to the square of an object's former holders](transfer-former-holders.md)
- [A frozen owner was reported late if its node thawed just before the timeout](transfer-frozen-owner-after-a-thaw.md)
- [A get that waited in line for room reported a failure only at its turn](transfer-gather-in-line-heard-late.md)
- [After a cut, no fresh dial could open if the round trip was over a tick](transfer-hedges-never-opened-on-a-slow-path.md)
- [A holder that had once denied a copy was not awaited when the owner named it again](transfer-holder-named-again.md)
- [A spill disk that hung held up objects that were in memory](transfer-hung-disk-holds-up-memory.md)
- [A gather through a switch with a small buffer gave OwnerDied for healthy owners](transfer-incast-on-a-shallow-switch.md)
- [A node that joined just before a verdict blamed a healthy holder](transfer-late-join-blamed-a-holder.md)
- [A large gather never ended once its holder had been killed](transfer-large-gather-with-a-dead-holder.md)
- [Each later slice of a gather waited anew for a dead node that a repair had chosen](transfer-late-get-at-one-seed.md)
- [Small reads from a holder starved a large get from it](transfer-lone-reads-starved-a-get.md)
- [A long put of several copies failed at one refused dial](transfer-long-put-believed-a-refusal.md)
- [A long stream found out late that an object far down its list was lost](transfer-long-stream-finds-a-loss-late.md)
- [On a path that drops large packets, sends and repairs stood still for 64 timeouts](transfer-lost-blocks-hang-sends.md)
- [A get was told that a living owner had closed](transfer-orphan-blamed-on-a-living-owner.md)
- [After a passing fault, gets failed for as long as a node's readers overlapped](transfer-overlapping-readers-never-recovered.md)
- [A node filled its own slow link until it seemed dead](transfer-own-payload-made-a-node-seem-dead.md)
- [A node that watched a thousand others filled its slow link with pings](transfer-pings-swamped-a-slow-link.md)
- [A worker and its node took each other for dead while the node read that worker's long requests](transfer-pong-behind-long-requests.md)
- [On a long path, a frozen owner got new time from the dial that its own silence caused](transfer-redial-renewed-a-frozen-owner.md)
- [The simulator gave a repeated get's holder more time than the promises do](transfer-repeated-get-gives-up-on-a-thawed-holder.md)
- [A scatter served no other node while one was frozen](transfer-scatter-waited-for-a-frozen-node.md)
- [Searches barred each other from holders beyond the sixteenth](transfer-searches-barred-each-other.md)
- [On a long path, a short cut that lost the first answer of a dial gave an error](transfer-short-cut-loses-the-first-answer.md)
- [A cut of just under half a timeout gave an error on a path with a long round trip](transfer-short-cut-on-a-long-path.md)
- [The simulator missed a scattered copy that was saved and dropped in one step](transfer-simulator-missed-a-scattered-copy.md)
- [A large gather's error came late if its own node had lost the objects](transfer-slices-add-up-their-waits-at-home.md)
- [A node's slow answer took away the time that its owner's pong needed](transfer-slow-answer-ended-an-owners-time.md)
- [A push failed on a slow or lossy link whose blocks were still moving](transfer-slow-block-counted-as-a-stall.md)
- [A source with slow answers took back every block before it arrived](transfer-slow-peers-were-reset-for-ever.md)
- [A get hung for ever while pongs passed on the probe link](transfer-stalled-connection.md)
- [A stopped worker stalled gets and pushes of other workers' objects on its node](transfer-stopped-bystander-stalled-a-swarm.md)
- [A stream heard of a failure only when that object's turn came](transfer-stream-heard-late.md)
- [While any node was silent, every open stream went through its whole list at each tick](transfer-streams-rescanned-for-a-strangers-silence.md)
- [A node that thawed during a dial gave its frozen owner more time](transfer-thaw-renewed-a-frozen-owner.md)
- [A relay's refusal was taken for the holder's, and a get raised `ObjectLost`](transfer-relays-refusal-blamed-on-the-holder.md)
- [A link whose connections worked between stalls was given up](transfer-working-connections-counted-as-stalled.md)
- [A dead node cost every later call a timeout](transfer-dead-node-was-never-remembered.md)
- [A gather whose objects had all failed waited for heap](transfer-failed-gather-waited-for-heap.md)
- [A get hung for ever after a brief error of the spill disk](transfer-refetched-copy-had-no-lease.md)
- [`ObjectLost` was planned for the last tick but one, and came late on a busy machine](transfer-verdict-left-one-tick.md)
- [Two slightly late ticks made a node's errors late](transfer-two-late-ticks-delayed-errors.md)

## The client and Python
- [Values that were put together saved each other's bytes](client-gathered-values-shared-a-scratch-buffer.md)
- [A task took quadratic time over an iterator](client-iterators-check-was-quadratic.md)
- [A task's arguments were rebuilt with another class](client-tasks-got-the-wrong-class.md)
- [Under Parsl, two classes became one, and one became two](client-parsl-merged-and-split-classes.md)
- [An iterator that refilled one buffer had its last bytes saved for every item](client-refilled-buffer-was-saved-for-every-item.md)
- [A task took a ref for its value in a column, a partial or a default](client-refs-in-columns-and-defaults-passed-for-values.md)
- [A task on threads got handles from an iterator inside an argument](client-handles-from-a-nested-iterator.md)
- [A task takes refs from a pool's `imap` for their values](client-refs-from-imap-pass-for-values.md)
- [A call sleeps for 50 ms though its reply has come](client-spin-misses-its-reply.md)
- [A slice stored its whole table, and some arrays were copied for each reader](client-slices-and-foreign-arrays.md)
- [A dropped connection that owned nothing was never closed](client-dropped-connections.md)
- [An array that outlived its draft wrote into the next object](client-array-outlived-its-draft.md)
- [From Python 3.12 on, a scope freed an eager task's object, or none of its own](client-scopes-on-newer-pythons.md)
- [An array in Fortran order came back with other rows](client-fortran-order.md)
- [`plasmid run`, `plasmid down` and `LocalCluster` failed on conda's Python](client-conda-lacks-pidfds.md)
- [Some asyncio calls did not end as the blocking ones do](client-asyncio-calls-differed.md)
- [Thousands of asyncio frees heard late of a silent owner](client-asyncio-frees-heard-late.md)
- [An asyncio gather had no results when its own node failed](client-asyncio-gather-had-no-results.md)
- [An asyncio push or stream that was waited for in short steps never heard that its own node was silent](client-asyncio-polling-missed-a-silent-node.md)
- [An AsyncStore pickled hundreds of values at once](client-asyncio-pool-grew-for-pickling.md)
- [An AsyncStore hung in a new loop or child, held small puts behind waiting ones, and heard late of a silent node](client-asyncio-threads.md)
- [An asyncio stream whose timeout passed hashed the rest of an object on the event loop](client-asyncio-timeout-hashed-on-the-loop.md)
- [An asyncio write still held its buffers after it had ended](client-asyncio-write-kept-its-buffers.md)
- [The views of a child that ran no fork handlers turned into other objects' bytes](client-bare-clones-views.md)
- [A cancelled asyncio put left detached objects if its program then ended](client-cancelled-async-put.md)
- [A put of a buffer that was changing gave a ref that nobody else could read](client-changing-buffer.md)
- [A forked child with its parent's pid took the connection for its own](client-child-with-its-parents-pid.md)
- [A scope that was left while its node was paused freed nothing](client-clogged-connection-dropped-a-scopes-free.md)
- [A detached put that had failed left its objects if the connection was closed at once](client-close-cuts-off-a-failed-puts-free.md)
- [`close()` in a signal handler could wait for ever during detached `asyncio` puts](client-close-in-a-handler-hung.md)
- [`close()` during another thread's detached put left its objects for good](client-close-left-a-running-detached-put.md)
- [`close()` missed a detached `asyncio` put that was just beginning](client-close-missed-a-starting-detached-put.md)
- [close() took a timeout for each unfinished detached write](client-close-undid-writes-in-turn.md)
- [Collecting the error of a `put_value` could end in SIGSEGV](client-collected-put-value-crashed.md)
- [A program died of SIGSEGV at exit if the collector ran a finalizer inside a daemon thread's call](client-collector-in-a-daemon-thread-crashed-the-exit.md)
- [A pause of `T/5` failed a connect if `--timeout` was long](client-connect-gave-up-after-ten-seconds.md)
- [A worker that connected during a drain's survey was told that its node speaks another version](client-connect-met-a-survey.md)
- [A connect to a frozen node took 10 s to fail, however short `--timeout` was](client-connect-to-a-frozen-node-was-late.md)
- [A callback of one call, or a cancelled thread, hung the whole C++ client](client-cpp-callbacks.md)
- [A program never exited if an event loop on a daemon thread kept using an `AsyncStore`](client-daemon-loop-blocked-the-exit.md)
- [Under Dask, a result's arrays shared one mapping, which gave wrong bytes and kept dropped results](client-dask-frames-shared-one-mapping.md)
- [Dask workers that spilled at the same moment took far more than half of the store](client-dask-workers-spilled-into-the-same-room.md)
- [Closing a dataset while another thread read its path gave garbage, or a crash](client-dataset-closed-under-a-reader.md)
- [Workers kept a dead node's pages after their views had ended](client-dead-nodes-pages.md)
- [A direct read into a dropped draft landed in another worker's objects](client-direct-read-into-a-dropped-draft.md)
- [A call that waited for the room of a large dropped draft raised StoreFull](client-dropped-draft-was-no-progress.md)
- [Under `ulimit -f`, the seal of a draft with an empty end failed](client-empty-write-failed-a-seal.md)
- [A C++ event loop never heard that its own node was silent](client-event-loop-missed-a-silent-node.md)
- [A program died of SIGSEGV at exit if a daemon thread was passing a generator to a store](client-exit-in-a-daemon-thread.md)
- [A put that could not make its copies still counted against the quota for a moment](client-failed-put-kept-its-quota.md)
- [A scope that a `gather`'s first error ended kept the other puts' objects](client-failed-scope-left-unfinished-writes.md)
- [Views that were lent with no descriptor to spare stayed pinned until the worker ended](client-fork-without-a-descriptor.md)
- [A forked child's views turned into other objects' bytes](client-forked-childs-views.md)
- [An error that had been handled kept views pinned](client-handled-errors-kept-views-pinned.md)
- [Sealing or dropping a draft that a device still held got the node killed for lack of memory](client-held-pages-killed-the-node.md)
- [The seal of a draft that a device held could get the node killed, if a dataset was being made](client-held-seal-takes-a-datasets-memory.md)
- [A large scope kept objects if its exit was interrupted](client-interrupted-scope-keeps-objects.md)
- [`Scope.keep` of an iterator returned it exhausted](client-keep-returned-a-spent-iterator.md)
- [A running worker kept a peer's old address after the machine had been replaced](client-kept-a-replaced-nodes-address.md)
- [A large draft could not be mapped if its store had no room for whole pages](client-large-draft-in-a-tight-store.md)
- [A finalizer that used a store during the exit could abort the process](client-late-finalizer-aborted-the-exit.md)
- [A child's view turned into another object's bytes after its parent had changed its IPC namespace](client-loan-ended-by-another-page.md)
- [A forked child that held a view and had outlived its parent kept a killed node's whole store](client-orphan-keeps-a-killed-nodes-store.md)
- [A killed worker's forked child kept the views that the worker took after the fork](client-orphan-pins-its-parents-later-views.md)
- [A generator's scope freed its consumer's objects if a context manager had taken its first item](client-peeked-generator-freed-its-consumers-objects.md)
- [A push or stream that was waited for in short steps never heard that its own node was silent](client-polling-missed-a-silent-node.md)
- [Limits on a worker's memory, mappings or file size aborted it or failed its puts](client-process-limits.md)
- [With thousands of asyncio writes waiting, later ones waited for a thread and heard late of a silent node](client-queued-asyncio-writes.md)
- [With thousands of asyncio calls of the rarer kinds waiting, later ones wait for a thread](client-other-asyncio-calls-take-threads.md)
- [Wait::ready on a Push was called once for each wait that had timed out](client-ready-of-a-push.md)
- [Eight calls of `AsyncStore.run` held up every push, seal and end of a scope](client-run-held-up-other-asyncio-calls.md)
- [A scatter to a full node waited a --full-timeout for each window of objects](client-scatter-to-a-full-node-waited-for-each-window.md)
- [A thread's scope missed what an older `asyncio.Runner` put](client-scope-missed-an-older-runner.md)
- [A scope left behind the puts that its task had passed to gather or wait_for](client-scope-missed-its-own-calls.md)
- [A scope freed the objects of other tasks and of a generator's consumer, and overlapping scopes ended in a segfault](client-scopes-of-others.md)
- [A device that still wrote to a draft could change the object after its seal](client-sealed-draft-under-a-device.md)
- [Workers that sealed large drafts slowed their node's other workers tenfold](client-seals-slowed-other-workers.md)
- [Tasks that shared an asyncio stream hung](client-shared-asyncio-stream-hung.md)
- [A slow look-up of a node's name ignored timeout and Ctrl-C](client-slow-name-lookup.md)
- [Each reader got a private copy of a `memmap`, a `recarray` or records with a time](client-some-arrays-were-copied.md)
- [A buffer that had been unmapped, but not unregistered, cost a later draft its seal](client-stale-ring-buffer-failed-a-seal.md)
- [A stream that found a damaged copy started a new timeout](client-stream-damage-started-a-new-timeout.md)
- [A slowly read stream raised an error only after the views that it already had](client-stream-error-waits-behind-views.md)
- [A stream that began while its node was paused could fail for ever](client-stream-on-a-clogged-connection-never-recovered.md)
- [A program that used `asyncio` calls could crash or hang at its exit](client-thread-started-across-the-exit.md)
- [`create` raises StoreFull where a put fits, if under a page is to spare and the room is in two pieces](client-tight-draft-gets-no-compaction.md)
- [Large scatters and hundreds of gathers raised StoreFull although every store had room](client-too-many-requests.md)
- [A connection whose open streams named over 3.7 million objects got StoreFull for the next stream](client-too-many-streams.md)
- [`get_value` gave other bytes for a class that rebuilds itself from a buffer's exporter](client-value-was-rebuilt-from-the-whole-object.md)
- [A forked child kept the whole store if its parent and their node were killed together](client-worker-and-node-killed-together.md)
- [A valid view could not be loaded as writable after `close()` or in a forked child](client-writable-load-needed-the-connection.md)
- [Writable values shared their writes, or were read-only](client-writable-values.md)
- [An asyncio write that outlasted an inner scope escaped the enclosing one too](client-write-outlasted-its-inner-scope.md)
- [An asyncio get raised for a pause that was long over](client-async-get-had-an-old-failure.md)
- [A plain asyncio program hung for ever within a few dozen calls](client-asyncio-call-rang-for-a-thread-that-had-gone.md)
- [A cancelled `end_job` left the job if its store then closed](client-cancelled-end-job-left-the-job.md)
- [A read of one Polars column fetched every column of categories](client-column-read-fetched-all-categories.md)
- [A driver freed results that were still in use](client-driver-freed-results-in-use.md)
- [After one task failed, a driver kept the other results](client-failed-task-kept-other-results.md)
- [A large draft began with the bytes of freed objects](client-large-draft-had-old-bytes.md)
- [A small graph as an argument hung a task](client-linked-argument-hung-a-task.md)
- [A NUL in a Polars column's name made `put_value` panic](client-nul-in-a-polars-name-panicked.md)
- [A column of nulls came back as zeros](client-null-column-became-zeros.md)
- [A put_many at the end of the store aborted its worker](client-put-many-wrote-across-the-stores-end.md)
- [Scopes freed what another task or thread had put](client-scopes-freed-what-they-did-not-put.md)
- [A script's own tasks failed on Parsl, and its own classes on Ray](client-scripts-tasks-failed-on-parsl-and-ray.md)
- [A split task saved the last result's bytes under every ref](client-split-list-had-the-last-bytes.md)
- [A gather that named a stranded object twice raised `StoreFull`](client-stranded-object-named-twice.md)
- [A task computed with a handle, a ref or a future in place of its value](client-task-took-a-handle-for-its-value.md)
- [Tasks did not wait 30 s for their node](client-tasks-did-not-wait-for-their-node.md)
- [Four kinds of value came back changed](client-values-came-back-changed.md)
- [SciPy crashed on a value's read-only array](client-write-to-a-read-only-value-crashed.md)
- [A tensor with no memory crashed its writer](client-zero-gradient-crashed-its-writer.md)
- [A value that was pickled twice was saved with the wrong bytes](client-second-pickling-saved-wrong-bytes.md)
- [A task was given a stand-in that did not behave as its iterator](client-task-was-given-a-stand-in.md)
- [An `adopt` beside a full disk ended its worker's objects and jobs](client-adopt-of-a-stranded-object-ended-its-worker.md)
- [A sweep could remove a temporary directory that was in use](client-late-sweep-took-a-new-directory.md)

## Dask and ProxyStore
- [A Dask worker paused for good with no data in memory](dask-checked-pages-stayed-resident.md)
- [A Dask result that mixed pickled data with an array counted twice in its reader's memory](dask-copied-parts-counted-twice.md)
- [Measuring a result's attributes hung its task, or its whole worker](dask-measuring-hung-a-task.md)
- [One Dask `replicate` of 70,000 keys exhausted a worker's memory mappings](dask-replicate-exhausted-mappings.md)
- [A Dask key that was used again was served with its former value](dask-reused-key-had-its-old-value.md)
- [Dask's nanny killed a worker for sending a result](dask-sending-killed-a-worker.md)
- [Under Dask, a silent node cost a reader one timeout for each key](dask-silent-node-cost-a-timeout-per-key.md)
- [The documented ProxyStore set-up filled the store with evicted objects](proxystore-cache-filled-the-store.md)
- [ProxyStore's `exists` said no for a live object whose node was paused](proxystore-exists-denied-a-paused-object.md)
- [The ProxyStore connector raised NodeUnreachable for healthy nodes, and hung in a forked child](proxystore-false-errors.md)
- [An idle ProxyStore connector failed its first call after its node had restarted](proxystore-first-call-after-a-restart-failed.md)
- [A deferred ProxyStore key could be set twice, come back after an evict, or stop being done](proxystore-key-was-set-twice.md)
- [A pause of its node made a ProxyStore connector close its connection, and end its objects](proxystore-pause-closed-a-live-connection.md)
- [ProxyStore's `put_batch` took two timeouts if its node fell silent](proxystore-put-batch-took-two-timeouts.md)
- [Under Dask, a late reader got a result as it was first sent](dask-late-reader-got-an-old-snapshot.md)
- [A node that is cut off serves a ProxyStore object after its `evict`](proxystore-cut-off-node-misses-an-evict.md)
- [Nodes that are cut off together serve an evicted ProxyStore object](proxystore-nodes-cut-off-together.md)
- [An `evict` on the smaller side of a new cut went unheard](proxystore-evict-as-a-cut-begins.md)

## The node and its security
- [A tilde in a node's options was taken for a directory's name](node-tilde-made-a-directory.md)
- [A seed that had never joined forgot whom it had met](members-unjoined-seed-forgot-whom-it-met.md)
- [Data crossed the network in clear text by default, even beside Dask's TLS](node-clear-text-by-default.md)
- [A list of peers with commas, `tcp://` or a repeated line was misread](node-misread-its-peers.md)
- [With a wildcard `--listen`, all nodes could take one name](node-wildcard-shared-a-name.md)
- [A machine that nobody could dial took the name of a working node](node-namesake-of-a-reachable-node.md)
- [A hidden namesake and its neighbour ended the jobs of a paused node](node-namesake-buried-a-paused-node.md)
- [A second node with the same name can still destroy the rightful node's objects](node-namesake-destroys-the-rightful-nodes-objects.md)
- [While a member is down, a job can outlast the restart of its creator's node](jobs-unobserved-life-outlasts-a-restart.md)
- [A node that cannot join says that a living job has ended](jobs-unjoined-node-says-job-ended.md)
- [A drain beside a second node with a member's name lost objects that had one copy](node-drain-beside-a-namesake-loses-copies.md)
- [A namesake stopped with the only copies when it heard of a node that could take them](node-namesake-took-news-for-a-handover.md)
- [A namesake that nobody could dial stopped under its workers, and their objects were lost](node-namesake-stopped-under-its-workers.md)
- [Until it was found out, a namesake denied the copies of the node whose name it took](node-namesake-denies-a-copy.md)
- [Two machines that nobody could dial took each other's objects for their own dead ones](node-two-behind-nat-share-a-name.md)
- [A node under `ulimit -v` or `-d` aborted with `bad_alloc`](node-address-space.md)
- [A node stopped serving when its log was not read](node-blocked-log.md)
- [A node aborted when the system would not give it a thread](node-cannot-start-a-thread.md)
- [Messages for a closed standard error were written over saved objects](node-closed-standard-descriptors.md)
- [Nodes and workers trusted a dataset's directory by its name](node-dataset-directory-by-name.md)
- [Connections took every descriptor, and peers had no turns at them](node-descriptors.md)
- [Nodes that were short of descriptors all waited for each other to accept](node-dials-kept-callers-out.md)
- [Two forged refs aborted a node](node-forged-refs-share-a-swarm.md)
- [`PlasmidStoreNearlyFull` was silent for a store that was full of datasets](node-full-alert-missed-datasets.md)
- [A failing `epoll_ctl` aborted a node, and `ENOBUFS` ended an owner](node-kernel-short-of-memory.md)
- [A node that was killed while it made its directory of datasets left it for good](node-killed-while-making-its-directory.md)
- [One broken connection made a healthy node seem down](node-one-reset-showed-a-node-down.md)
- [A node took its own host name in `--peers` for another node that was down](node-own-host-name-was-a-phantom.md)
- [A node's own reset hid that its peer had a different secret](node-own-reset-hid-a-wrong-secret.md)
- [Another user's link on the way to a socket or a secret went unseen](node-path-only-passed-through-tmp.md)
- [Peers stayed unknown after an outage of DNS, and an empty list of them was accepted](node-peers-file.md)
- [Probe links were never closed, so a test that counts descriptors failed now and then](node-probe-links-stay-open.md)
- [A node refused every dial that came through root's proxy on the node's own port](node-refused-roots-proxy.md)
- [Another user could get between two nodes when one restarted](node-relayed-handshake.md)
- [A reload would read a secret that another user had put in a cleaned `/tmp`](node-reload-after-cleaning.md)
- [Root's workers trusted a socket that another user had put in `/tmp`](node-root-trusted-any-socket.md)
- [Root's workers trusted a directory that another user had made under `/tmp`](node-root-trusts-a-planted-directory.md)
- [A socket that another user kept bound to a node's port could still take a dial](node-socket-kept-on-the-port.md)
- [`up`, `down` and `connect` used a state directory that they had not checked](node-state-directory.md)
- [A node that stopped removed its successor's socket](node-successors-socket.md)
- [A node without a secret believed another user's program in a survey](node-survey-of-another-user.md)
- [Each survey made a node take a new snapshot](node-surveys-bypass-the-cache.md)
- [In a user namespace, another user passed for root](node-user-namespace-hid-the-stranger.md)
- [The sample configuration showed the labels of jobs to the network](node-sample-showed-labels-to-the-network.md)
- [A strict policy for OpenSSL looked like tampering](node-strict-openssl-policy-looked-like-tampering.md)
- [A node that had just started, thawed or been cut off answered for the cluster](members-answered-before-catching-up.md)
- [An unforced removal ended a living node's jobs](members-remove-ended-a-living-nodes-jobs.md)
- [Two clusters with one secret merged over a reused port](members-reused-port-merged-two-clusters.md)
- [A rolling restart left each node alone, and lost everything](members-rolling-restart-left-each-node-alone.md)
- [A stale view ended the new job of a node that had rejoined](members-stale-view-ended-a-new-job.md)
- [A departed seed's address merged two clusters that share a secret](members-seeds-address-merges-clusters.md)
- [A node that was its own only seed, and restarted during a cut, took itself for the whole cluster](members-own-seed-restarts-in-a-cut.md)
- [`plasmid status` on a restarted seed showed a healthy cluster of one](members-status-of-a-restarted-seed.md)
- [A rolling restart that named a member as the new seed split the cluster](members-new-seed-founded-a-second-cluster.md)
- [A host's name stood for one address, for good](node-host-names-were-looked-up-once.md)
- [A no-break space in a rack's name made another rack](node-no-break-space-made-another-rack.md)
- [A node that spilled to tmpfs was killed for its memory](node-spilling-to-tmpfs-was-killed.md)
- [A node could fail to notice its namesake](node-namesake-went-unnoticed.md)

## The tests themselves
- [The simulator made no put of a dataset](check-simulator-made-no-dataset-puts.md)
- [The test of a cancelled Dask transfer raced with the fallback to Dask's sockets](check-cancelled-transfer-raced-a-fallback.md)
- [A test of a dataset's broadcast failed when its readers started one after another](check-dataset-broadcast-depended-on-timing.md)
- [A test that was expected to fail left pages pinned for the rest of the suite](check-failed-test-left-pages-pinned.md)
- [The promise check took busy links for idle before its first sample](check-links-were-sampled-too-late.md)
- [The fault test called a gather late while its objects were still arriving](check-slow-gather-was-called-late.md)
