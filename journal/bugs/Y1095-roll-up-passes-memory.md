# Y1095: a roll-up of names that keep changing takes the center to twice its memory

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the system's limits, on 0ab53f81.

**How bad.** Crash under a limit on memory, from one sender. Plain use is enough: a customer's name in a span's name or in a host's name.

**How it showed.** One service has 60,000 new names and peers in each window, which is within the limits, and no window is coarsened. A center of 512 MiB applied them within its budget.
The roll-up of 150 s of that took it to 950 MiB when the spans were on time, and past 1,024 when they were late. With the same names in every window it peaked at 672.
At a sixth of that rate, which the default window of 60 s also allows, the roll-ups of six minutes took it to 758 MiB and cost 300 s of CPU. An hour's roll-up has ten times those rows. That was not run.

**Promise.** `memory_bytes`. Y23 bounds only the size of the file.

**Cause.** `sums.RollUp` keeps a map of all the distinct rows of a service's table, and a sorted copy of its keys. `Ledger.buildRollup` also holds up to `rollupInput` (128 MiB) of sources, whatever the budget. None of it is charged.
A heap profile had 499 MB under `sums.RollUp`.

**Runs.** `roll_up_passes_memory`: 2 runs of 2, and 1 of 1 with `--present`. It takes six minutes or more. Its control, at 672 MiB in one run, is not far below the script's bound of 768.

**Tests.** `extremes/roll_up_passes_memory` may fail. Since blocks replaced roll-ups, two runs peaked at 510 and 605 MiB. That is under the script's bound of 768, but the second is still past `memory_bytes`.
