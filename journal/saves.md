# A save commits last, and a load detaches its job last

2027-01-10. **Stands.** The code is `src/client/archive`.

## The problem
Nothing outlived a cluster, so a lab could not stop one at night. A resumed pipeline skips each step whose key exists, so a job that is half there would give wrong results with no error.

## The design
A save is a library over `refs`, `keys` and `get`. It writes packs of up to 128 MiB under random names, then the manifest, and then removes the files of earlier saves.
A load scatters each pack, compares each new ref's checksum with the manifest's, and only then writes the keys. So the bytes are hashed once, by the put.

These were decided on paper, and not raced.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which packs a save removes | Those of earlier generations, and of whole saves that rank lower | All that its own manifest does not name: a second save under way would lose its packs. Only the last manifest's, as at first: a killed save's stayed for ever |
| A failed write of the manifest | The new packs stay | To remove them: S3 may have stored the manifest though the answer was lost |
| A job that ends during its save | The catalog is asked again before the manifest is written | To trust the gets: they say "freed", as for any object that a user frees meanwhile, and an empty save would replace a good one |
| How a load hides its job | An ordinary job of the loader's, which one request labels and detaches | A detached job that is ended on failure: `kill -9` leaves half a job under the real label. A hidden job: nobody could end one whose node has died |
| The refs in a shuffle's manifests | Saved as numbers of objects, and written anew | Saved as bytes and patched: the layout of a `Ref` would become part of the format |
| A shuffle on other nodes | The same number of groups, dealt out to the new members | New groups: every pack would have to be cut up |

Nodes that met the job during its load still have it as driven. They ask the catalog again before they drop an orphan, and then learn better.

## Parts
One client moves at most its own link's rate, so 500 stores of 100 GB would take half a day. A launcher can start a command on each machine, but may start them at any time, in any order, and twice.
The rule that we wanted is the one that launchers already keep: **the work is done once each part has exited with 0.**

| A save's parts could | Why, or why not |
|---|---|
| Wait for one another | A loop, or an array job with a limit, would hang |
| Name the save by a digest of the job's listing, and commit when all its packs are there | One put between two parts gives two digests. Every part exits with 0, and nothing is saved |
| Share the first part's plan through the catalog | After a failed night, the next would finish the old plan, and save yesterday's job |
| **Each leave a record of its packs. Whoever finds all the records writes what they lack of its own listing** | Objects never change, so an old record is never wrong, only incomplete. The cluster keeps no state |

The price is that a pack may have objects which have been freed since, so the manifest can mark bytes as unused. And each part lists the whole job, which suits tens of parts better than hundreds.

A load's parts need one job. Making it and then electing one of several namesakes needs a lock, which a dead node would hold for ever. So the catalog finds or makes it in one step, as it does a shuffle.
The parts report through a shuffle of N producers, which already has first-attempt-wins. One key then elects the last. That key also fences stragglers.

## Against a real server
`tools/real_s3.py` runs SeaweedFS 4.18 and four nodes in a network namespace, with 10,000 uneven objects, and compares every object after each load.
On three cores of a machine at a load of 70, 0.8 GB was saved in 7 to 10 s and loaded in 5 to 11, while rclone took 9 to 11 s up and 3 to 5 s down.

Under faults, a relay resets a connection in place of one answer in ten, and about once in 200 MB. It also kills a part at random, and kills the server between a save and its load. Every load had the right bytes, and no job was left over.

## Wrong guesses
- We expected a lost answer to the end of a multipart upload to fail the save, since its repeat names an upload that has gone. It did not on SeaweedFS.
- Progress showed what the node had received, which was nothing for as long as the packs were local.

## What is not done
- A load does not read ahead. It holds one pack in the caller's memory, and an object larger than a pack is one by itself.
- A part of a load that runs after the end cannot be told from the first part of another load, so it leaves a `loading` job.

## Tickets order the saves
At first a save's only order was its number, now called its generation. Saves that began between the same two commits shared that, so [the slower one won](bugs/saves-older-save-replaced-a-later.md). Two patches had already been made for saves that were overtaken twice.

An attempt now lists the place, writes a ticket above all that it has seen, and only then lists its job. If it ranks no higher than another, it began before that one listed the job, so the other's state serves it too. Equal ranks are therefore harmless. The ticket becomes the spare. A save succeeds once it has copied the highest spare to the manifest, and retired the others.

| Option | Why, or why not |
|---|---|
| Order by the catalog's revision | Another cluster may save to the same place |
| Write the manifest conditionally | NFS cannot, nor can every S3 server |
| One number for each attempt, in place of generations | A manifest of format 1 names packs of one number, so parts could not share them. A second format would not load in 3.0 |
| Commit, and go round again if a part has a later ticket | A kill between the two leaves every part with status 0 and nothing saved |
| **A generation, and tickets within it. A record counts until a spare ranks as high** | Every name still means the same to 3.0, and no step needs a later one |
| Always remove the packs of unfinished saves first | Saves that always overlap would starve. So that happens only on a full disk |

We had rejected a load that reads spares, since it could give an older save for a damaged one. It now reads one only if a sound manifest's own spare has been retired. At first it took any higher spare, and an independent tester (a model) showed [what that broke](bugs/saves-copy-over-an-archive-loaded-the-older.md). A reader who may not list gets the manifest.

A first guess was that a straggling part of a load could only be stopped by a conditional request to the catalog. [Freeing its objects](bugs/saves-straggling-load-undid-a-free.md) does the same.

`tests/cluster/keys/test_save_steps.py` stops real processes before each call on the place, and runs them in turn or in a seeded order.

## Numbers never go back
A save's number was one more than the manifest's, so it began again at 1 if the manifest was lost or damaged. A spare with a higher number could then be older, and a save had to guess which.

| Rule | What was wrong with it |
|---|---|
| Ignore every spare that the save has seen before | A second reader (a model) broke it with three saves |
| Ignore those whose number no living save can have | If two parts ended together, the second took the spare with the next number for a later one, and put the older save back. We knew of that after a lost manifest. The test showed it after a damaged or an old one too. And the manual's advice, to copy the highest spare, gave the older save even with no parts |
| If there is no manifest, take one more than the highest spare | A first save whose last part is killed between its spare and its manifest looks just the same. Run again, that part would begin a new save, and exit with 0 though nothing was saved |
| **Take the highest number of any file, if that is more than the manifest gives** | Nothing that we know of. Two saves may share a number, as they could before |

No file then has a higher number than a save that begins, so every higher spare is a later one, and the guessing is deleted. The format is the same.
It costs one more listing for each save. After a lost manifest, the old save's packs stay until the second save.
The tests are `test_no_older_save_comes_back_after_harm_to_the_manifest`, `test_the_highest_spare_is_the_last_save_though_a_manifest_was_lost`, and for the third rule `test_a_first_save_whose_last_part_was_killed_ends_when_that_is_run_again`.
