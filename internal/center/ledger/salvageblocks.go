package ledger

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/mark"
	"tracefold/internal/link/spool"
	"tracefold/internal/model/stitch"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
	"tracefold/internal/span"
)

// A checkpoint without a name may be ahead of the ledger: etcd's data was lost, or put back from an earlier copy. The files of
// the windows that were folded meanwhile are gone, so the ledger takes the checkpoint and its blocks in their place.
// The checkpoint can also come late, when the ledger has already taken those windows for lost.

// recovery is what a ledger must remember of that, so that nothing counts twice.
type recovery struct {
	// Blocks were recovered for the windows before Windows. None has a model that came at or after Models.
	Windows, Models time.Time `json:",omitzero"`
	// Those windows' calls are joined again only for the models from Joins on. The checkpoint vouched for the joins of those before Joined.
	Joins, Joined time.Time `json:",omitzero"`
	// Late is the blocks that may have some joins of those models, the one with the latest Through first.
	Late []lateBlock `json:",omitempty"`
	// The records before Hosts may have joined the same calls again, before the checkpoint came.
	Hosts time.Time `json:",omitzero"`
	// Next is the window from which the labels of single windows take over.
	Next time.Time `json:",omitzero"`
	// Until is set while the recovery is under way. The region's owner waits, but no longer than this.
	Until time.Time `json:",omitzero"`
}

func (r *Region) recovering() bool { return r.now().Before(r.Horizon.Recovered.Until) }

// namelessHistory is the files of a region's history that have no name.
type namelessHistory struct {
	checkpoint *store.Orphan // the newest
	label      historyLabel  // of that
	blocks     map[blockID]*Block
	files      map[string]store.Orphan
}

// findHistory sorts out some orphans. Of each block it takes the newest that has all its parts.
func findHistory(region string, orphans []store.Orphan) namelessHistory {
	h := namelessHistory{blocks: map[blockID]*Block{}, files: map[string]store.Orphan{}}
	for _, o := range orphans {
		h.files[o.Name] = o
	}
	for i, o := range orphans {
		var lab historyLabel
		if !isHistory(o) || format.UnwrapJSON(o.Label, &lab) != nil || lab.Region != region {
			continue
		}
		if cmp.Or(lab.Folded.Compare(h.label.Folded), lab.At.Compare(h.label.At)) > 0 {
			h.checkpoint, h.label = &orphans[i], lab
		}
		if b := lab.Block; b != nil && b.File.Name != "" && !slices.ContainsFunc(b.File.parts(), func(name string) bool { return h.files[name].Name == "" }) {
			if old := h.blocks[b.id()]; old == nil || b.Through.After(old.Through) {
				h.blocks[b.id()], b.File.LabelBytes = b, o.LabelSize
			}
		}
	}
	return h
}

// name adds to a change the names of a file's parts, and reports whether all were found.
func (h namelessHistory) name(c *change, f File) bool {
	if slices.ContainsFunc(f.parts(), func(name string) bool { return h.files[name].Name == "" }) {
		return false
	}
	for _, name := range f.parts() {
		c.ops = append(c.ops, h.files[name].Op())
	}
	return true
}

// indexOf returns the block index of some blocks, without those that are made again anyway.
// A label does not say which of a block's steps have lost their own blocks since, so that goes by which are there.
func indexOf(all map[blockID]*Block, h Horizon) (m blockIndex) {
	for _, found := range slices.SortedFunc(maps.Values(all), func(a, b *Block) int { return cmp.Or(b.Level-a.Level, a.Start.Compare(b.Start)) }) {
		b, kept := *found, h.Folded
		if b.Details {
			kept = h.Models
		}
		for s := range b.steps {
			if b.Level > 0 && b.Start.Before(kept) && all[idAt(b.Details, b.Level-1, s.start)] == nil {
				b.Coarse |= b.bit(s.start)
			}
		}
		if straddles := b.Start.Before(kept) && b.end().After(kept); (b.Level == 0 || !straddles) && !m.shadowed(&b) {
			m.of(b.Details)[b.Level] = append(m.of(b.Details)[b.Level], &b)
		}
	}
	return m
}

