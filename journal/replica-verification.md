# Verifying what origins serve

**Problem.** Release 0.1.1 checked a file when it arrived, and at a start if its size or modification
time had changed. After 64 KiB of one replica were overwritten, a third of the viewers got those bytes
and `play` exited with 0. A truncated replica was never repaired, and counted as intact.

## Where to verify

Only the chosen option was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Remember which blocks were verified, and keep `sendfile` | A file can change after its first read. Even a check just before `sendfile` is not enough: the socket refers to the page until it is acknowledged |
| Verify in the relay | It needs a new read protocol and reads of whole blocks, protects no relay of 0.1.1, and spends the CPU time of the role that has least to spare |
| Block checksums in the manifest | A film has 130,000, and every node polls the manifests |
| fs-verity, or a file system with checksums | The package cannot choose the file system, and the latter does not detect an overwrite |
| **Copy into memory, verify, and send that copy** | Chosen |

Blocks of 32 KiB with 32-bit checksums add a quarter to a read of 120 KB, and take 220 KB of memory for
an open rendition of 1.8 GB. Other sizes were not measured.

The cost is mostly the copy. `benchmarks/compare_nginx --only wavelength_copy --viewers 1000 --rounds 1
--seconds 8`, alternately, on loopback without TLS, at `byte_scale` 1, on a shared AMD EPYC:

| Origin | CPU seconds for each GB |
|---|---|
| 0.1.1, `sendfile` | 0.180, 0.216, 0.215 |
| Verifying | 0.368, 0.434, 0.447 |
| XXH3 of 32 KiB blocks alone, in the CPU's cache | 0.016 to 0.022 |

So a full 10 Gb/s link takes half a core instead of a quarter. With TLS, 0.1.1 already made that copy.

We also ran one origin, one relay and 150 `wavelength play` processes with TLS, each on a title of its own at
2.4 Mb/s, on the loopback of an 8-core virtual machine without probes. The origin process took 2.03, 1.72 and
1.88 s for each GB with 0.1.1, and 2.19, 1.97 and 2.14 s now, alternately: 8 to 15% more. At 0.36 Gb/s its fixed
costs weigh heavily, and the new figure includes the scrub.

## Replicas of 0.1.1

Block checksums are derived in the pass that verifies the whole file against its manifest, and stored
only if that succeeds. So they cannot record damage as correct, and they need no protection of their own:
a mismatch causes the same pass, which tells damaged checksums from damaged media. An origin could have
withdrawn its replicas until that pass, but a quick rolling upgrade would then have emptied the catalog.
It verifies a file on its first read instead, and the rest in the background.

## Repair

A damaged replica keeps serving its intact blocks, and a repair takes each block from any copy that has
it. For a rendition of 0.9 GB, with 1 Gb/s links, one run each:

| Case | Seconds |
|---|---|
| 64 KiB overwritten, until the file is replaced | 1.7 |
| The same in a replica of 0.1.1, which has no usable block and is copied whole | 32 |

Copies used to run on the thread that updates the records, where one long copy would have delayed the
report of damage by minutes. They now have their own threads.

Controllers mapped each catalog file, so an overwrite changed the schedules in use, and a truncation would
have raised SIGBUS. They now read a title's schedules at its first use. That can take 6 GB for 60,000 films,
which used to be page cache.

The first design refused a title without an intact copy as `node_unavailable`. Clients retry that for
two minutes, so it has a reason of its own.

## Entries of another type

A directory in a file's place was detected but never repaired, because `rename` cannot replace it. A FIFO would have blocked the
thread that opened it. A repair now first deletes an entry of the wrong type, for each file of a version, its directory, its block
checksums and the publication log. A symbolic link to the right type stays, since an operator may have moved a title to another disk.
