# W253: functions that are named by their address counted as one

**Status:** fixed.

**Found by** a model's test of the fix of [W214](W214-generated-names-split-functions.md).

**How it showed.** Distinct functions whose names differ only in an address, such as `sub at 0x00401000` or Lua's `function: 0x55d0c8e1f2a0`, counted as one in profiles.

**Cause.** The rules for generated names took any address after " at " or "function: " for one that changes with each process.

**Fix.** Such an address goes only from Python's form, and only if a name stands before it. Where the address is all that names a function, it stays. That function is then split among processes, as in 1672ed94, since nothing says which addresses are the same function.

**Tests.** `TestFunctionsThatDifferInANumberStayApart` in `internal/model/stacks`.
