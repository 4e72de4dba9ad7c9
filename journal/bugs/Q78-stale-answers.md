# Q78: a page showed a kept answer as if it were new

**Status:** fixed.

**Found by** an independent test of the pages in a browser, run by a model.

**How it showed.** A trace was opened while a link was cut. After the link had healed, pasting its id again showed the same part, under "as of" the present second, and sent no request. A summary that was opened again kept its old cards in the same way.

**Cause.** The browser kept answers under what the regions had delivered, or under nothing but the count of refreshes. Real traces, late regions and dropped keys all change without a delivery. Steps in the history were also numbered by their depth, so a new step after Back had the number of the one that it replaced.

**Fix.** An answer is kept under the moment that its page states, so it is never older than that. Pages of real traces take a new moment at each visit, and each visit has a number of its own. Back still returns to a page's old moment and its answers.

**Considered.** Expiring the one cache of traces would have left the cards and the lists of real traces stale.

**Cost.** A change of tab asks again for the series and the changes, unless it falls within one poll of 3 s. The center shares its verdict between such requests. This was not timed.

**Tests.** `TestPastingAnIDAgainAsksAgain` and `TestAPageThatIsOpenedAgainHasNewCards` in `test` failed before.
