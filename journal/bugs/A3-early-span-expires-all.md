# A3: one early span a window expired every window of every region

**Status:** fixed.

**Found by** an independent test of the center's storage, run by a model.

**How it showed.** At the byte limit, with one span a window from a clock 9 minutes fast, each window of both regions was `expired` as it arrived.

**Cause.** A record could go only with the last window that it had a span for, and the horizon moved to hide that window. That time was in the future, and applied to all regions.

**Fix.** A record expires with its own window, or the next. Its sums of later windows are written to a small file first (`ledger/early.go`), so no count is lost, and those windows get a gap for traces. The horizon never passes a region's newest window. Only if there is no room for the small file are the early spans dropped, and their windows marked.

**Cost.** One more read and a small write for each expiring window that has early spans.

**Considered, or wrong at first.** Bounding the horizon at the present is not enough. Such records could then never be freed, the disk would fill, and no window would be applied to move the present on. Marking the later windows in place of trimming would mark every window for one fast host.

**Tests.** `TestEarlySpansExpireNothingNewer` and `TestEarlySpansThatFindNoRoomAreMarked` in `internal/center/ledger`; the case `center/early_span_expires_all`.
