# Fewer bytes for durations and shapes

## The problem

A fleet minute was 34 MB on the link, against an aim of 30, and 18 of those were trees. It has 4.6 million cells, of which 3.1 million hold one span, and 18 million bins.
Medians took 4.6 MB, the other bins 8.8, and shapes 2.4. **Trees are now 15.3 MB and their outlines 1.5, so this alone does not reach the aim.** What a model holds is unchanged.

## What we tried

We coded a quarter of a fleet minute's groups again, with a quarter of a reference minute's and two public captures. Bytes, each step on top of the last:

| | Fleet | Reference | astronomy-shop | trainticket |
|---|---|---|---|---|
| Before | 4,697,000 | 3,195,000 | 54,900 | 334,100 |
| Medians from the leaves up; one number for a sparse span | 4,443,000 | 3,048,000 | 53,400 | 311,000 |
| Chunks of 160 KiB, not 48 | 4,407,000 | 3,022,000 | 53,200 | 308,000 |
| Shapes with more context | 4,288,000 | 2,968,000 | 52,000 | 295,700 |

**From the leaves up.** A median used to be predicted from its parent's, which says little about any one of several children. A parent takes about as long as its children, and some time of its own that its operation mostly keeps.
So the last path goes first. Medians fell by 16% on fleet.

**One number for a span.** Each bin had a stride and a count, though most counts were 1. Where spans should be sparse we now code the gap to each, and elsewhere each bucket's count. The expected gap follows a logistic
distribution, whose scale starts from the operation's. That saved 2% of those bytes and by estimate 40% of the numbers. A large gap's low bits are raw, so most gaps are one symbol.

**Shapes.** A step to the next child is coded knowing how often its guess was wrong, whether the guessed path has had no shape yet, and whether the next path has the same operation. A subtree is coded knowing whether its parent still needs something new.

## What gained nothing

| Tried | Result |
|---|---|
| Six constants of the predictors, each higher and lower | Within 0.3% on the workloads. Gaps are near their entropy |
| Chunks of 400 KiB | 0.3% more saved, but the center decodes chunks side by side |
| A running mean and five more contexts for a habit's gap | 0.1% |
| No bands for trees that are slow only for their entry; coarser bands for the slowest | 3.3% and 0.6% of trees. We had expected 10%, and kept them for the gates' sake |
| A soft budget of 26 MB, which trims what no gate needs | 1 MB, and the merge reads its chunks twice |

Not built: leaves at half the precision, regenerated at their buckets' middles. It should save about 1 MB, but a parent with no time of its own could then not hold its child.

## The size tool understates a real region

`fidelity --size-only` gave 32 MB where a real region sent 35.8, with one seed. `load` plays one region of twelve, so a tenth of its traces are fragments. Their [ends](keys-on-demand.md#ends-in-order-of-piece) were about 3 MB.
