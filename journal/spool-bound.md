# Keeping the spool within its bound

## The problem

Push-back kept room for the open windows, judged by the largest model in the spool. With an empty spool there was nothing to judge by, and models can grow.
A bound of 410 kB was overshot to 870 kB. Empty windows counted for 4 KiB each as well, so any bound was passed in a long enough cut.

## Options

We built only the last.

- **Refuse a bound below the open windows at the link's limit.** That is 225 MB with the default settings, so no small installation or test could fill its spool.
- **Reserve by the bytes of acknowledged records.** A model is far smaller than its records, so a small bound would throttle a region whose link is up. A burst also gets in before the next cut says no.
- **Hold the commit until there is room.** The bound would be exact, but cuts would pile up in etcd, one a second, for as long as the link is down.
- **Give each model a share of the room that is left** (2a59258). The planner already fits a model to a number of bytes. Push-back now goes by the last ten models and keeps one more window in hand, so the share rarely binds.

In the simulation, traffic grows a hundredfold as the link is cut. Without the share, bounds of 12,000 and 24,000 bytes were passed, at 14,282 and 27,579. With it both hold.

Those two bounds had been chosen after 6,000 and 14,000 failed, which hid a fault. At 14,000 the last model took 3,766 bytes of a share of about 3,460, though it had
steps of the ladder left. The planner's margin was a tenth, and its estimate of so small a model is off by more. Of sixteen bounds from 6,000 to 28,000, three were passed, by 2% to 10%.
With 1,000 bytes more of margin all sixteen held. The test has the original bounds again, and those that failed.

The share has since been limited to the times when the center takes no models; see [K1173](bugs/K1173-backlog-loses-its-joins.md).

## What still gives way

The planner's last step folds operation names. We do not take it for the spool: promise 1 comes before promise 4. So a bound too small for the counts alone is passed.

## One node's full disk

A node that refuses marks the window, even if the sender then tried another. We checked that against promise 2, and kept it. The region cannot see a retry, a sender
may know only that node, and a window that lacks its spans must not show as complete. Failing `/readyz` instead would move a balancer away, but with every disk full
nothing would be refused, and so nothing marked.
