# Keeping a window's disk work out of the way of syncs

The figures here are of commit b28d206d.

## The problem

Since [a window waits on disk](window-on-disk.md), the acknowledgement p99 of the benchmark rose from 35 ms to between 47 and 85. The target is 50.
One bad second in a minute is enough to set that figure.

We logged each slow append beside the disk's counters, second by second, for 100 s at 500,000 spans/s. Quiet seconds had a p99 of 23 to 26 ms.
The machine was shared and many seconds were slow for that reason, but two causes stood out.

| In that second | Its p99 |
|---|---|
| The kernel's dirty pages fell by 300 to 400 MB, as it wrote back scratch files that were 30 s old | 61 to 210 ms in four such seconds, and 31 and 37 in two |
| The commit deleted segments and scratch files, and the file system discarded 5.5 GB | 165 ms, with a median of 87 |

## What was built

- **Scratch data is written back as it comes,** a megabyte at a time, with `sync_file_range`. That waits for nothing, and the pages stay cached for the merge.
- **A large file is deleted gently.** It loses its name at once. One goroutine then truncates it 8 MiB at a time, and rests four times as long as each step took.
  This is in `vfs`, so it covers segments, scratch files, the ring and the stores. A file that is still open or has another name is left to the kernel; a lease tells us of the first.
  `Space` counts those bytes as free, or the ring would delete more and more. So that this is safe, they are freed at once on a disk with under 1 GiB really free, and after 30 s on any.

## What each gained

`BenchmarkSyncBeside` in `internal/base/vfs` makes a synced write every 15 ms while 1.5 GB are written or deleted. This is one run, on ext4 with `discard` and no journal.

| Beside the syncs | p99, ms | Longest, ms |
|---|---|---|
| Written back late | 50 | 56 |
| **Written back early** | 4 | 7 |
| Deleted at once | 63 | 93 |
| **Deleted gently** | 8 | 13 |

In a later run of 90 s, with windows of 30 s, the p99 was 38 ms. Seconds in which 1 to 3.6 GB were discarded had 32 to 55 ms.
The worst seconds, at 58 to 108 ms, are now those after a seal, when goroutines waited up to 67 ms for a core. Three edges and the load shared 12 cores there.

**Cost.** Scratch data that is deleted within 30 s used never to reach the disk, and now does. Freed room reaches other programs a few seconds later.

| Option | Why not |
|---|---|
| Write scratch data directly, past the page cache | The merge would then wait for the disk on every machine, not only on one that is short of memory |
| Keep deleted files open, and close one at a time | One segment of 128 MiB still holds up a sync for about 30 ms, by the rate above |
