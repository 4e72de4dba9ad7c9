# Thinning keys

Thinning has since been rebuilt for a span index that is searched by trace; see [one way to join cut traces](one-index.md).

## The problem

While a region is cut off, any span of any other may be the parent of one of its fragments. [Keeping keys](keeping-keys.md) for that took more than disks and link have, so healthy regions refused data (Z7).

| Bytes of reserve for each span, in one region of three at 10,000 spans/s | Whole | Without spare keys | And without those of answered calls |
|---|---|---|---|
| Reference | 10.9 | 3.9 | 0.56 |
| Fleet | 11.3 | 5.6 | 3.2 |

At the full rate, a link of 20 Mbit/s has 5 bytes for each span, and models take 1.2 to 2.5 of them.

## Options

We built only the last.

| | Why not, or why |
|---|---|
| Let keys use all spare disk | It only puts the refusal off, and a cut may last 48 hours |
| Shorter keys for all spans | The absent region's 200,000 fragments a minute meet 10 billion spans in reach. One false call a day takes 61 bits to prevent, and a trace of one span has nobody to share them with. So no encoding fits every load, and `link_rate` may be far lower |
| Drop the oldest reserves | It loses every call to the absent region, though the keys of those are a twentieth of all |
| Give up the least likely keys first | A call that went to another region nearly always leaves a client or producer with no child, or with a failed one. Those keys stay |

## What we built

The shard marks each key with the step at which it goes. Keys also stay if a fragment may wait for them, if the span is in a fragment whose parent bears on it, or if it is a server that may share an unseen client's id.
The loss of the last would leave no fragment behind, and so no mark.

Thinning replaces a reserve's file while rounds read it. A read that fails looks whether the file is still the reserve's, or the center would be told that the keys are gone.

If even thinned reserves fit nowhere, the oldest go, and their windows are marked. Spans are worth more than joins, and senders that are refused for long drop them.
