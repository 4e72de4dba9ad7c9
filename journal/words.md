# Choosing the project's words

**The problem.** A review of 732badbd counted 154 words with a meaning of their own, of which ten were usual in the field. *Cut* and *held*
had five meanings each. The manual could not be learned in an hour. The words had been chosen to be short and untechnical, which made a reader
who knows *replica* and *offset* learn a private word for each.

| Option | For | Against |
|---|---|---|
| Define all 154 | No renaming | Nobody learns 154 words, and the clashes stay |
| Rename everything at once | One state of the text | It touches nearly every file, and collides with every other change. About 35 of the words go anyway when joins and timing are rebuilt |
| **About 40 in [a glossary](../docs/reference/glossary.md); rename the others as each package is rebuilt** | No collisions | For a while the glossary must give a second name in brackets |

A word stayed if users see it in a setting, a metric or JSON, or if the field has no word for the thing (*slot*, *row*, *seal*, *sums*).
The review proposed *series* for *row* and *label* for *dimension*. Both were declined, as PromQL here already uses them for something else.

## What to write in place of the others

| Not | But |
|---|---|
| holder; frame; spare | replica; log entry; pre-opened segment |
| cut (of the log); cut (of a trace); cut (of a link); cut (of a name) | log position; split trace; link outage; truncated name |
| tenure; lane; owner | assignment; worker thread; merge worker |
| duplicate horizon; young, old, narrow (fingerprints) | deduplication period; recent, past that period, legacy |
| set aside; skip; unsure | deferred; unread range; length not yet known |
| held (segments); held (a region); withdrawn; plain | retained until confirmed; behind; replaced; counts-only |
| apart; shun; strike | quarantined; excluded; failed attempt |
| witness; testimony | availability log; availability report |
| quota; pace; ceiling | rate limit, with what it protects: CPU, disk or memory |
| beat; pulse | poll interval; heartbeat |
| piece; group (of trees); block; cell | partial trace; trees of one entry point; duration band; a call path's histogram |
| card, deck, hand, deal, trade | value, values to assign, a path's values, assign, swap |
| trait; grade; stand; culprit | trace-wide attribute; coarse duration; position in the parent; dominant span |
| flat; rung; offender; payer | without trees; coarsening level; high-cardinality service; service that is charged |
| key, anchor, foster, twin | span reference, parent reference, fallback parent, server with its client's id |
| reserve; ask; answer | span index; parent lookup; lookup result |
| guide; shelf | query index; model lookup |
| opening; epoch (of voters); pledge; suspect; sound | bootstrap; generation; promise; possibly stale; trusted |
| keeper | segment repairer, or the center's maintenance job |
| room; booking; salvage; parcel; moment | capacity; ledger transaction; rebuild from files; delivered window; snapshot |
| flag; note | mark |
| supply; courier; notable; lapse; board | real-trace sender; sample uploader; exemplar candidate; gap; long poll |