// salvageHistory gives a region back what it lacks of some nameless files of its history.
func (l *Ledger) salvageHistory(ctx context.Context, region string, orphans []store.Orphan) error {
	found := findHistory(region, orphans)
	if found.checkpoint == nil && len(found.blocks) == 0 {
		return nil
	}
	r, err := l.region(ctx, region)
	if err != nil {
		return err
	}
	if found.checkpoint == nil || found.checkpoint.Name == r.Horizon.Checkpoint.Name || r.outlivesHistory(*found.checkpoint) {
		return l.adoptLate(ctx, r, found)
	}
	saved := new(checkpoint)
	data, err := l.files.ReadOrphan(ctx, *found.checkpoint)
	if err = cmp.Or(err, format.UnwrapJSON(data, saved)); err != nil {
		return err
	}
	if !saved.Horizon.Folded.After(r.Horizon.Saved) {
		return l.learnLate(ctx, r, found, saved)
	}
	slog.Warn("taking history back from stored blocks that had lost their records", "region", region, "through", saved.Horizon.Folded)
	if err := l.resumeHiding(ctx, r, saved.Keys); err != nil {
		return err
	}
	for range 10 { // other nodes may be at it too
		if err := l.recoverTo(ctx, r, found, saved); err != nil {
			return err
		}
		if r, err = l.region(ctx, region); err != nil || !r.Horizon.Saved.Before(saved.Horizon.Folded) {
			return err
		}
	}
	return fmt.Errorf("%w: the stored blocks of %s could not be named yet", ErrUnavailable, region)
}

// recoverTo brings a region up to a checkpoint. That takes many transactions. The first stops its owner, and the last
// makes the rest count, so any node can start over if this one dies.
func (l *Ledger) recoverTo(ctx context.Context, r *Region, found namelessHistory, saved *checkpoint) error {
	h := r.Horizon
	h.Folded, h.Models, h.Repairs = clock.Later(h.Folded, saved.Horizon.Folded), clock.Later(h.Models, saved.Horizon.Models), h.Repairs+1
	h.Sums, h.Details = clock.Later(h.Sums, saved.Horizon.Sums), clock.Later(h.Details, saved.Horizon.Details)
	h.Recovered = recovery{Windows: saved.Horizon.Folded, Models: saved.Head.Next, Hosts: r.Next, Until: l.Now().Add(time.Hour)}
	for _, b := range found.blocks {
		if b.Start.Before(h.Models) {
			h.Recovered.Models = clock.Later(h.Recovered.Models, b.Through)
		}
	}
	next, _ := found.restore(r, saved, h)
	h.Recovered.findJoins(next, saved)
	if done, err := l.edit(ctx, r, &change{region: r.Name}, h, r.sameHead()); !done {
		return err
	}
	// Another node may have named some blocks before they were looked for. Only a view from after that edit is sure to have them.
	before := r.headRev
	r, err := l.region(ctx, r.Name)
	if err != nil || r.headRev != before {
		return err
	}
	if h.Saved, h.Deleted = saved.Horizon.Saved, clock.Later(h.Deleted, saved.Horizon.Deleted); r.Epoch == 0 {
		h.ModelsSoon = saved.Horizon.ModelsSoon
	}
	next, changes := found.restore(r, saved, h)
	h.Recovered.findJoins(next, saved)
	if done, err := coord.Split(ctx, l.cluster, []coord.Cond{r.sameHead()}, changes); !done {
		return err
	}
	c := &change{region: r.Name}
	head := found.restoreRecords(c, r, saved)
	c.put(kindHead, "", head)
	h.Checkpoint, h.Recovered.Until = fileOf(found.checkpoint), time.Time{}
	if found.name(c, h.Checkpoint); head.Next.After(r.Next) {
		h.Recovered.Next = head.Next
	}
	for {
		latest, err := l.region(ctx, r.Name)
		if err != nil || latest.headRev != r.headRev {
			return err
		}
		last := &change{r.Name, slices.Clone(c.ops)}
		last.deleteFile(latest.Horizon.Checkpoint)
		if a := latest.asked; a.Answers < saved.Answers && !h.Recovered.Next.IsZero() {
			last.put(kindAsked, "", asked{a.Cursor, saved.Answers, a.Missed})
		}
		h.Repairs = latest.Horizon.Repairs + 1
		if done, err := l.edit(ctx, latest, last, h, r.sameHead()); done || err != nil {
			return err
		}
	}
}

