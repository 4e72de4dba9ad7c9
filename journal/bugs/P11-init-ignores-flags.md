# P11: a second `init` ignores its flags

**Status:** fixed.

**Found by** a trial of the system as a new operator, run by a model.

**How it showed.** `init` again with `--link 100mbit --spool-bytes 50GiB` ended with status 0, and left `link_rate: 20mbit`. So did `--window`, `--grace`, `--disk-bytes`, `--memory-bytes`, `--data-dir`, `--listen` and `--serve-tls`,
any flag beside `--renew` or `--withdraw`, and a list of hosts that left one out.

**Cause.** `init` only added the nodes that its directory lacked, and those copied their group's settings. It could not tell a flag that was given from one with its default, so obeying flags would have reset every edited file.
`--drop-keys` and `--dimension` had a path of their own ([E1](E1-drop-keys-as-typed.md)).

**Fix.** `init` asks the parser which flags were given. One table says which key each sets, and on which nodes (`tools/cluster/update.go`). It replaces the path for keys. Every node is checked before any file is written.

| Option | Outcome |
|---|---|
| Refuse every flag that differs | Not built. Changing the link's rate would take an edit of each edge's file |
| Give every flag to every listed node | Not chosen for the flags about a machine. The center is listed in every run, so `--disk-bytes 8GiB` for a new small region would shrink the center, and expire its history |
| The same, but flags about a machine go only to the added nodes, if there are any | Chosen. `init` says so, and a run that adds no node changes the others |

`--window` and `--data-dir` are refused for nodes that exist, since those would lose their data or not start.

After `--grace`, `init` first said to restart the nodes one at a time, but an edge whose `grace` differs from most voters' stays out. It now says to restart each region's edges together.
Edges compare only `grace` and `window`, and the window cannot change (`TestInitSaysWhenEdgesMustRestartTogether`).

**Cost.** A script that passes its first flags at every run now undoes later edits of those keys. `init` lists the keys and the nodes that it changed.

**Tests.** `TestInitAgainObeysOrRefusesEveryFlag` in `cmd/tracefold`, which also fails for a new flag that has no case, and `TestFlagsAboutMachinesAreForTheAddedNodes`.
