package ledger

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/base/clock"
	"tracefold/internal/center/sums"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

// The ledger holds only so many records. Past that, the keeper merges the oldest: a run of windows gets one record, one
// file of sums and one of joins. Every row keeps its window, so the answers stay the same. Models and the ends of cut calls go.
// See journal/merged-records.md.

const (
	// mergeAfter is how far behind its region's newest a window must be. Rules and joins tell newer models apart.
	mergeAfter = 2 * time.Hour
	// One merge takes at most so many records, windows and bytes of sums.
	mergeRecords, mergeWindows, mergeBytes = 48, 1440, 256 << 20
	// mergedNotes is maxNotes for a merged record.
	mergedNotes = 256
)

// merge merges one run of each region's records, and reports whether it did any.
func (l *Ledger) merge(ctx context.Context, fence coord.Cond) (more bool, failures error) {
	v := l.Cached()
	if v.err != nil {
		return false, v.err
	}
	u := v.uses()
	due := func(most int64, found namelessMerges) map[string][]*Record {
		before, runs := v.joining(u.single.cutoff(most)), map[string][]*Record{}
		for _, r := range v.Regions {
			if run := r.dueMerge(before, u.lasting.total() > most/2, min(mergeBytes, l.workspace.most/4), found); run != nil {
				runs[r.Name] = run
			}
		}
		return runs
	}
	most := l.cfg.recordBytes()
	if len(due(most, namelessMerges{})) == 0 {
		return false, nil
	}
	found := l.namelessMerges(ctx, v)
	if found.incomplete { // it may not be known yet which windows are lost
		most += most / 16
	}
	for region, run := range due(most, found) {
		done, err := l.mergeRun(ctx, region, run, fence)
		more, failures = more || done, errors.Join(failures, ignoreReplaced(err))
	}
	return more, failures
}

// joining returns the first window whose ends a join that is due may need, if that is before first.
func (v *View) joining(first time.Time) time.Time {
	for _, r := range v.Regions {
		for _, other := range v.Regions {
			if since, due := r.firstUnjoined(other); due && r.joinsHost() != nil {
				first = clock.Earlier(first, since.Add(-mergeAfter))
			}
		}
	}
	return first
}

// mergeable reports whether the record is of applied windows that have not expired.
func (r *Record) mergeable() bool { return r.Epoch > 0 && r.Lost == "" && !r.Trimmed }

// dueMerge returns the oldest run of records to merge, or nil. Single windows must end by a time, and merged records are taken only with again.
// A run that could still grow waits.
func (r *Region) dueMerge(before time.Time, again bool, most int64, found namelessMerges) []*Record {
	before = clock.Earlier(before, r.Next.Add(-mergeAfter))
	awaited := found.awaitedFor(r)
	for rest := r.Records; len(rest) > 0; {
		first, n := rest[0], 1
		if first.mergeable() && (first.Merged == nil || again) {
			for bytes := first.sumsBytes(); n < min(len(rest), mergeRecords) && r.goTogether(rest[n-1], rest[n]); n++ {
				if bytes += rest[n].sumsBytes(); bytes > most || found.endAt(r, rest[n].Start) || rest[n].End.Sub(first.Start) > mergeWindows*first.Length {
					break
				}
			}
			switch far := mergeWindows * first.Length; {
			case first.Merged == nil && rest[n-1].End.After(before):
				return nil
			case len(overlapping(awaited, first.Start.Add(-far), rest[n-1].End.Add(far))) > 0:
			case first.Merged == nil, n > 1 && rest[n-1].End.Before(r.mergedTo()):
				return rest[:n]
			}
		}
		rest = rest[n:]
	}
	return nil
}

func (r *Record) sumsBytes() int64 {
	return r.Sums.Bytes + r.Joins.joinsFile().Bytes + r.Ahead.joinsFile().Bytes
}

// goTogether reports whether a record may be merged with the next. Apart must say the same of both.
func (r *Region) goTogether(a, b *Record) bool {
	return b.mergeable() && a.End.Equal(b.Start) && a.Length == b.Length && a.Epoch == b.Epoch && a.Fresh == b.Fresh &&
		(a.Merged == nil) == (b.Merged == nil) && b.Resumed.IsZero() && !r.Restarted(a.Start, b.Start) && !r.gaveWay(a.Start) && !r.gaveWay(b.Start) &&
		!slices.ContainsFunc(r.replaying, func(rec *Record) bool { return rec == a || rec == b || rec.ReplaysFrom.Equal(b.Start) }) &&
		!slices.ContainsFunc(r.seconds, func(rec *Record) bool { return rec.With.Equal(b.Start) })
}

