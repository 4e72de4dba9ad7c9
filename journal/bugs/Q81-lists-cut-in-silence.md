# Q81: lists were cut without saying so

**Status:** fixed.

**Found by** an independent test of the pages in a browser, run by a model.

**How it showed.** For a service with 450 routes, the critical path said "6 of 100", the call tree "20 of 400", and the Filter menu had 50. Lists of traces stopped at 20, so sorting by duration gave 33 ms as the slowest where p99 was 250 ms. Flame graphs stopped at depth 500.

**Cause.** The center cut these lists, and did not tell the pages.

**Fix.** Each answer counts what it left out, and the page says so. The Filter menu has 500 values and a box to find one. A list of traces that is cut links to those slower than p99. A search of the source found three more cuts: a card's changes that are over, the reasons in a window's tooltip, and five or more periods, reasons or services, which read "5 regions". A table whose filter matches nothing now says so.

**Tests.** `TestEveryListThatIsCutSaysSo` in `test` failed before. The three further cuts have no test.
