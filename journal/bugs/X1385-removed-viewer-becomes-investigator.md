# X1385: removing a token from the viewers' file can make it an investigator's

**Status:** fixed.

**Found by** a model-run tester of the operator's tools, as a lead, on 0ab53f81.

**How it shows.** A token that is in both files is a viewer's. Once it is removed from the viewers' file, its holder may read real traces.

**Cause.** `Gate.identify` in `center/signin` goes by the present tokens of each file, and a token is retired only for the kind of file that it left.

**Fix.** Each node already records the hashes of the viewers' tokens that it has held. A token of `token_file` that is in any node's record now stays a viewer's, through restarts, on new nodes, and after the viewers' file is gone. It costs this: a viewer cannot be promoted by moving the token, and needs a new one.

**Tests.** `TestRemovingAViewersTokenNeverRaisesItsRole` moved to `internal/node`, where it uses real files and a simulated group. Three of its checks fail without the fix.
