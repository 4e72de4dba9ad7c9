# G18: a coarsened service loses its edge from a topic

**Status:** fixed. It was G3 by another trigger, and 2416ff7 has it too.

**Found by** an independent test of the fixes to calls, run by a model.

**How it shows.** A service gave up its dimensions. Its edge from a topic was gone in PromQL, with no warning.

**Cause.** A consumer whose topic was folded away made no edge. Calls to a folded peer went to `(other peers)`, but a query for the peer did not look there.

**Fix.** Such a consumer's calls come from `(other topics)`. A query of calls reads both catches, and is marked if it takes their service and wants the other end by name.

**Cost.** A folded consumer that never had a topic gets that edge too, flagged.

**Considered, or wrong at first.** A folded peer may be any service, so at first every service's callers were marked. A service that has spans in the same model is now spared.

**Tests.** `TestACallWhoseTopicOrPeerWasFoldedAwayIsNotTakenForNone` in `internal/center`.
