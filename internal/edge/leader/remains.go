package leader

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"tracefold/internal/edge/position"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/store"
)

// remains is stored files that have no name, beside what the region knows. Its methods do no I/O.
//
// Such a file is of a commit that the region has forgotten, and must take over. Or it is of the region's own history,
// which has counted its data: the model was confirmed, or the attempt failed and another took its place.
type remains struct {
	schedule position.Schedule
	snap     *position.Snapshot
	chain    spool.Chain
	files    map[string]store.Orphan
	receipts map[string]*receipt // by name, with those that only their models have
	models   []storedModel
	records  map[commitID]*position.Fingerprints // of snap
	winners  map[commitID]string                 // the receipt of the attempt that counts
}

// storedModel is a nameless one. It has no receipt if it has no fingerprints, or is of a release up to c298602d.
type storedModel struct {
	*spool.Orphan
	receipt *receipt
}

// commitID is the same for all attempts at one commit.
type commitID struct {
	window int64
	seal   position.Point
}

func idOf(f *position.Fingerprints) commitID { return commitID{f.Of(), f.Seal} }

// search returns the remains that list finds, which is Store.Orphans or Store.OwnOrphans. They are nil if there are none.
func (r Region) search(ctx context.Context, snap *position.Snapshot, list func(context.Context, ...string) ([]store.Orphan, error)) (*remains, error) {
	orphans, err := list(ctx, spool.FilePrefix, position.FingerprintsDir, position.DigestsDir, position.AsideDir, spool.ReserveFilePrefix)
	if err != nil || len(orphans) == 0 {
		return nil, err
	}
	m := &remains{schedule: r.Schedule, snap: snap, files: map[string]store.Orphan{}, receipts: map[string]*receipt{}}
	read := func(label []byte) *receipt {
		found := readReceipt(r.Schedule, label)
		if found != nil {
			m.receipts[found.Record.Receipt] = found
		}
		return found
	}
	for _, o := range orphans {
		m.files[o.Name] = o
		read(o.Label)
	}
	for _, o := range r.Spool.ReadOrphans(orphans) {
		m.models = append(m.models, storedModel{o, read(o.Receipt)})
	}
	m.pickWinners()
	m.chain, err = r.Spool.Chain(ctx)
	return m, err
}

// pickWinners prefers the attempt that the region has a record of, then one that a later commit followed, and then the last.
func (m *remains) pickWinners() {
	m.records, m.winners = map[commitID]*position.Fingerprints{}, map[commitID]string{}
	all := slices.SortedFunc(maps.Values(m.receipts), compareReceipts)
	for _, r := range all {
		m.winners[idOf(&r.Record)] = r.Record.Receipt
	}
	for _, r := range all {
		for _, name := range r.Previous {
			if followed := m.receipts[name]; followed != nil {
				m.winners[idOf(&followed.Record)] = name
			}
		}
	}
	for _, f := range m.snap.Fingerprints {
		m.records[idOf(f)], m.winners[idOf(f)] = f, f.Receipt
	}
}

// due reports whether a window was over when the region's present chain began, or else whether it is by now.
func (m *remains) due(window int64) bool {
	at := m.snap.Last()
	if !m.chain.Begun() {
		at = m.snap.Positions[0]
	}
	return window < m.schedule.Of(at.Time-int64(m.schedule.Grace))
}

// forgotten returns the receipts of the commits that the region has forgotten, in order.
func (m *remains) forgotten() []*receipt {
	found := map[string]*receipt{}
	var add func(r *receipt)
	add = func(r *receipt) {
		if name := r.Record.Receipt; found[name] == nil && m.winners[idOf(&r.Record)] == name {
			found[name] = r
			for _, name := range r.Previous { // a backup may have a window's seal, and not its commit
				if before := m.receipts[name]; before != nil && !m.chain.Remembers(before.Sealer, before.end()) {
					add(before)
				}
			}
		}
	}
	for _, r := range m.receipts {
		made, known := m.snap.Made(r.Record.Seal)
		if m.due(r.Record.Window) && !made && (known || !m.chain.Remembers(r.Sealer, r.end())) {
			add(r)
		}
	}
	return slices.SortedFunc(maps.Values(found), compareReceipts)
}

// wanted returns the models to take over along with some receipts. The center ignores any that it has already.
func (m *remains) wanted(with []*receipt) (list []*spool.Orphan) {
	taken, doubt := map[string]bool{}, len(recovered(m.snap)) > 0
	for _, r := range with {
		taken[r.Record.Receipt] = true
	}
	for _, o := range m.models {
		want := !m.chain.Has(&o.Entry) || !m.chain.Remembers(o.Sealer, o.End()) && (doubt || m.chain.RestoredSince(o.Start))
		if r := o.receipt; r != nil {
			if _, known := m.snap.Made(r.Record.Seal); known {
				f := m.records[idOf(&r.Record)]
				want = taken[r.Record.Receipt] || f != nil && f.Receipt == r.Record.Receipt && f.Original != 0
			}
		}
		if (want || m.chain.Lost(o.Orphan)) && m.due(o.Start.UnixNano()) {
			list = append(list, o.Orphan)
		}
	}
	return list
}

// showBreak reports whether the remains prove that the region has forgotten a commit.
func (m *remains) showBreak() bool {
	if m == nil {
		return false
	}
	receipts := m.forgotten()
	return len(m.wanted(receipts)) > 0 || slices.ContainsFunc(receipts, func(r *receipt) bool {
		_, known := m.snap.Made(r.Record.Seal)
		return known
	})
}

// spent returns the files that nothing needs. settled says that the leader has had the time to take over what it wants.
func (m *remains) spent(settled bool) (list []store.Orphan) {
	wanted := m.wanted(m.forgotten())
	for _, o := range m.models {
		passed := o.Start.Before(time.Unix(0, m.snap.State.Next)) && m.due(o.Start.UnixNano())
		if passed && !slices.Contains(wanted, o.Orphan) && (settled || m.chain.Remembers(o.Sealer, o.End())) {
			list = append(list, m.files[o.File])
		}
	}
	for name, o := range m.files {
		if r := m.receipts[name]; r != nil && cmp.Or(m.records[idOf(&r.Record)], new(position.Fingerprints)).Receipt == name {
			continue // its fingerprints were taken over, and it has yet to get its name
		}
		if settled && len(wanted) == 0 && !strings.HasPrefix(name, spool.FilePrefix) || m.chain.Released(o, m.schedule.Window) {
			list = append(list, o)
		}
	}
	return list
}
