# Workers speak to S3 through the machine's own libcurl

2027-01-10. **Stands.**

## The problem
A new user's reference and results were in S3. To use Plasmid they had to copy both through a disk with another tool.

## The options
| Option | What it costs | |
|---|---|---|
| boto3, in the commands | The least code, and every kind of credential. But C++ callers get nothing, snapshots and saved jobs would need a second client, and it asks a metadata service unless told not to | Not built |
| AWS's SDK for C++ | Debian 12 has none | |
| libcurl, linked | Some thirty libraries are loaded by every worker. The wheel needs a libcurl of its own, and must then find the machine's certificates | Not built |
| **libcurl, loaded at the first use** | Seven symbols are looked up by hand. A machine without it gets an error at its first `s3://` | Built |

A review had found that Debian's libcurl 7.88 signs correctly only if the caller sorts the query and escapes the path. Versions before 7.75 cannot sign at all. With those steps done, the rest of the signature is a dozen lines over libsodium, so we sign ourselves.
Replies are parsed by Boost's property tree, which the build already has.

## The decision
- A bucket is one more `DatasetSource`, beside a directory. So ranges land straight in the node's files, with no disk between.
- Each range names the listed ETag in `If-Match`, and its answer's ETag and range are compared too, since a server may ignore either header. A second listing shows that the objects were all there together.
- Sixteen connections move ranges and parts of 16 MiB. A reply of 200 whose body is an error counts as that error.
- Each body that is sent has its MD5: see [below](#checksums).

## The numbers
Against SeaweedFS 4.18 on loopback, with rclone 1.73's defaults. Server, node and client shared three cores of a machine at a load average of over 50. Three interleaved runs, in seconds. rclone wrote to tmpfs, and every copy was compared.

| | Plasmid | rclone |
|---|---|---|
| 1 GiB down | 1.40, 2.00, 1.87 | 1.10, 1.64, 1.78 |
| 1 GiB up | 5.1, 5.2, 10.8 | 11.0, 14.5, 12.6 |
| 2,000 files of 20 KB down | 1.30, 1.11, 1.11 | 1.80, 1.67, 1.51 |
| The same up | 2.1, 2.1, 2.0 | 4.7, 4.6, 4.1 |

The aim was 0.8 of rclone's rate. A large download has 0.79 to 0.95 of it, with Python's start and the node's hash included. The uploads are not a fair race: rclone sums each part with MD5, and uses four connections.
SeaweedFS also checked the signatures of keys with spaces, `+`, `%` and a new line, and served HTTPS. The faults were tried only against moto.

## Checksums
Uploads had none at first, so Object Lock refused them, and a damaged pack could replace a good save. A signed SHA-256 does not satisfy Object Lock. CRC32C is cheaper, but older servers ignore it, and a multipart upload must declare it in three places. Every server checks `Content-MD5`, and Boost has the hash.

With SeaweedFS and four nodes on three cores, a save of 5,000 uneven objects took 1.8 s without the sums and 2.1 s with them, and rclone took 2.2 s to upload the same files. An earlier pair, on a busier machine, had 5.5 and 2.4 s.
rclone's own server makes an empty file of an empty directory's key, which the last listing of an upload first took for another's object.

## Snapshots of buckets and of keys
A snapshot of a bucket is a path's dataset whose key is a digest of the listing. So the keeper, the swarm and eviction needed no change, and the node still knows nothing of S3. A job's keys are read through the same three calls as a bucket, with the ref for an ETag.

| Question | Chosen | Rejected, and why |
|---|---|---|
| A caller who cannot share the node's copy, such as root | A private copy of the node's | To download its own: 500 such callers would read the bucket 500 times |
| A change of the source while the command runs | Nothing. The snapshot is of one moment | To fail the command, as for a directory. That protects engines which compare times. Here credentials may have expired by then, and tasks add keys under a prefix all the time |
| How keys are read | In ranges | Whole: each object would need its room twice, and would stay as cache |
| When a snapshot of keys goes | With its job, whose id begins its key. The node watches that job already | Only when evicted, as at first: `plasmid ls` showed what an ended job had had. With its last user: each task would read the index again |
| `--input` from keys | Still a private copy | A snapshot: a step's input is read once, and would take the store's room twice |

With 500 nodes on one machine asking SeaweedFS at once for three files of 4,000,500 bytes in all, the server got three requests for ranges, and sent 4,657,274 bytes. The rest was 500 listings, which was all that it sent in a second round. After a change, it was three ranges again.

`examples/cohort.py` gives the records of bcftools alone, but for an indel's `BQBZ` just after a region's start. We first blamed too small a margin of reads. bcftools 1.16 gives the same difference with `-t` alone.

## Wrong guesses
- We first opened the node's file for each piece that libcurl gave. Pieces have 16 KiB at most, whatever the size of its buffer, and in a pod each open is a round trip to the node. A range now opens its file once.
- moto checks no signature, so the tests' server recomputes each with botocore.
