# L16: a forgotten resend with a bad clock counts twice, with no mark

**Status:** open.

**Found by** an independent test of a region's faults, run by a model.

**How it shows.** The span comes again through another Collector, or 22 minutes after a rebuild.

**Likely cause.** Forgotten bad times are kept by the hash of the whole resource, and the center stops marking 20 minutes after a rebuild.

**Tests.** `region/bad_clock_resend_unmarked` in `test/cases`.
