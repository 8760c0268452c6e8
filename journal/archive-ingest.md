# An archive on many machines

**Problem.** 60,000 HD hours take 304 days on one machine. In 0.3.0 a work directory decided what was unchanged, by inode and change time, so another
machine encoded everything again. A corrected subtitle file cost a whole encode and a second copy of the media.

## What is unchanged

| Option | Result |
|---|---|
| File attributes in the cluster | Not enough: a copy has other inodes. Kept as a shortcut, so that a repeat on a shared file system reads no source |
| Size and modification time, or a hash of samples | Not built. Both can miss a corrected master |
| A hash of all contents and of the options that the source's kind uses | Kept. Media and subtitles have separate hashes |

A title of 0.3.0 has no hash, so its work directory decides once, and the hash is then stored without a new revision. Three titles that the 0.3.0 executable
had published took 0.7 s: two were unchanged, and one got the TTML file that 0.3.0 had skipped. A copy of them then took 0.15 s. `touch` no longer causes an encode, so there is `--force`.

## Subtitles alone

Subtitles in the title's record, apart from its version, would have needed their own repair, scrub and backup. So a change is an ordinary version with the former
schedules, and each origin verifies and hard-links the media that it has. An origin that was down during the change linked it after its restart.
The costs: one read of the media on each origin, and relays cache the new version anew.

## Parts

| Option | Result |
|---|---|
| A hash of the title ID | Not built. It survives any edit, but 20 titles would divide very unevenly |
| By file size | Not built. A file that changes between the starts of two parts would move other titles, and some would be missed silently |
| By position, rotated pseudorandomly in each run of N rows | Kept. Appended rows move nothing, and alternating films and trailers spread evenly |

`benchmarks/ingest_parts`: 20 titles of 2.25 to 3.75 s at 640 × 360. The cluster shared the four cores, and so did compilers at the lowest priority.

| One process | Its CPU time; steal | Four processes end at | Their CPU time; steal | Speedup |
|---|---|---|---|---|
| 132.7 s | 93.2 s; 52.5 s | 37.3, 38.0, 39.5, 40.5 s | 99.8 s; 67.7 s | 3.28 |
| 132.8 s | 92.2 s; 54.2 s | 27.8, 28.7, 30.0, 30.2 s | 86.7 s; 27.2 s | 4.39 |
| 108.0 s | 85.3 s; 28.4 s | 28.3, 28.6, 30.2, 30.7 s | 85.7 s; 27.5 s | 3.52 |
| 86.6 s | 83.5 s; 2.5 s | 23.1, 23.8, 25.6, 25.6 s | 84.8 s; 1.2 s | 3.38 |
| 90.4 s | 84.2 s; 5.9 s | 24.2, 24.6, 25.8, 26.1 s | 83.5 s; 3.9 s | 3.46 |
| 111.0 s | 83.7 s; 28.6 s | 30.0, 31.0, 32.3, 32.5 s | 89.1 s; 30.8 s | 3.41 |

The median is 3.44, below the target of 3.5. In the quiet runs the limit is a quarter of the CPU time, 21 s. The parts cost no additional CPU time. The last ends 4% after
their mean, because its titles are longer. For about 14% of the time a core did not run ingest; the cluster, which has idle cores beside one process, is the likely
cause, but that was not measured. A repeat from a copy of the sources took 0.5 to 0.8 s and 0.1 s of CPU time.
On an idle machine, with other cores for the cluster, **three runs gave 3.62, 3.65 and 3.66**, and the repeats took 0.3 to 0.4 s.
One run with 40 titles and the shared cores gave 3.42 (205.7 and 60.2 s, with 41 s of steal in each).

## Other inputs

- **A segment cut between packets.** Continuity counters alone miss one cut in 16, and some packagers restart them. A gap in the timestamps alone is also a still picture. So a
  refusal needs an incomplete PES packet, or two of a counter jump, a gap and a last packet without stuffing. A cut within the last picture can pass if the counters restart.
- **x265's `interlace`** marks whole frames as fields, which were then woven. The picture rate and the height now decide.
- **`release_date`** usually describes a title, but a future one can mean an embargo. Only such a row is refused.
- **Variants.** Of 54 variants of a manifest and 24 of two subtitle files, seven were refused: empty files, a header alone, NUL, a Markdown fence, and dates as serial numbers.

## Next

1. Run the benchmark on an idle machine, with further cores for the cluster. The Slurm recipe has not been run.
2. The client library reports a stall only once it has ended, so the console counts it late. A seek that moves a stream without a downgrade names no resource.
