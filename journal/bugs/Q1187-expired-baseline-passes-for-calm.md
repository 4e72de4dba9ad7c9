# Q1187: "No one place clearly takes longer" when there is nothing to compare

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the UI, in Chromium, on 0ab53f81.

**How it showed.** Once the models from before a slowdown had expired, the card "Where the time went" said this of a service whose p50 had doubled.

**Cause.** `Time` in `ui/src/parts/diagnosis.tsx` says so whenever no place grew. It does not ask whether the baseline has call trees.

**Tests.** `TestOpenUIACardSaysThatItsBaselineHasExpired` in `test` is expected to fail. It runs only with `-open-ui-bugs`.
