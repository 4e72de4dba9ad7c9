# Q84: the search box, Back and small screens led operators astray

**Status:** fixed.

**Found by** an independent test of the pages in a browser, run by a model.

**How it showed.** `paymentservice` opened `legacy-paymentservice-adapter` before `PaymentService`. With a region chosen, the box offered other regions' services, whose pages were empty. Back lost the scroll position and a table's order. At 1,280 pixels a name read `p..db.kestrelw…`, and on a phone the error rate was off the screen.

**Cause.** Names were ranked with their case, and listed without the page's filters. Tables kept their state in memory, and the browser restored the scroll position before the answers had come. Tables had one layout for every width.

**Fix.** Names are ranked without case or punctuation. A service outside the filters says so, and its link drops them. Order and length are in the URL, and the position is restored as the page grows. Tables of long names are side by side only from 1,600 pixels, and on a phone a row has its name above its figures.

**Wrong at first.** Hiding the counts and p50 was not enough for a phone: with a name beside it, the error rate was still half off the screen.

**Tests.** `TestTheSearchBoxOffersTheServiceThatIsMeant`, `TestBackReturnsToAPageAsItWasLeft` and `TestNoFigureIsOffAPhonesScreenAndNoNameIsCutOnALaptop` in `test` failed before.
