# D530: ever new names of services made the totals of remote write grow past their limit

**Status:** fixed. No release had it.

**Found by** reading, in an independent test of alerting that a model ran, and then reproduced.

**How it showed.** Each new service added a series that is kept, and sent, for an hour. The live counts can bring thousands of new ones every 5 s.

**Cause.** A series past the limit kept its service, so the limit did not bound the number of services.

**Fix.** Past a quarter more than the limit, new services count as `(other services)`. The live counts have a lower limit, and their gauge is 0 while it is passed.

**Tests.** `TestEverNewServicesTakeBoundedRoom` in `internal/center/notify/remotewrite`.
