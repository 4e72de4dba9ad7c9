# W90: a search denies a value that a program added to an exception

**Status:** fixed. It is what the fix of G6+ left.

**Found by** the model that fixed G6+, by reading.

**How it shows.** A search finds no regenerated trace, with no warning, for a value that is only on events named `exception`, `message` or `rpc.message`, if some of the service's spans have its key.

**Cause.** Those events were taken to have only the attributes that the conventions list. To doubt them all would put a warning on nearly every search by a tag.

**Fix.** Intake gives a span the attribute `tracefold.omitted` if such an event has another key. A search that finds nothing among such spans says that it cannot know.

**Wrong at first.** That also doubted searches by a dimension or by the scope's name, which are never omitted. An independent test of the fix, run by a model, found it.

**What was not done.** Keeping every key of every event would let the warning name only the right key, but would cost bytes in every model.

**Tests.** `TestIntakeNotesAKeyThatItOmits` in `internal/span/record`, and `TestASearchDoesNotDenyAValueThatMayBeOnAnException` in `internal/center`. The second builds its spans without intake, so it now adds that attribute, and also checks that a plain exception brings no warning.
