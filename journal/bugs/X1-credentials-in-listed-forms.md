# X1: common spellings of listed credentials reach the center

**Status:** open.

**Found by** an independent test of senders and the Collector, run by a model.

**How it shows.** 41 spellings in keys, URLs, headers, SQL, maps and flags showed in exports or real traces.

**Likely cause.** Each scanner knows one spelling.

**Tests.** `senders/credentials_in_listed_forms` in `test/cases`.