// restore returns the region with the blocks and the marks that a checkpoint leaves it, and the changes that give r the same.
func (h namelessHistory) restore(r *Region, saved *checkpoint, horizon Horizon) (*Region, [][]coord.Op) {
	next := saved.region(r.Name, horizon)
	changes, lost := h.restoreBlocks(r, next, saved)
	lost[pastNoDetails] = append(lost[pastNoDetails], r.stillLacksDetails(next)...)
	next = next.with(lost, nil)
	return next, append(changes, r.replacePast(next, saved.Horizon.Deleted)...)
}

// region returns the region as the checkpoint has it, with some horizon and without any block or record.
func (c *checkpoint) region(name string, h Horizon) *Region {
	r := &Region{Name: name, Head: c.Head, Horizon: h, past: c.Past}
	r.findFolded()
	return r
}

// forgotten returns the runs of windows that r has as lost or does not list, and that were applied in another state of the region.
func (r *Region) forgotten(other *Region) []*Record {
	applied := slices.DeleteFunc(slices.Clone(other.folded), func(run *Record) bool { return run.Lost != "" })
	unknown := slices.Concat([]*Record{{End: r.First}}, r.lostAtCenter())
	return without(applied, without(applied, apart(unknown)))
}

// restoreBlocks sets next.blocks, to those that were found and those of r that are still good. It returns the changes that
// give r the same, and the marks for what a checkpoint lists and no block has.
func (h namelessHistory) restoreBlocks(r, next *Region, saved *checkpoint) (changes [][]coord.Op, lost pastMarks) {
	folded := func(b *Block) bool {
		return b.Start.Before(next.Horizon.Folded) || b.Details && b.Start.Before(next.Horizon.Models)
	}
	all, listed, forgotten := map[blockID]*Block{}, saved.blocks(), r.forgotten(next)
	var standIns []*Block
	for b := range r.blocks.all {
		switch {
		case folded(b) && len(overlapping(forgotten, b.Start, b.end())) > 0:
			standIns = append(standIns, b)
		case !folded(b) || !superseded(b, listed):
			all[b.id()] = b
		}
	}
	for id, b := range h.blocks {
		if !superseded(b, listed) && (folded(b) || b.Details && b.Level == 0 && all[id] == nil) {
			all[id] = b
		}
	}
	next.blocks, lost = indexOf(all, next.Horizon), pastMarks{}
	for id, through := range listed {
		if b := id.block(); folded(b) && next.blocks.find(id) == nil {
			next.markUncovered(lost, b, through, listed)
		}
	}
	for _, b := range standIns { // they have the spans that came late for those windows
		if b.Level == 0 && next.blocks.find(b.id()) == nil && !next.blocks.shadowed(b) {
			list := &next.blocks.of(b.Details)[0]
			at, _ := searchBlocks(*list, b.Start.Unix())
			*list = slices.Insert(*list, at, b)
		}
	}
	next.dropUnevenParents(saved.joinAgainFrom(next))
	for b := range next.blocks.all {
		c, old := &change{region: r.Name}, r.blocks.find(b.id())
		if old == nil || old.File.Name != b.File.Name {
			h.name(c, b.File)
			c.deleteFile(cmp.Or(old, new(Block)).File)
		}
		c.putBlock(b)
		changes = append(changes, c.ops)
	}
	for old := range r.blocks.all {
		if c := (&change{region: r.Name}); next.blocks.find(old.id()) == nil {
			c.deleteBlock(old)
			changes = append(changes, c.ops)
		}
	}
	return changes, lost
}

