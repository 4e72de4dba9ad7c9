# E7: a replaced machine took a withdrawn token

**Status:** fixed.

**Found by** a second independent test of the operator's tools, run by a model.

**How it showed.** After "Replace a token" and "Replace a machine", one edge gave 200 to the old token and 401 to the present one.

**Cause.** The node's directory from `init` has a third copy of the token, which the procedure did not name.

**Fix.** The procedure in `docs/reference/operating.md` names it. The finder's control is that procedure, and passes.

**Cost.** None measured.

**Considered, or wrong at first.** A hard link to the copy in `clients/` would part at the first edit with `sed -i`, and a symbolic one would dangle after `cp -r`.

**Tests.** None: the fault was in the procedure.
