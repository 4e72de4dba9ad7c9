# D27+: a shipper with a quarter of the link is never replaced

**Status:** fixed. It is what the fix of [D27](D27-shipper-on-a-slow-path.md) left. It was also reported as D38+.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it shows.** Data aged steadily, and passed 180 s after 432 s.

**Cause.** A racer had to be four times as fast, and both had to fit the link. So nobody raced a shipper that had over a fifth of it.

**Fix.** A racer also wins by carrying 60% of the link, so races begin below 40%. [Y31](Y31-shipper-with-half-of-link.md) is what that leaves.

**Cost.** A link that carries 20% to 40% of its rate for all nodes now has races too, with five minutes between their rounds.

**Tests.** `TestAShipperWithAThirdOfTheLinkGivesWayUnlessAllHaveThat` in `internal/link`. Also `suspected/shipper_with_quarter_of_link` in `test/cases`.