// superseded reports whether a checkpoint lists a later version of a block, or of the one to which the block had been left.
// The block may then lack late spans whose records are gone.
func superseded(b *Block, listed map[blockID]time.Time) bool {
	for level := b.Level; level < levels; level++ {
		if through, ok := listed[idAt(b.Details, level, b.Start)]; ok {
			return b.Through.Before(through)
		}
	}
	return false
}

// stillLacksDetails returns those of r's marks for missing details that hold with next's blocks. r may have expired models
// while it waited for its recovery. A block that was made after r's last window is not r's own, and has their details.
func (r *Region) stillLacksDetails(next *Region) (runs []Range) {
	var earlier, later []*Record
	for _, b := range slices.Concat(next.blocks.details[:]...) {
		if period := (&Record{Start: b.Start, End: b.end()}); b.Through.After(r.Next) {
			later = append(later, period)
		} else {
			earlier = append(earlier, period)
		}
	}
	whole := without(apart(later), apart(earlier))
	for _, run := range r.pastRuns(pastNoDetails, time.Time{}, r.Next) {
		for _, part := range without([]*Record{{Start: run.Start, End: run.End}}, whole) {
			run.Start, run.End = part.Start, part.End
			runs = append(runs, run)
		}
	}
	return runs
}

// markUncovered adds the marks for what only a missing block had, of some that were listed.
func (r *Region) markUncovered(lost pastMarks, missing *Block, through time.Time, listed map[blockID]time.Time) {
	kind, kept := missing.lossKind(), r.Horizon.Folded
	if missing.Details {
		kept = r.Horizon.Models
	}
	if r.blocks.shadowed(missing) || missing.Level > 0 && missing.end().After(kept) {
		return
	}
	lost.await(missing.id(), through)
	if missing.Level == 0 {
		lost.add(kind, Range{Start: missing.Start, End: missing.end(), Reason: mark.ReadLoss(lostBlock)})
		return
	}
	var coarse []Range
	for t := missing.Start; t.Before(missing.end()); t = t.Add(missing.step()) {
		_, finer := listed[idAt(missing.Details, missing.Level-1, t)]
		if finer && missing.Details { // the steps of details go together
			return
		}
		if !finer && t.Add(missing.step()).After(r.First.Add(-span.MaxLate)) {
			coarse = append(coarse, Range{Start: t, End: t.Add(missing.step()), Reason: mark.ReadLoss(lostBlock)})
		}
	}
	lost.add(kind, coarse...)
}

// replacePast returns the changes that give r the marks of another state of it. Those stand for its notes on the records before a time.
func (r *Region) replacePast(next *Region, before time.Time) (changes [][]coord.Op) {
	c := &change{region: r.Name}
	c.putPast(r, next)
	for name := range r.past {
		if next.past[name] == nil {
			c.delete(kindPast, name)
		}
	}
	_, names := r.notesOf(r.Records[:firstAfter(r.Records, before)])
	for _, name := range names {
		c.delete(kindNotes, name)
	}
	return slices.Collect(slices.Chunk(c.ops, 1))
}

// restoreRecords adds to a change those of a checkpoint's records that come after r's, and returns r's head after that.
func (h namelessHistory) restoreRecords(c *change, r *Region, saved *checkpoint) Head {
	head, then := r.Head, saved.Head
	records := saved.Records[firstAfter(saved.Records, r.Next):]
	if len(records) == 0 {
		head.takeIn(then, saved.Horizon.Folded)
		return head
	}
	// Later windows are joined again, for which the ends before this time are gone.
	gone := saved.Horizon.Deleted
	for _, old := range records {
		rec := *old
		rec.Start = clock.Later(rec.Start, r.Next)
		if !h.restoreFiles(c, &rec) || rec.Merged != nil {
			gone = rec.End
		}
		if rec.Lost != old.Lost {
			c.put(kindNotes, "lost-"+rec.Hash, notes{reachNote(mark.HeldByLostModel, old, old.Oldest, old.Newest)})
		}
		c.put(kindWindow, timeName(rec.Start), &rec)
	}
	last := records[len(records)-1]
	head.First, head.Next = clock.Earlier(then.First, cmp.Or(r.First, then.First)), last.End
	head.resume(then, last)
	head.Salvaged = Period{From: saved.Horizon.Folded}
	if !gone.IsZero() {
		head.Salvaged.To = gone.Add(joinHops*(stitch.Reach+last.Length) + span.MaxEarly)
	}
	return head
}

