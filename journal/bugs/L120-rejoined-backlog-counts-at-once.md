# L120: a backlog's joins counted with one window once they were made again

**Status:** fixed. No release had it.

**Found by** the model that fixed [W92](W92-lost-joins-are-not-made-again.md), as a lead, and then shown in a simulation.

**How it showed.** Six windows of a backlog were joined, and then every copy of that file was lost. After the repair, a rule would read all six windows' calls with the last one. Totals stayed right.

**Cause.** The repair made a record without the `Parts` that say which windows each step took in.

**Fix.** It keeps the parts if they add up to the new file. Otherwise the file is one part that spans their windows, as it is when a part's own file is lost.

**Tests.** `TestLostJoinsOfABacklogKeepTheirTurns` in `internal/center/ledger`.
