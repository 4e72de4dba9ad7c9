# Y21: one service's optional keys can coarsen other services

**Status:** open.

**Found by** a model's reading of the fix for Y5.

**How it shows.** A service that would fit the budget gives up detail, and is flagged for it, beside one with many optional keys.

**Cause.** The plan still underprices optional keys. A model that overflows is built again with less room for all services, and not just for the one whose estimate was wrong.

**Tests.** Expected to fail: `TestOptionalKeysCostOnlyTheirService`.
