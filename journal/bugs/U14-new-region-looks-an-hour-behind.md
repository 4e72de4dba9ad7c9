# U14: `status` shows a new region as an hour behind

**Status:** fixed.

**Found by** a model that followed the README.

**How it shows.** Ten seconds after the demo's start, it said "721 pending in the last hour".

**Cause.** A region that has delivered nothing has no first window, so the whole range is pending.

**Fix.** If every window of the hour is pending, `status` says "none delivered in the last hour".

**Tests.** `TestANewRegionIsNotShownAsAnHourBehind` in `internal/tools/status`.
