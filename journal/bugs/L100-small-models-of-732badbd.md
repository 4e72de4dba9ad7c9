# L100: small models that 732badbd had spooled are lost with etcd's data

**Status:** fixed. It was first reported as a part of [L93](L93-recovered-data-that-stays-uncounted.md).

**Found by** an independent test of the fixes to recoveries, run by a model.

**How it showed.** A quiet region was upgraded while the center was down, and then lost its etcd data. None of its 9 spooled spans counted, and their windows were lost.

**Cause.** That release kept any model of up to 512 bytes in its entry, in etcd alone. Later ones store new models as files, but left the old entries as they were.

**Fix.** Each leader begins by moving such models to the store. All 9 spans now count. If etcd's data is lost before this build has led, no copy exists.

**Cost.** One list of the spool's entries at each change of leader.

**Tests.** `TestASmallModelOfAnEarlyReleaseOutlivesEtcdsData` in `internal/link/spool`, and `restore/small_models_after_upgrade` in `test/cases`.
