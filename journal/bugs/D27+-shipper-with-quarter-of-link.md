# D27+: a shipper with a quarter of the link is never replaced

**Status:** open. It is what the fix of [D27](D27-shipper-on-a-slow-path.md) left. It was also reported as D38+.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it shows.** Data aged steadily, and passed 180 s after 432 s.

**Likely cause.** Another edge races the shipper only below a fifth of the link.

**Tests.** `suspected/shipper_with_quarter_of_link` in `test/cases`.
