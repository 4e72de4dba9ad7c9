# W371: a count in the rings lacked the marks of late spans and bad clocks

**Status:** fixed, before any release.

**Found by** comparing the warnings of the sums and the rings for the same spans.

**How it shows.** If a service's spans usually come minutes late, its graph from the rings fell to zero in the newest steps, and passed for whole. The sums mark those steps as filling.
The answer also did not tell of a bad clock, or of late spans that the region had refused. And a step that had not ended gave `PARTIAL` with no message.

**Cause.** Of the windows' marks, the rings took only `down` and `pushed-back`. They assumed that every span arrives within 15 s.

**Fix.** They take the other three too, for the services that the query's conditions on the service allow. The mark `filling` reaches to the end of the range, since the rings are ahead of the delivered windows.

**Test.** `TestACountInTheRingsHasTheMarksThatAreTrueOfThem`, in `internal/center/grafana/tempo`.
