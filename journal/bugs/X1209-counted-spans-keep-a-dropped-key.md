# X1209: spans that were only counted shipped the routes and peers of a dropped key

**Status:** fixed. No release had it.

**Found by** a model-run tester of the counted tier.

**How it showed.** A region only counted while its link was cut, and `url.path` and `server.address` were then dropped. The spooled models crossed with a patient's path as a route, and a private host as a peer. The center showed both.

**Cause.** A model is rewritten by which keys each service had, and that was read from its table of values. Counted spans have dimensions, and are in no such table.

**Fix.** A service with counted spans is taken to have had every dropped key, as one that gave up its attributes already was. None of its values counts as stated under a key that is kept.

**Tests.** `TestSpansThatWereOnlyCountedLoseWhatAKeyMayHaveFed` in `internal/model`. The script is `floods/counted_spans_keep_a_dropped_key`.
