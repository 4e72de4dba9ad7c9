# G3: a name that was folded away read as zero or short, with no flag

**Status:** fixed.

**Found by** independent tests of the model under stress and of the answers, run by models.

**How it showed.** After a flood of names or services, `operations`, PromQL, Jaeger and `windows` gave 0, or 20 of 40 over two windows, for a real operation or service, with no mark.

**Cause.** Flags were read only from the rows that an answer added up. A name that was wholly folded has no row.

**Fix.** A query now also reads the *catches* of its files: the rows that took other names' spans. A name that a file does not vouch for, beside a catch that could have taken it and that the other filters take, makes its points `may_be_low`. Where no point is left to flag, the answer is incomplete or has a warning. Searches, exports, profiles and `windows` ask the same code. A roll-up flags the rows that any of its sources may have been short of.

**Cost.** A query by service or name reads each file's table of flags too. No format changed. Roll-ups made before this change mark only names that they lack altogether. A regular expression on names, or a name with no traffic in a flooded window, is marked though it may have lost nothing, as the center cannot tell.

**Considered, or wrong at first.** Shipping the shards' filter of refused services would clear idle services too, but takes 128 KiB and a new format. Reading each model under a roll-up would be exact for old ones too, but a service that always folds would make long ranges read thousands of files.

**Tests.** `TestWhatWasFoldedAwayIsMarkedAndNothingElse`.

**See also** G18: a coarsened service loses its edge from a topic.
