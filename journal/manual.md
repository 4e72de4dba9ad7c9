# Making the manual shorter and plainer

The counts of words below are of b28d206d. Its pages come over with the features that they describe.

**The problem.** At 732badbd the manual had 62,000 words, and a new reader could not learn it in an hour. New features took it to 84,000.
It was written as a specification: each fix had added its branch to a table, in [private words](words.md). Users' topics, such as disk sizes and voters, stood in the middle of internals.
Figures that were copied by hand had drifted. The scrub's rest was still given as 5 minutes, though it had long been one.

## What was cut, and where it is now

| Kind of text | Now |
|---|---|
| Branches of the code that no user can act on, such as the shipper's races and the controller's thresholds | Only in the code |
| Figures of earlier releases | In those releases' manuals, or in this journal |
| Earlier versions of formats | In the manual of the release that wrote each, and in its reader |
| Fields of JSON records, and formats that pass only between edges of one build | In the Go types |
| Fields of the API's answers | In the OpenAPI description |
| Limits, which stood on nine pages | On one generated page |

The first draft left out a dozen limits that still held, such as the longest window and the full list of keys that are blanked. A second reading against the old text put them back.

## The aim was missed

The aim was 46,500 words, as `wc -w` counts them, which includes each bar of a table. The manual has about 63,000 with the guide. Three ways to reach it were weighed.

| Option | Saves | Why it was not taken |
|---|---|---|
| Replace the byte layouts with pointers to the code | About 15,000 | Stored data must open in every later release, and these pages are the only description that is apart from the code |
| Pack the sentences again | Perhaps 5,000 | That was the fault being mended |
| Leave the formats out of the count | 17,500 | The 62,000 included them |

The formats are still dense. They now define their own terms, but `formats/model.md` and `formats/sums.md` need the code beside them.

## Generating the tables

| Option | For | Against |
|---|---|---|
| Export each constant, and import it in a generator | Plain Go | About 50 names would be exported only for the manual |
| Read metrics from Prometheus's registry | It is what nodes serve | A vector without series gives no type, and one metric is registered only when a node starts |
| **Read the source with `go/parser` and `go/types`** | Unexported constants work, a package may move, and it takes a second | A limit that is not a named constant is still typed by hand |

The descriptions of settings are the comments of `config.Node`, so a new setting without one fails the test.
The first output gave defaults as `400 days` and then as `9,600h`, neither of which a user can type. Settings now have their own units.

The test of links leaves this journal out, since it describes pages that have since changed.
