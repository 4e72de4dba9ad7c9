# W1249: with a window that does not divide ten minutes, the steps of history have the wrong counts, unmarked

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the bucket, long history and upgrades.

**How bad.** Counts are off by up to a window in each step, and steady traffic is drawn as a saw. It takes a documented setting: `window` may be any whole seconds up to 10 minutes, such as 45 s or 90 s. With 7 minutes, a step had 42 or 21 spans for 30. Totals are right.

**Promise.** `history.md`: "Counts and errors stay exact at every step", and an answer that covers other times than were asked for has the note `widened`.

**How it showed.** With `window: 90s` and one span a second, `operations` gives 630, 540, 630, 630, 540... for exact ten-minute steps, with no note. `windows` lists each step as 600 s long.

**Runs.** `odd_window_skews_steps`: 2 of 2. The control, with 120 s, passes.

**Cause.** A block takes whole windows by their start (`stepRecords` and `sums.Compact`), but a step's bounds, and the seconds of its rates, are the nominal ones. Refusing such windows for new regions would do.

**Tests.** `bucket/odd_window_skews_steps` is expected to fail.
