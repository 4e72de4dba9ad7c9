# Taking back what the fixes cost at intake

## The problem

A running region of the reference workload, at 500,000 spans/s, took 7,052 ns a span. Its walk took 1,410 and its profiles 730, against kernels of 480 and 230.
The profile is flat, and few functions take over 1%. Those that stood out had all come with fixes of bugs.

## What each change gained

Figures are ns a span, by function, in the profiles of one running region before and one after. Both had three edges on 12 cores of a shared machine.
The whole went from 7,052 to 6,678, but other changes came in between, and whole runs differ by a tenth.

| Change | Before | After | Cost elsewhere |
|---|---|---|---|
| Look for credentials only in attributes that the dictionary lacks | 246 | 55 | A request that has a credential is walked three times, not twice |
| Hash a profile's stacks at intake | 141 | 11 | 8 bytes a profile. A profile that a file of 732badbd may hold is also hashed the old way |
| Compare the paths only of functions that share a name | 37 | 8 | |
| A bit for each followed trace, in front of their map | 40 | 25 | 8 KiB |

Two more changes came after those runs, and have no figure of their own. A segment's header is written through the file that is open, and past the page cache; opening the file for each append, and that write, had taken 90.
And a profile's symbols share one buffer, where they had been 15% of all objects that an edge allocated.

### Credentials

The walk looked every attribute up in a table of clean texts, and the encoder then looked it up in the dictionary. But a text gets a code only after it was found clean. So the encoder now screens what it misses, before it takes any note of it.

**A design that lost.** We first picked out the distinct attributes of each request once, for both the screening and the search index ([patch](intake-after-fixes.one-sieve.patch)).
In `BenchmarkPath`, run side by side, parsing and terms took 483 ns against 488. Picking costs 50, and a request has several distinct attributes a span, each of which must then be read.
The design that stayed took parsing from 359 to 228 there, and added 53 to the encoder. So the benchmark showed under half of the gain in a running edge, where the table of clean texts is probably cold.

### A profile's fingerprint

| Option | Verdict |
|---|---|
| Hash the draft's bytes, as first proposed | No. The draft's names are compressed, so a new version of that library could change every fingerprint, and a resend across an upgrade would count twice |
| Keep the old hash, and work it out at intake | Not built. It needs no migration, but it normalizes every name and hashes one for each node, which we put at half of the cost |
| Hash each name once, and multiply along the tree | Chosen |

## What was left

| | ns | Why |
|---|---|---|
| Screening a payload of 3.3 KB, on the fat variant | 2,700 | 1,700 of it is a call for each colon in JSON. A bit mask of the colons should save about 1,000 |
| Compressing a profile's names, and reading them back | 75 | Carrying them plain to three disks would cost about as much, by arithmetic |
| Keeping a service's functions between profiles | up to 100 | Each of three edges sees a service every 30 s, so such a table would be cold |
| A longer beat | about 200 at 30 ms, by arithmetic | Most of an append's cost is fixed. But the target for acknowledgements is 50 ms, and they take up to 49 |

We expected profiles to be over half of the segments' bytes, as [an earlier entry](flat-overload.md) found at a lower rate. A record takes 25 KB, which at this rate is 11 bytes a span.

## The whole edge, on the fleet workload

We then timed 732badbd and the redesigned edge in turn on a quiet machine, at 500,000 spans/s. All six runs passed `check`.

| ns a span | 732badbd | Redesigned |
|---|---|---|
| The walk | 1,178; 1,289; 1,058 | 1,585; 1,647; 1,510 |
| Gathering to merging | 4,604; 4,358; 3,348 | 3,886; 3,907; 3,742 |
| Profiles | 982; 1,038; 835 | 720; 817; 762 |
| All | 9,833; 9,609; 7,594 | 9,043; 9,313; 8,780 |

The medians differ by 6%, which is within the old build's own range. We had expected about a third. The walk is dearer than in that release, which had no search index and looked for no credentials.
And all our profiles were of the reference workload, where gathering takes far less.

That build also used Go's profile-guided optimization, with a profile of the reference workload. Our attempt to time that by itself ran out of time, so its gain is unknown, and the profile is not checked in.
