# The property test of cut traces

`TestNoAnswerDependsOnWhereATraceWasCut` sends 300 drawn traces to three regions, whole and then with each span up to two windows late.

## What the first version hid

An independent test, run by a model, read it and found four things.

| It | So it could not show |
|---|---|
| Counted its truth while it drew, by the product's own idea of a caller | [F19](bugs/F19-attempt-hides-failures.md) |
| Gave set-up spans no peer, and had no `receive` spans | F16, F18, F21 |
| Named the callee as the peer wherever ids were shared | F20 |
| Let one span in 300 lose its parent in an export | A bug, and not the limit that its comment gave |

The truth is now a count of the finished spans, written from the docs. Nothing may differ, in the sums, an export, a search or a look-up.

## What the new one found

Every cut seed failed at first: requests counted twice, failures were lost, and a few spans had no parent. All came from claims.
A claim describes a piece, and any piece that fits will do. That is enough if nothing above the piece matters. If the piece is a fragment, its own parent
may make the late span nested or part of a call, and two like fragments of one trace are not the same.

Finding the piece by the claim's tag would have left like pieces confused, and a late parent has no index to the claims under it. So the spans of a fragment on which its parent bears
get keys in the reserve. With the reference load there are 2% more anchors. An independent test, run by a model, measured more:
reserves 5% larger, and twice the answers at the center, as a server's own key meets its anchor. Requests with an unexported parent and 20 internal spans took 170 bytes of reserve each.

Later, seeds 5003 and 7016 each lost one parent in the export: a late span that looked just like its parent fitted its own claim (`TestALateSpanIsNotItsOwnParent`).

It still keeps clear of [F6](bugs/F6-shared-ids.md)'s three open cases.

`TestNoUnflaggedAnswerDependsOnWhichSpansWereFlat` draws eight traces and makes some models flat. It failed on 4 of its first 80 seeds, which showed two holes in the first marks for [F17](bugs/F17-cut-under-flat-gateway.md).
Seven of the next 240 showed a third: a lost piece between two requests.

## Seeds

| Test | Seeds | Result on the final code |
|---|---|---|
| Cut traces | 9001 to 9030, never run before | All pass, whole and cut |
| | 41001 to 41030, fresh, at be46f6bf | All pass, whole and cut |
| | 7001 to 7030 | All pass; 7016 failed before the last fix |
| Flat spans | 28004 to 28123 | All pass but 28087, where a service has 0 calls of 1 with no mark. That looks like F17's first open corner |

CI runs seeds 1 to 3 and 5003 of the first, and 4 to 15 and four more of the second. `-cuts.seed` and `-cuts.seeds` choose others.

## Regions of 2416ff7

We fitted three seeds with 2416ff7, and delivered them to its center and to the new one. The figures are calls or requests too many and too few, added up over edges, for the cut traces.

| | Its center | The new center |
|---|---|---|
| Calls between services | +24, −229 | +101, −83 |
| Their failures | +8, −160 | +14, −88 |
| Calls to hosts | +235, −6 | +1 |
| Calls to databases | +708 | +71 |
| Calls to topics | +140 | 0 |
| Calls from topics | −540 | +45 |
| Requests served | +598 | +134 |

Uncut, only calls between services differ at the new center: +41 and −148, against +88 and −157. We take the rest to come from keys that those regions do not send,
for attempts, answered clients, shared ids and fragments, but did not trace each one.
