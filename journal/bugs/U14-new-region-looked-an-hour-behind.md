# U14: the first `status` showed a new region as an hour behind

**Status:** fixed.

**How it showed.** Ten seconds after the demo's start, `status` said "721 pending in the last hour".

**Cause.** A region that has delivered nothing has no first window, so the center lists the whole range as pending.

**Fix.** If every window of the hour is pending, `status` says "none delivered in the last hour".

**Tests.** `TestANewRegionIsNotShownAsAnHourBehind`.
