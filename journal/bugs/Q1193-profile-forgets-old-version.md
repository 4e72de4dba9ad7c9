# Q1193: Profile stops offering the old version once the new one is chosen

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the UI, in Chromium, on 0ab53f81.

**How it showed.** In a range after a rollout, "against" offered both versions. Choosing the new one under "Version" removed the old one.

**Cause.** Choosing a version sets the page's baseline aside. `reachBack` in `ui/src/pages/profile.tsx` looks before the range only once the version to compare with has been chosen.

**Tests.** `TestOpenUIProfileOffersTheVersionFromBeforeTheRange` in `test` is expected to fail. It runs only with `-open-ui-bugs`.