// mergeRun puts one record in the place of a run, unless that has changed.
func (l *Ledger) mergeRun(ctx context.Context, region string, run []*Record, fence coord.Cond) (done bool, err error) {
	v, err := l.View(ctx)
	if err != nil {
		return false, err
	}
	r := v.Region(region)
	unchanged := func() bool {
		return r != nil && slices.Equal(run, within(r.Records, run[0].Start, run[len(run)-1].End))
	}
	if !unchanged() {
		return false, nil
	}
	a, named := &arrival{record: v.mergedRecord(r, run)}, false
	defer func() {
		if !named {
			l.discard([]*arrival{a})
		}
	}()
	err = l.stageMerged(ctx, v, r, run, a)
	for try := 0; try < 3 && !done && err == nil; try++ { // joins and expiry may have moved on meanwhile
		if r, err = l.region(ctx, region); err != nil || !unchanged() {
			break
		}
		h := r.Horizon
		h.Models = clock.Later(h.Models, a.record.due())
		done, err = l.edit(ctx, r, r.merging(run, a), h, fence)
		named = done || err != nil
	}
	return done, err
}

// mergedRecord returns the record for a run, without its files.
func (v *View) mergedRecord(r *Region, run []*Record) *Record {
	first, last := run[0], run[len(run)-1]
	rec := &Record{
		name: first.name, Start: first.Start, End: last.End, Length: first.Length, Epoch: first.Epoch, Hash: last.Hash, AppliedAt: last.AppliedAt,
		Fresh: first.Fresh, ReplaysFrom: first.ReplaysFrom, Resumed: first.Resumed, Knew: knewAll(run), ModelVersion: first.ModelVersion, Merged: new(Merged),
	}
	var members []byte
	var shares, joins, ends, late []Share
	orphans, hasData := map[int64]sums.Orphans{}, false
	for _, old := range run {
		members, rec.ModelVersion = old.appendMembers(members), min(rec.ModelVersion, old.ModelVersion)
		unpackOrphans(orphans, old.Orphans)
		if old.Progress != nil {
			rec.Progress = old.progress().pack(rec.Start)
		}
		rec.BadClocks, rec.Forgotten = append(rec.BadClocks, old.BadClocks...), clock.Later(rec.Forgotten, old.Forgotten)
		shares, ends, late = old.appendShares(shares), old.withEnds().appendShares(ends), slices.AppendSeq(late, old.lateCallers(old.Oldest, old.End))
		joins = old.Ahead.appendShares(old.Joins.appendShares(joins))
		if old.Merged != nil {
			rec.Merged.Unjoined = rec.Merged.Unjoined.with(old.Merged.Unjoined)
		}
		if !old.Oldest.IsZero() {
			if !hasData {
				rec.Stamps, hasData = old.Stamps, true
			}
			rec.Sealer, rec.Stamps = old.Sealer, rec.Stamps.Join(old.Stamps)
		}
	}
	rec.BadClocks = rec.BadClocks[:min(len(rec.BadClocks), 1)] // which says only that some member has them
	rec.Merged.Members, rec.Orphans = labelEncoder.EncodeAll(members, nil), withOrphans(nil, orphans)
	if len(shares) > 0 {
		rec.setShares(summaries(shares))
	}
	rec.Joins, rec.Merged.Ends, rec.Merged.LateCallers = rec.withWindows(joins), rec.withWindows(ends), rec.withWindows(late)
	if first.Merged == nil {
		if joined := v.Joined(r); rec.Merged.Ends != nil && joined.Before(rec.End.Add(r.reach())) {
			rec.Merged.Unjoined = Period{clock.Later(rec.Oldest, joined.Add(-r.reach())), rec.End}
		}
		if p := v.unrejoined(r); rec.Start.Before(p.To.Add(r.reach())) { // another salvage would forget it
			rec.Merged.Unjoined = rec.Merged.Unjoined.with(Period{clock.Later(p.From, r.First), clock.Earlier(p.To, rec.End)})
		}
	}
	return rec
}

// allJoins returns the Joins and the Ahead of some records.
func allJoins(records []*Record) (all []*Record) {
	for _, rec := range records {
		all = append(all, rec.Joins, rec.Ahead)
	}
	return slices.DeleteFunc(all, func(joins *Record) bool { return joins == nil })
}

// appendShares adds all shares of the record, which may be nil.
func (r *Record) appendShares(all []Share) []Share {
	if r == nil {
		return all
	}
	return slices.AppendSeq(all, r.Shares(r.Oldest, r.Newest.Add(1)))
}

// withWindows returns a record at r's place that lists the windows of some shares, or nil if there are none.
func (r *Record) withWindows(shares []Share) *Record {
	if len(shares) == 0 {
		return nil
	}
	for i := range shares {
		shares[i] = Share{Window: shares[i].Window}
	}
	list := &Record{Start: r.Start, End: r.End, Length: r.Length}
	list.setShares(summaries(shares))
	return list
}

// summaries sorts some shares, and adds them up by window.
func summaries(shares []Share) (windows []model.WindowSummary) {
	slices.SortFunc(shares, func(a, b Share) int { return a.Window.Compare(b.Window) })
	for _, share := range shares {
		if len(windows) == 0 || !windows[len(windows)-1].Start.Equal(share.Window) {
			windows = append(windows, model.WindowSummary{Start: share.Window})
		}
		w := &windows[len(windows)-1]
		if w.Spans += share.Spans; share.Coarsened {
			w.Coarsened = make([]model.Coarsened, 1)
		}
	}
	return windows
}

