package leader

import (
	"cmp"
	"slices"
	"time"

	"tracefold/internal/edge/position"
	"tracefold/internal/node/coord"
	"tracefold/internal/span"
)

// heritage is what a region takes over of the commits that it has forgotten, besides their models. Working it out takes no I/O.
type heritage struct {
	*remains
	records [][]coord.Op // each names a window's files
	whole   []*receipt   // those whose fingerprints are all there
	state   position.State
	ops     []coord.Op // go with state
	final   bool       // state vouches for more commits than before
	// partial says that nodes may yet bring more fingerprints. So state neither vouches for the commits nor gives up on any,
	// and whole is empty: the receipts stay nameless, to be judged again.
	partial bool
}

// inherit works out the heritage of some receipts, which are in order. It is partial only if the leader is patient.
func (m *remains) inherit(receipts []*receipt, patient bool) *heritage {
	h := &heritage{remains: m, state: *m.snap.State}
	named := map[string]bool{}
	for _, f := range m.snap.Fingerprints {
		named[f.Receipt] = true
	}
	absent := func(f position.FingerprintFile) bool { return m.files[f.Name].Name == "" }
	var other, missing unlisted
	var records []position.Fingerprints
	sealers := map[string]int64{}
	for _, r := range receipts {
		other.join(r.Other)
		joinSealers(sealers, r.Sealers)
		if slices.ContainsFunc(r.Previous, func(name string) bool { return m.receipts[name] == nil && !named[name] }) {
			missing.join(r.Earlier)
		}
		switch {
		case named[r.Record.Receipt]:
			h.whole = append(h.whole, r)
		case slices.ContainsFunc(r.Record.Files, absent):
			missing.join(unlistedOf(m.schedule, &r.Record))
		default:
			h.whole, records = append(h.whole, r), append(records, r.Record)
		}
	}
	if len(receipts) == 0 {
		return h
	}
	st, latest := &h.state, receipts[len(receipts)-1]
	vouched := m.chain.Remembers(latest.Sealer, latest.end()) || st.Inherited.Sealers[latest.Sealer] >= latest.end().Unix()
	if len(h.whole) == 0 && (vouched || latest.Progress == nil && latest.Record.Coverage == "") {
		return h
	}
	joinSealers(sealers, st.Inherited.Sealers)
	former := formerOf(m.snap.Former, latest, sealers)
	if former != m.snap.Former {
		h.ops = append(h.ops, former.Put())
	}
	h.file(records, latest.Record.Window)
	h.fileDigests(latest.Record.Window)
	// To give up on fingerprints is to give up on the segments that come with them. That is worth it only for data which the others cover.
	covered := len(latest.Aside) > 0 || slices.ContainsFunc(m.snap.Positions, hasRecovered) && oldestUncommitted(m.snap, former) >= missing.Sealed
	if h.partial = patient && missing != (unlisted{}) && !covered; h.partial {
		h.whole = nil
		return h
	}
	if other.join(missing); other.Reach > st.Forgotten {
		st.ForgottenFrom = cmp.Or(st.ForgottenGood().From, other.Reach-int64(position.LongestMemory+span.MaxLate))
		st.Forgotten = other.Reach
	}
	st.Inherited, h.final = position.Inherited{Since: max(st.Inherited.Since, other.Sealed), Sealers: sealers}, true
	for _, f := range latest.Aside {
		if o, there := m.files[f.Name]; there {
			st.Deferred, h.ops = append(slices.Clip(st.Deferred), f), append(h.ops, o.Op())
		}
	}
	return h
}

// formerOf returns the later of the region's Former and a receipt's, or nil if that does not speak for some runs' models.
// Those are then of two histories, and each may have read segments of the other.
func formerOf(former *position.Former, latest *receipt, sealers map[string]int64) *position.Former {
	if window := (position.Period{From: latest.Record.Window, To: latest.end().UnixNano()}); latest.Progress != nil && (former == nil || former.Window.To < window.To) {
		former = &position.Former{Progress: *latest.Progress, Window: window, Sealers: latest.Sealers}
	}
	if former == nil {
		return nil
	}
	oldest := former.Window.To
	for _, end := range former.Sealers { // it lists only the last few
		oldest = min(oldest, end)
	}
	for run, end := range sealers {
		if end >= oldest && end > former.Sealers[run] {
			return nil
		}
	}
	return former
}

