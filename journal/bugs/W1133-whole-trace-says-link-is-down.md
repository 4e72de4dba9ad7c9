# W1133: a whole trace says that a region's link is down, after the link is back

**Status:** open. No fix has been tried.

**Found by** a model that deployed the system by its guide, and spent a day on call, on 0ab53f81.

**How bad.** A false warning. It takes a look-up during a cut, and an edge that restarted or left at about the trace's time.

**How it showed.** After the cut, the look-up had all 15 spans, with those of the region that had been cut off. It was still `PARTIAL`, with "lima: its link to the center is down".

**Cause.** `setNotes` lists the doubts of all ways if each has one, even those that a later recall has settled.

**Tests.** `newcomer/whole_trace_says_link_is_down` is expected to fail.
