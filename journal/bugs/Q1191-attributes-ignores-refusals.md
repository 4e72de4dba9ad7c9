# Q1191: Attributes lists nothing for a version that turns requests away

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the UI, in Chromium, on 0ab53f81.

**How it showed.** A version that answers 401 was named on its card. The card leads to Attributes, which listed neither the version nor the status.

**Cause.** The page lists values that go with errors or with slowness, and a request that is turned away has neither.

**Tests.** `TestOpenUIAttributesListsAVersionThatTurnsRequestsAway` in `test` is expected to fail. It runs only with `-open-ui-bugs`.
