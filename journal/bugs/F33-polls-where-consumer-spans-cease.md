# F33: polls were not counted in the window in which consumer spans ceased

**Status:** fixed.

**Found by** the check of the fix to [F32](F32-dropped-consumer-spans.md), which left it with a note.

**How it showed.** A service received 30 messages in a minute, and stopped making consumer spans after 20. That minute had 20 calls from the topic. The later minutes were right.

**Cause.** The center judged each model as it applied it. At that time, ten polls without consumer spans may as well be ten messages that are still being processed. Only the next models can tell, and the counts had not been kept for them.

**Fix.** The sums keep, for each version that has `receive` spans, how many brought messages and how many consumer spans it had. Those rows have no date, so they compact.
A query that meets them finds the version's last window with consumer spans. If a later window has been applied, the polls that no consumer span has matched count in that last window.
If polls went on after it, the two counts are compared from the start of the day (UTC). That allows for messages of the minute before whose consumer spans ended in this one.
While a version goes on making consumer spans, only those count, as before.

| Option | Why not |
|---|---|
| Count the surplus when the model is applied, and let later consumer spans make it void | A busy consumer has messages in flight at every seal. Each would be counted and taken back, rules would see it twice, and each minute would leave a row that never compacts |
| Count the surplus at once, and leave out as many later consumer spans | The totals are right, but those spans' failures and durations are lost |
| Let the next model add the calls | Applying a model may begin before the last one is known, or on another node, so they could be added twice or never |
| Count whichever of the two kinds is more frequent that day | For a healthy consumer that would change from minute to minute, and its error rate with it |
| Count the polls that end after the last consumer span | The model knows that only to 5 s |

Only the chosen one was built.

**What the counts cannot show.** A `receive` span counts as one message, however many it brought. If batches hide the surplus, that window has the note `polls-uncounted`.
Sampled or folded rows are not compared, and keep that note too. Messages that were in flight at midnight lower the day's difference by their number. The answer's note `polls` says that such a count is not exact.

**Cost.** Two rows a window for each version and topic with both kinds of span. A query reads one more small block for each, or those of the day in four ever shorter steps if the newest window has no consumer span. Other services pay nothing.

**Tests.** `TestPollsCountFromTheMomentThatConsumerSpansCease` and the two after it, in `internal/center/polls_test.go`.