func joinSealers(all, more map[string]int64) {
	for run, end := range more {
		all[run] = max(all[run], end)
	}
}

// file gives records of fingerprints places where no other can be. Those within the duplicate horizon of the latest window
// go just before the next window's, and begin their horizon anew. The others go before all of the region's own, and stay old.
func (h *heritage) file(records []position.Fingerprints, latest int64) {
	put := func(f position.Fingerprints, window int64, accepting time.Duration) {
		f.Original, f.ReceiptBytes = f.Window, h.files[f.Receipt].Size
		f.Window, f.Accepting, f.Reach = window, accepting, f.Reach+time.Duration(max(window-f.Window, 0))
		ops := []coord.Op{f.Put()}
		for _, file := range f.Files {
			ops = append(ops, h.files[file.Name].Op())
		}
		h.records = append(h.records, ops)
	}
	last := place{h.state.Next - int64(h.schedule.Window), h.snap.Positions[0].Accepting}
	first := h.pastHorizon()
	if own := h.snap.Fingerprints; len(own) > 0 {
		last = place{max(last.window, own[len(own)-1].Window), max(last.accepting, own[len(own)-1].Accepting)}
		first = h.before(first, place{own[0].Window, own[0].Accepting})
	}
	age := func(f position.Fingerprints) time.Duration { return time.Duration(latest - f.Window) }
	for _, f := range records {
		if age(f) <= position.KeepFingerprints {
			last.window++
			put(f, last.window, last.accepting)
		}
	}
	for _, f := range slices.Backward(records) {
		if age(f) > position.KeepFingerprints {
			first = h.before(first, place{f.Window, h.snap.Positions[0].Accepting - age(f)})
			put(f, first.window, first.accepting)
		}
	}
}

// fileDigests takes over the digests. It leaves out those of the latest window, which has read some requests that only the next would have counted.
func (h *heritage) fileDigests(latest int64) {
	var records []*position.Digests
	for _, o := range h.files {
		if d := digestsOf(o); d != nil && d.Window < latest {
			records = append(records, d)
		}
	}
	h.placeDigests(records, latest)
	for _, d := range records {
		h.records = append(h.records, []coord.Op{d.Put(), h.files[d.File.Name].Op()})
	}
}

// placeDigests puts records of another history before all of the region's own, where intake looks in them. Their ages count from a window.
func (h *heritage) placeDigests(records []*position.Digests, latest int64) {
	slices.SortFunc(records, func(a, b *position.Digests) int { return cmp.Compare(b.Window, a.Window) })
	first := h.pastHorizon()
	if own := h.snap.Digests; len(own) > 0 {
		first = h.before(first, place{own[0].Window, own[0].Accepting})
	}
	for _, d := range records {
		first = h.before(first, place{d.Window, h.snap.Positions[0].Accepting - time.Duration(latest-d.Window)})
		d.Window, d.Accepting, d.TakenOver = first.window, first.accepting, true
	}
}

// place is where a record is filed. Records are in order by both.
type place struct {
	window    int64
	accepting time.Duration
}

// pastHorizon returns the last place for an old record in a region that has none.
func (h *heritage) pastHorizon() place {
	return place{h.state.Next - int64(h.schedule.Window), h.snap.Positions[0].Accepting - position.KeepFingerprints}
}

// before returns a place just before two others. It is never a window's start, since those are for the region's own records.
func (h *heritage) before(a, b place) place {
	p := place{min(a.window, b.window) - 1, min(a.accepting, b.accepting) - 1}
	if h.schedule.Of(p.window) == p.window {
		p.window--
	}
	return p
}
