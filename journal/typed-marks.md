# One kind of mark

The design is that of b28d206d. The part on stored sentences is new.

## The problem

A mark was a run of windows with a sentence, of which there were over 50. Code decided by comparing those sentences, by their beginnings and ends, and in one place cut one apart to build another. So did users' programs, as they had nothing else.

## The design

Package `center/mark` has the one record: a region, a run of windows, a state, and a reason. A reason is a code, perhaps another region, and a detail that is only shown.

| Option | Verdict |
|---|---|
| Write every mark when its window is applied | No. Marks reach back a day, and some are withdrawn, as when an edge returns with unread data. They are worked out from the ledger |
| Numbers for codes | No. Codes are shown, so they are words |
| Leave the sentence out of JSON | No. Programs read `reason`, so it stays, and `code` is beside it |

## Stored sentences

Regions' notes, the reasons of lost windows and the runs of calls that were never joined are all stored as sentences.

| Option | Verdict |
|---|---|
| Store codes from now on | No. The hash that chains a region's windows covers its notes, and old sentences must be read anyway. So it would add two format versions, and remove no code |
| Give all of a region's notes the one code `noted`, as b28d206d does | No. The center must tell an outage from a loss, and so must users |
| **Keep the layouts, and match a stored sentence against its code's wording in one function** | Chosen. `mark.Read` takes a code only if that gives back the very same words. A test has every wording written out, since those can no longer change |

## What is still text

- `/windows` lists a window's reasons as sentences, as it always did.
- What a search of regenerated traces cannot know, and PromQL's notes about its own evaluation, are not about windows.
- Bad clocks are a typed record of their own, since they name a service.

b28d206d also gathers each answer's marks in one function, from what the answer depends on. That was not brought over.
