# Choosing the project's words

**The problem.** A review of 732badbd counted 154 words with a meaning of their own, of which ten were usual in the field. *Cut* and *held*
had five meanings each. The manual could not be learned in an hour. The words had been chosen to be short and untechnical, which made a reader
who knows *replica* and *offset* learn a private word for each.

| Option | For | Against |
|---|---|---|
| Define all 154 | No renaming | Nobody learns 154 words, and the clashes stay |
| Rename everything at once | One state of the text | It touches nearly every file, and collides with every other change. About 35 of the words go anyway when joins and timing are rebuilt |
| **About 40 in [a glossary](../docs/reference/glossary.md); rename the others as each package is rebuilt** | No collisions | For a while the glossary must give a second name in brackets |

A word stayed if users see it in a setting, a metric or JSON, or if the field has no word for the thing (*slot*, *row*, *seal*, *sums*).
The review proposed *series* for *row* and *label* for *dimension*. Both were declined, as PromQL here already uses them for something else.

## What was renamed

Few packages were rebuilt in the end, so the words were swept in one change of 588 files, and a small second one.

| Was | Is |
|---|---|
| cut (of the log), and the package `edge/cut` | log position, `edge/position` |
| cut (of a trace); `model.Cut`; cut (of a profile's branch); cut (of a name) | split; `Boundary`; pruned; truncated |
| held (segments, an expired model); held (a voter); held (a span); `query.Held` | retained; stopped; awaited; `Reservation` |
| manifest (of the center's history) | block index |
| tenure; lane (of a shard); owner (of a slot) | assignment; thread; merge worker |
| set aside; skip; unsure; plain | deferred; unread range; unknown length; counts-only |
| young, narrow (fingerprints) | recent, legacy |
| apart; shun; strike | quarantined; exclude; failed attempt |
| witness; testimony; keeper (of segments) | availability log; availability; repairer |
| quota; pace | rate limiter; disk limit |
| gist; sieve; sift | `attrInfo`; `attrTable`, and key filter in `stitch`; dedupe |
| card; deck; hand; seat; pile | tuple, and draw for a duration; pool; value set; recipient; subset or accumulator |
| deal; trade; toll | assign; swap; penalty |
| grade; habit; rung; payer; foster | coarse duration; usual start; level; charged service; fallback |
| reserve; guide; shelf | span index; query index; model lookup, and service range in the model's file |
| opening; pledge; sound | bootstrap; promise; trusted |
| parcel; pulse; relief; booking; remains; moment (of the ledger) | sent window; heartbeat; handover; transaction; orphan files; snapshot |
| courier; notable; lapse; board | uploader; candidate; gap; long polls |

Stored keys, JSON fields and routes keep the old words, such as `region/cut/` and `"Reserve"`. Where a renamed field had no tag, it got one with its old name.

## What was not

| Word | Why it stays |
|---|---|
| holder | It is the node, and `replica` already names the copy. Stored records and a metric's help have it |
| piece, anchor, twin, offender, ask, flat, cell, block | The proposed names were phrases, or misled: "parent reference" sounds like the child's end of a join, and an anchor is the parent's |
| spare, salvage, withdraw, room, suspect | They have their everyday meaning |
| beat, supply, lane (of the link), stretch, moment (of a window), junction, misfit | Not done |

*Cut* is still used of a link and of power, *held* of memory and locks, and both remain in some local names and tests.

## How it was done

A throwaway program renamed by type information, across all packages and tests at once. It refused a rename that would shadow or collide with another name, and listed every
exported field without a JSON tag, since renaming one changes a stored format without any error. That list had the ledger's `Held`, `Reserve` and `Decks`, and the voters' `Opening` and `Pledged`.

- **The first guess was wrong:** that packages could be renamed one at a time. An exported name such as `cut.Cut` reaches a dozen packages, and some file among them was always being edited. It took a pause of all other edits, which lasted far longer than planned.
- **Replacing words in comments by pattern made nonsense** where a word had a further meaning. A `reserve` in the link was the bytes expected in a reply. Only reading found that.
- Assembly names Go's fields and arguments, and the program did not see it. `go vet` did.
