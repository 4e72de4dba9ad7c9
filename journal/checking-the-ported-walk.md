# Checking the walk and the profile readers of b28d206d against 1672ed94

The faster walk of requests, JFR and OTLP profiles were written without the fixes of 1672ed94, and merged into it. An earlier merge of this code had stored credentials while its tests passed. So we compared the two programs directly.

## The walk

One test file was compiled in both trees. It gave 30,181 requests to one long-lived parser and encoder, with a dropped key and an added dimension, by the path that intake takes.
Of those, 30,000 were drawn at random: credentials at every depth, spans without ids, invalid UTF-8, long keys and values, both orders of fields, and in a quarter one or two damaged bytes. The rest were of the reference, fat and messy workloads.

| Compared | Result |
|---|---|
| Which requests are refused (2,384) | The same |
| Each request after blanking and dropping, and its digests | The same |
| Each span's fields, row, attributes, fingerprints and former fingerprints (108,956 lines) | The same |
| Each program reading the other's frames | The same again, so frames are still of version 5 |

The frames' bytes differ, which was not traced. Literal integers would change their layout, but are written only if `spelledValues` is on. JSON requests and the limits on a request's size were not compared.

## Profiles

The 12 public profiles give the same records and fingerprints in both programs. With `span_name` labels added they still give the same fingerprints.
Their records then differ, and so does the request's digest. A labelled profile that is resent across the upgrade, after its fingerprint has gone, therefore counts twice and is marked.

## What reading found

| Flaw | Now |
|---|---|
| A dropped `span_name` stayed in the operations of stored and spooled profiles | The center hides them, and a spooled model is rewritten (`TestADroppedLabelTakesTheOperationsOutOfStoredProfiles`) |
| An operation's name was blanked as free text, and a span's as a name, so the two could differ | Both are names |
| The tables of an OTLP request were held between turns without being charged. Empty entries take many times their size | They are charged first (`TestTheDictionarysTablesAreReservedBeforeTheyAreMade`) |
| The eBPF profiler's processes all counted as `unknown_service`, and its labels named no operation | See `TestProcessesWithoutAServiceStayApart` and `TestTheEBPFProfilersLabelsNameOperations` |

A JFR recording is converted within one turn, so its scratch memory is bounded by the number of workers and the recording's 16 MiB, as a pprof's is. That was read and not measured.
