# B21: another installation's `store` replaces a region's windows

**Status:** fixed for a ledger that has lost nothing of the region. [B20](B20-foreign-store-applied.md) covers some other cases, and the rest became [B19](B19-foreign-segments-counted.md).

**Found by** an independent test of the core under faults, run by a model.

**How it showed.** While a region's link was cut, one center node of three started with the `store` of another installation that had a region of the same name. The center applied those windows, and the region's own then came as conflicts: 24,450 of 36,400 spans were counted, and 12,000 foreign ones.

**Cause.** Salvage believed a label that said that the windows before it had been confirmed, though nothing showed that the ledger had lost any.

**Fix.** Labels are believed only if the ledger has nothing of the region, or if one of them follows its last window in the hash chain. Otherwise only a gap in the region's own deliveries starts a salvage. No format changes, and the authority plays no part.

**Cost.** If a ledger goes back, and the window after its last has no file or begins a new chain, the later ones show as pending until the region next delivers.

**Tests.** `TestFilesOfAnotherChainDoNotReplaceWindowsThatAreYetToCome` in `internal/center/ledger`.
