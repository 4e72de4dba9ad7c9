# Keeping keys through a cut

## The problem

While one region is cut off, nobody knows which of the others' calls went to it. So somebody must keep all their keys, and the models that those point into.
Regions dropped the oldest keys for room, and the center expired models by age. Both lost calls for good ([F11](bugs/F11-calls-dropped.md)).

## Options

| | Why not, or why |
|---|---|
| Keys ride in every model | They are larger than the model, at all times, for a fault that is rare |
| A region pushes back when its keys fill their room | One cut link would stop all twelve regions, and a region that was shut down would stop them for good |
| The center stops confirming until it can join | The same, and counts would be late for the sake of calls |
| A reserve names each caller in full, so that no model is needed | Claims would still need the model, and the region would keep more |
| The center keeps an outline of each model with its sums | It would join for as long as the window shows, however small the disk. But it is a new format, for a center that has room for minutes |
| **Keys go to the center only when room is short, and the center holds the models** | Built. It costs nothing without a fault |

## What we built

A region that cannot reach the center pushes back, as it does for its models. One that can passes on its oldest reserves, as bulk, behind its models.
Its replies then say that those are gone, and the center searches its own copy with the same asks. So rounds, cursors and answers are as before.

An expired model moves to another field of its record, where no query sees it. It goes once no region can bring a fragment for it.

## Bounds

- A region that is 48 hours behind is not waited for. Without that, one that was shut down would make all others send their keys for ever.
- The center's bytes still come first, the oldest model first. To give up old sums for them would trade days of counts for minutes of calls.
- A region that is short of room drops the reserves that every region is 5 minutes past. To pass those on would fill the link of any region with small disks, with no fault.

Past any of these, the calls are marked. If the keys came but the model was gone, only the windows of the fragments with those keys are.

## What it costs

- Keys have 15% of an edge's disk of their own. They may add what the models leave of theirs.
- During a region's own cut, keys can make it push back before its models would. Before, they gave way.
- During another's long cut, a region's link carries all its keys. By arithmetic that is about 150 MB a minute at the full rate, and its models leave 115 of the link. What does not fit piled up, and then pushed back. It is now [thinned](thinning-keys.md).
- With a `retain_models` under 15 minutes, the center's disk holds more than it shows.

## On real processes

One edge with 6 MiB of disk called a region that was cut off. The build before lost 645 of 1,500 calls. This one passed reserves to the center, and in a run with half the calls joined all 750.
