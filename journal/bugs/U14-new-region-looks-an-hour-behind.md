# U14: `status` shows a new region as an hour behind

**Status:** open.

**Found by** a model that followed the README.

**How it shows.** Ten seconds after the demo's start, it said "721 pending in the last hour".

**Likely cause.** A region that has delivered nothing has no first window, so the whole range is pending.

**Tests.** `TestANewRegionIsNotShownAsAnHourBehind` in `internal/tools/status`.
