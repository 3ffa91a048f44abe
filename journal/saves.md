# A save replaces its manifest last, and a load detaches its job last

2027-01-10. **Stands.** The code is `src/client/archive`.

## The problem
Nothing outlived a cluster, so a lab could not stop one at night. A resumed pipeline skips each step whose key exists, so a job that is half there would give wrong results with no error.

## The design
A save is a library over `refs`, `keys` and `get`. It writes packs of up to 128 MiB under a random name, then the manifest, and then removes the packs that the earlier manifest named.
A load scatters each pack, compares each new ref's checksum with the manifest's, and only then writes the keys. So the bytes are hashed once, by the put.

These were decided on paper, and not raced.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which packs a save removes | Those of the manifest that it found at its start | All that its own manifest does not name: a second save under way would lose its packs, and then write a manifest without them |
| A failed write of the manifest | The new packs stay | To remove them: S3 may have stored the manifest though the answer was lost |
| A job that ends during its save | The catalog is asked again before the manifest is written | To trust the gets: they say "freed", as for any object that a user frees meanwhile, and an empty save would replace a good one |
| How a load hides its job | An ordinary job of the loader's, which one request labels and detaches | A detached job that is ended on failure: `kill -9` leaves half a job under the real label. A hidden job: nobody could end one whose node has died |
| The refs in a shuffle's manifests | Saved as numbers of objects, and written anew | Saved as bytes and patched: the layout of a `Ref` would become part of the format |
| A shuffle on other nodes | The same number of groups, dealt out to the new members | New groups: every pack would have to be cut up |

Nodes that met the job during its load still have it as driven. They ask the catalog again before they drop an orphan, and then learn better.

## What is not done
- One client moves all the bytes, and a load does not read ahead. Several machines cannot yet share a save or a load.
- A load holds one pack in the caller's memory, and an object larger than a pack is one by itself.
- Nothing removes the packs of a save that was killed.