// stageMerged stores the files of the record for a run.
func (l *Ledger) stageMerged(ctx context.Context, v *View, r *Region, run []*Record, a *arrival) error {
	rec := a.record
	stage := func(kind string, of []*Record, to *File) error {
		var files []sums.File
		for _, old := range of {
			if old.Sums.Name == "" {
				continue
			}
			f, err := l.readSums(ctx, r.Name, old.Sums)
			if err != nil {
				return err
			}
			if files = append(files, f); f.Callees > 0 && v.judgedByEnds(old, f) {
				rec.Merged.Unjoined = rec.Merged.Unjoined.with(Period{old.Oldest, old.End})
			}
		}
		var file sums.File
		var err error
		if background.Do(func() { file, err = sums.Merge(files, rec.Start, rec.lastUse()) }); err != nil {
			return err
		}
		stored, ref, err := l.stageLabelled(ctx, kind, r.mergedLabel(kind, run, rec), file)
		if err == nil {
			*to, a.files, a.staged = stored, append(a.files, ref.Op()), append(a.staged, ref)
		}
		return err
	}
	if rec.Joins != nil {
		if err := stage(mergedJoinsKind, allJoins(run), &rec.Joins.Sums); err != nil {
			return err
		}
	}
	return stage(mergedKind, run, &rec.Sums)
}

// judgedByEnds reports whether only a record's ends can tell if its callers lost their keys. Before version 5 of the sums, nothing counted its Orphans.
func (v *View) judgedByEnds(rec *Record, f sums.File) bool {
	x, err := sums.ReadIndex(f.Data[:f.IndexBytes])
	return err == nil && x.Earlier() && slices.ContainsFunc(v.Regions, func(r *Region) bool {
		return r.IsCoarsened(r.Align(rec.Oldest.Add(-r.Length), rec.lastUse().Add(r.Length)))
	})
}

// merging returns the transaction that puts an arrival's record in the place of a run.
func (r *Region) merging(run []*Record, a *arrival) *change {
	all, _ := r.notesOf(run)
	c, rec := r.replacing(run, a, all), a.record
	for _, u := range r.rollups {
		if !u.Profiles && (u.Length < rollupLengths[0] && u.Start.Before(rec.End) && coord.Fits(c.ops) || u.parts(run)) {
			c.deleteRollup(u)
		}
	}
	return c
}

// replacing is the part of merging that replaces the records and their notes.
func (r *Region) replacing(run []*Record, a *arrival, all notes) *change {
	c, rec := &change{r.Name, slices.Clone(a.files)}, a.record
	c.replace(kindWindow, run[0], rec)
	for _, old := range run[1:] {
		c.replace(kindWindow, old, nil)
	}
	_, names := r.notesOf(run)
	if len(all) > 0 {
		c.put(kindNotes, rec.Hash, all)
		names = slices.DeleteFunc(names, func(name string) bool { return name == rec.Hash })
	}
	for _, name := range names {
		c.delete(kindNotes, name)
	}
	return c
}

// parts reports whether u has the first of a run, and lacks something of a later one. It must have all of a merged record, or none.
func (u *Rollup) parts(run []*Record) bool {
	lacks := func(rec *Record, settled time.Time) bool {
		if rec != nil && !settled.Before(u.Through) {
			for range rec.Shares(u.Start, u.end()) {
				return true
			}
		}
		return false
	}
	return run[0].Start.Before(u.Through) && slices.ContainsFunc(run, func(rec *Record) bool {
		return lacks(rec, rec.Start) || lacks(rec.Joins, rec.joinsSettled()) || lacks(rec.Ahead, rec.joinsSettled())
	})
}

// notesOf returns the notes that are named after some records as one list, and those names.
func (r *Region) notesOf(records []*Record) (all notes, names []string) {
	hashes := map[string]bool{}
	for _, rec := range records {
		hashes[rec.Hash] = true
	}
	for name := range r.notes {
		if _, hash, _ := strings.Cut(name, "-"); hashes[cmp.Or(hash, name)] {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	var found notes
	for _, name := range names {
		found = append(found, r.notes[name]...)
	}
	slices.SortStableFunc(found, func(a, b spool.Note) int { return a.From.Compare(b.From) })
	for _, n := range found {
		all = all.with(n, mergedNotes)
	}
	return all, names
}

// readSums reads a whole file of a region. If that is lost, it has it repaired for the next try.
func (l *Ledger) readSums(ctx context.Context, region string, f File) (sums.File, error) {
	data, err := l.files.Get(ctx, f.Name)
	if errors.Is(err, store.ErrLost) {
		err = errors.Join(err, l.Repair(ctx, region, f.Name))
	}
	return sums.File{Data: data, IndexBytes: f.IndexBytes, Callees: f.Callees, Callers: f.Callers, Pools: f.Pools}, err
}
