# W92+: lost joins of an earlier release are not made again

**Status:** fixed. It was what the fix of W92 left.

**Found by** an independent reading of that fix, by a model.

**How it showed.** After every copy of a file of joins that a release up to c298602d had stored was lost, its calls counted twice, in marked windows.

**Cause.** Those records do not say how far their region's joins had come, so the file's steps cannot be taken again.

**Fix.** All of a region's files of joins add up to what its ends amount to. So the lost file's windows are joined from nothing, what the other files have for those windows is subtracted, and the remainder takes the file's place (`ledger/oldjoins.go`).
Only the models with spans in those windows are joined, with their neighbours, so one late span does not make it read a day of models. If several such files are lost, the first remainder has all that they had in its windows, and the next ones subtract it.
Roll-ups of those windows are made again, since they may hold only one of the files.

**Wrong at first.** We thought that every other file would have to give those windows up. A row of a file of joins can be negative, so none has to change.

**Cost.** A repair takes the steps of about an hour again. That was not timed at full load. The windows are then joined by today's rules, from the ends that the old release stored.
They are still marked if some of those ends are gone too, or if claims lack both their stored parents and their models.

**Tests.** `TestLostJoinsOfAnEarlierReleaseAreMadeAgain`, `TestLostJoinsWithoutProgressAddUpAsBefore` and `TestLostJoinsWithoutProgressLeaveOutWhatOtherFilesHave` in `internal/center/ledger`. The last two fail without the subtraction.
They take the progress out of today's records; no test loses a file that an old release really wrote.
