# X1385: removing a token from the viewers' file can make it an investigator's

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the operator's tools, as a lead, on 0ab53f81.

**How it shows.** A token that is in both files is a viewer's. Once it is removed from the viewers' file, its holder may read real traces.

**Cause.** `Gate.identify` in `center/signin` goes by the present tokens of each file, and a token is retired only for the kind of file that it left.

**Tests.** `TestRemovingAViewersTokenNeverRaisesItsRole` in `internal/center/signin` is expected to fail. It changes the tokens that a gate is given, and runs no node.
