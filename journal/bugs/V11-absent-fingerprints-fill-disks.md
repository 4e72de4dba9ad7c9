# V11: late spans that await their fingerprints fill the disks

**Status:** fixed. It was also reported as M14.

**Found by** a model's reading of the documents.

**How it showed.** In the simulator, late spans went on arriving while every holder of their fingerprints was away. They filled the disks, and the region then refused new spans too.

**Cause.** Only the absent nodes can tell whether those spans are resends, so they are set aside. Nothing bounded that but the disks.

**Fix.** Once an edge has under a third of its room free, even without the old fingerprints, intake asks for a retry of requests with a span that would have to wait. Other requests are taken.
With a finite disk, such spans must in the end be refused or counted unchecked, and `declare-lost` chooses the latter.

**Cost.** They are refused somewhat sooner, with the new spans of the same request.

**Tests.** `TestLateSpansThatAwaitTheirFingerprintsLeaveRoomForNewOnes` in `test/sim`.
