# W90: a search denies a value that a program added to an exception

**Status:** open. It is what the fix of G6+ left.

**Found by** the model that fixed G6+, by reading.

**How it shows.** A search finds no regenerated trace, with no warning, for a value that is only on events named `exception`, `message` or `rpc.message`, if some of the service's spans have its key.

**Cause.** Those events are taken to have only the attributes that the conventions list. To doubt them would put a warning on nearly every search by a tag. A fix needs the model to keep the keys of events' attributes.

**Tests.** `TestASearchDoesNotDenyAValueThatMayBeOnAnException` in `internal/center`.
