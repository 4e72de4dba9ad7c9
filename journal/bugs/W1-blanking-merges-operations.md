# W1: blanking merges operations and routes that hold no credential

**Status:** fixed. It was also reported as V25.

**Found by** an independent test of senders and the Collector, run by a model.

**How it showed.** A fast, sound operation and a slow, failing one counted as one, with no mark. Their names had a word such as `token`, as in a route with `{token=*}`.

**Cause.** Names were read like payloads, where a guess errs towards blanking.

**Fix.** [One scanner](../one-scanner-for-credentials.md) knows that a text is a name, and then blanks only what is in a URL, a connection string or quotes, or what looks like a key.
Keeping only the forms of URLs and tokens was considered, but some instrumentations name a span by its whole statement or command line.

**Tests.** `TestANameLosesOnlyWhatIsSurelyACredential` and `TestHarmlessTextsStay` in `internal/span/redact`, `TestBlankingLeavesTheCapturesAlone` in `internal/span/record`, and `senders/blanking_merges_operations` in `test/cases`.
That test reads the start of each capture. Run once over all four whole, it found nothing blanked.
