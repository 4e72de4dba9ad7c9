# Blanking credentials

**The problem.** Instrumentation records headers, URLs and connection strings, and tracefold stored and showed them all ([N4](bugs/N4-credentials-reach-the-center.md)).
They must be gone before a request reaches the dictionary, a fingerprint, the recall ring or the sample. But intake is fast because it only hashes most attributes, and never reads one that it has seen before.

## Where to look for them

| Option | Verdict |
|---|---|
| Search the whole request for a list of words | Not built. At about a nanosecond a byte, it would cost 700 ns a span |
| In the encoder, which already reads only new attributes | Not built. It would be the cheapest. But events, links and left-out attributes never get there, yet go into the ring, and the encoder would have to undo half a batch |
| **In the parser, with a table of 8,192 texts that were found clean** | Chosen. It uses the hashes that the parser makes anyway, and one place serves intake, `fit`, the ring and the center |

## How to remove them

| Option | Verdict |
|---|---|
| Overwrite the bytes with stars | No copy, but the length of each secret would show |
| Drop the attribute | A URL would lose its host and path, and its row with them |
| Decode with the Collector's library, change, and encode | Not built. It takes many times the request's memory, and loses unknown fields |
| **Note each edit, copy the request with them, and parse the copy** | Chosen. Only messages that hold an edit are walked again. A request without credentials is not copied |

## What counts as one

The rules are in `span/redact`, and the [manual](../docs/reference/ingest.md#credentials) lists them. They go by a name's ending, since each framework has its own prefix for headers.
They err towards blanking, except where that would merge things that operators group by: `token = ?` in SQL, `{token}` in a route, and `invalid token: expired` in a message all stay.
There is no switch, because a harmless value can be renamed, and a leaked one cannot be taken back from whoever saw it.

## Cost

These are the parser's CPU time for a span, on one core of a shared and busy machine. Each range is of two runs, or three for the first version.

| Workload | Before | First version | Now |
|---|---|---|---|
| Reference | 171 to 214 ns | 272 to 378 ns | 278 to 365 ns |
| Fleet | 230 to 293 ns | | 335 to 437 ns |
| Direct | 177 to 210 ns | | 211 to 287 ns |
| Fat, with 3 KB of new JSON in each span | 565 to 574 ns | 10,500 to 14,100 ns | 2,750 to 3,450 ns |

So ordinary traffic pays 100 to 150 ns of the 7,400 that a span costs an edge.

A request that has a credential is copied and parsed twice. In three runs of `BenchmarkCredentials` on a busier machine, a reference span took 345 to 429 ns with no credential,
694 to 835 ns with one in each request, and 929 to 1,121 ns with one in each span. The recall ring then gets the request uncompressed, which was not timed.

**A wrong guess.** The first version read the name before every colon, and searched for words that start with a common letter. That was harmless on short values, and cost 12 µs on a payload with 200 colons.
A table of the last three letters of each name now turns nearly all of those down, and each search starts from a rare byte. Payloads still pay about 0.8 ns a byte. A vector search for those three letters is the next step.

**Other costs.** Credentials are gone before a profile's identity or a span without ids is hashed. So two of those that differ only in a credential count as one, and one that an earlier release took counts again if it is resent across the upgrade.