// restoreFiles names the files of a checkpoint's record, and takes those out of it that were not found. It reports whether the record has all its ends.
func (h namelessHistory) restoreFiles(c *change, rec *Record) (whole bool) {
	if !h.name(c, rec.Sums) {
		*rec = Record{Start: rec.Start, End: rec.End, Length: rec.Length, Epoch: rec.Epoch, Hash: rec.Hash, AppliedAt: rec.AppliedAt, Lost: lostFiles}
		return false
	}
	if rec.Retained, rec.SpanIndex, rec.Full, rec.Anchors, rec.Later.Anchors = (File{}), (File{}), (File{}), (File{}), (File{}); !h.name(c, rec.Model) {
		rec.Model = File{}
	}
	whole = !rec.ModelLost || rec.Sums.Name != ""
	for _, f := range []*File{&rec.Answers, &rec.Later.Answers, &rec.Parents} {
		if whole = whole && h.name(c, *f); !whole {
			*f = File{}
		}
	}
	if !h.name(c, rec.Joins.joinsFile()) {
		c.put(kindNotes, "joins-"+rec.Hash, lostJoins(rec.Joins))
		rec.Joins = nil
	}
	return whole
}

// takeIn adds to h what an earlier head knew of the windows before a time, in case h was made without them.
func (h *Head) takeIn(then Head, before time.Time) {
	h.First = clock.Earlier(h.First, then.First)
	h.Restarts = slices.CompactFunc(slices.SortedFunc(slices.Values(slices.Concat(h.Restarts, then.Restarts)), time.Time.Compare), time.Time.Equal)
	h.Lacking = new(cmp.Or(h.Lacking, &lacking{Reach: h.Next, Unlisted: h.Next}).with(*then.Lacking))
	h.vouchFor(then, &Record{End: before, AppliedAt: then.Next})
}

// vouchFor has h remember that the models up to a record's were counted, though it no longer knows their writers.
func (h *Head) vouchFor(then Head, last *Record) {
	verdicts := map[string]Verdict{}
	for hash, v := range then.Verdicts {
		if v.Window.Before(last.End) {
			verdicts[hash] = v
		}
	}
	maps.Copy(verdicts, h.Verdicts)
	all := writers{}
	maps.Copy(all, h.Writers)
	all[spool.AnyWriter] = counted{Sealer: last.Sealer, End: last.End, AppliedAt: last.AppliedAt, Reach: last.lastUse()}.joined(all[spool.AnyWriter])
	h.Verdicts, h.Writers = verdicts, all
}

// resume makes h what it was after a record, as far as a later head tells.
func (h *Head) resume(then Head, rec *Record) {
	h.Length, h.Hash, h.Epoch, h.Sealer, h.Unread = rec.Length, rec.Hash, max(h.Epoch, rec.Epoch), rec.Sealer, new(time.Time)
	h.Chain, h.BadTimes, h.Lacking = then.Chain, then.BadTimes, then.Lacking
	h.Restarts = slices.DeleteFunc(slices.Clone(then.Restarts), rec.Start.Before)
	h.CenterRestores = slices.DeleteFunc(slices.Clone(then.CenterRestores), func(p Period) bool { return p.To.After(rec.Start) })
	if then.WritersFrom.Before(rec.End) {
		h.WritersFrom = then.WritersFrom
	}
	if then.Restored.Before(rec.End) {
		h.Restored = then.Restored
	}
	if len(h.Restarts) == len(then.Restarts) {
		h.Forgotten, h.ForgottenTimes = then.Forgotten, then.ForgottenTimes
	}
	h.vouchFor(then, rec)
}
