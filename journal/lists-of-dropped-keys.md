# Models list the keys that they lack

The center used to note when a heartbeat first named a key, and took all later data to be without it. That guess failed for early spans, after a loss of etcd's data and at an upgrade ([X4](bugs/X4-dropped-values-return.md), [Z3](bugs/Z3-key-dropped-at-upgrade.md)).
Now the shipper says which keys each model is without. The list is in the model's label, so it outlives etcd. The region's head sums the lists up: for each key, the end of the last window that a model without it in its list has data for.

**Why not a list for each derived file.** The first plan gave roll-ups and joins the intersection of their sources' lists. But a join withdraws an open call by a row in another file.
If one of the two were hidden and the other not, they would not cancel, and calls would be miscounted around the drop. Hiding by window keeps them alike, and adds nothing to a window's record.

**Costs.**

- New data in a window that an older model reaches has unknown routes or peers too. That is one window, or up to ten minutes with a fast clock.
- Models of earlier releases have no list. The keeper looks into them for the key, from the newest back, and their dimensions are unknown until it is done. Where only sums are left, they stay unknown.
  The times that c298602d noted are trusted for its own models.
