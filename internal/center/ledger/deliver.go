package ledger

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"tracefold/internal/base/background"
	"tracefold/internal/base/codec"
	"tracefold/internal/base/scratch"
	"tracefold/internal/center/sums"
	"tracefold/internal/link"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

const (
	// maxBadClocks is the most services with a bad clock that a record names.
	maxBadClocks = 100
	// staging is the most windows of one delivery that are stored at once.
	staging = 16
)

var (
	deliveries = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "tracefold_center_deliveries_total", Help: "Windows that this node took, by outcome: applied, lost, conflict or repeat.",
	}, []string{"region", "outcome"})
	applySeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "tracefold_center_apply_seconds", Help: "Time from a whole delivery to its confirmation."})
)

// Deliver applies consecutive windows of a region. Some center must have
// confirmed all that the region sealed before them, so a gap is a loss. A repeat
// is ignored. A nil error means that the outcome is durable.
func (l *Ledger) Deliver(ctx context.Context, region string, parcels []link.SentWindow) error {
	defer prometheus.NewTimer(applySeconds).ObserveDuration()
	for searched, most := "", len(parcels); ; {
		r, err := l.region(ctx, region)
		if err != nil {
			return err
		}
		if i := slices.IndexFunc(parcels, func(p link.SentWindow) bool { return r.lostModelOf(p) != nil }); i >= 0 {
			if err := l.takeBack(ctx, r, parcels[i]); err != nil {
				return err
			}
			continue
		}
		arrivals := r.arrivals(parcels)
		unbroken := r.unbroken(arrivals, searched)
		if unbroken == 0 && len(arrivals) > 0 {
			if err := l.salvage(ctx, region, &arrivals[0].Entry); err != nil {
				return err
			}
			searched = arrivals[0].Hash()
			continue
		}
		n, err := l.apply(ctx, r, arrivals[:min(unbroken, most)])
		if errors.Is(err, syscall.ENOSPC) && most > 1 { // a backlog may not fit at once, and only what is applied makes older windows expire
			most = 1
			continue
		}
		if err != nil || n == len(arrivals) {
			return err
		}
		if n > 0 {
			parcels = parcels[slices.IndexFunc(parcels, func(p link.SentWindow) bool { return !p.Start.Before(arrivals[n].Start) }):]
		}
	}
}

// arrival is a parcel that is not a repeat.
type arrival struct {
	link.SentWindow
	conflict  bool         // its window was decided without it
	counts    bool         // all the same: see second.go
	succeeds  Succession   // see inplace.go
	confirmed time.Time    // see label
	counted   time.Time    // see Record.Counted
	again     bool         // see Head.Reapplied
	record    *Record      // once it is staged
	merged    *mergedState // if it is a merged record that was salvaged
	files     []coord.Op
	staged    []store.Ref // those of files that are new
}

func (r *Region) arrivals(parcels []link.SentWindow) (arrivals []*arrival) {
	next := r.Next
	for _, p := range parcels {
		if p.Lacks == nil { // c298602d ships no key that its heartbeat names
			p.Lacks = r.heardKeys()
		}
		a := &arrival{SentWindow: p, conflict: p.Start.Before(next), confirmed: parcels[0].Start}
		if a.conflict && r.settled(p) {
			deliveries.WithLabelValues(r.Name, "repeat").Inc()
			continue
		}
		if a.counts = a.conflict && r.countsAsSecond(p); a.conflict && !a.counts && p.Model != nil && p.Replaces == "" {
			a.succeeds, a.counts = r.outgrownBy(&p.Entry)
		}
		arrivals = append(arrivals, a)
		if !a.conflict {
			next = p.End()
		}
	}
	return arrivals
}

// unbroken returns how many arrivals come before the first that stored models may precede, other than the one with some hash.
// That is one after a gap, a break in the chain or a restore, or the region's first.
// A second model is judged against r alone, so none follows another arrival. Nor is one refused after one that counts, which may make room for it.
func (r *Region) unbroken(arrivals []*arrival, searched string) int {
	hash, next, restored := r.Hash, r.Next, r.Restored
	for i, a := range arrivals {
		if i > 0 && (a.counts || a.conflict && arrivals[0].counts) {
			return i
		}
		if a.conflict {
			continue
		}
		if (a.Prev != hash || a.Start.After(next) || a.Restored.After(restored)) && a.Hash() != searched {
			return i
		}
		hash, next, restored = a.Hash(), a.End(), cmp.Or(a.Restored, restored)
	}
	return len(arrivals)
}

// apply commits as many arrivals as fit one transaction on top of r, and returns
// their number. That is 0 if r is no longer the latest.
func (l *Ledger) apply(ctx context.Context, r *Region, arrivals []*arrival) (n int, err error) {
	if len(arrivals) == 0 {
		return 0, nil
	}
	named := 0 // how many arrivals a transaction may have named
	defer func() { l.discard(arrivals[named:]) }()
	g, stageCtx := errgroup.WithContext(ctx)
	g.SetLimit(staging)
	for i, a := range arrivals {
		if a.record == nil {
			g.Go(func() error { return l.stage(stageCtx, r, arrivals[:i], a) })
		}
	}
	if err := g.Wait(); errors.Is(err, errAppliedMeanwhile) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}

	b := &transaction{change: change{region: r.Name}, before: r, head: r.Head}
	if b.hearing, err = l.hear(ctx, r, arrivals); err != nil {
		return 0, err
	}
	b.head.Writers = r.writers()
	for ; n < len(arrivals) && coord.Fits(b.ops); n++ {
		b.add(arrivals[n])
	}
	b.put(kindHead, "", b.head)
	conds := []coord.Cond{r.sameHead()}
	if b.replaces { // the earlier model may have become fixed meanwhile
		conds = append(conds, r.sameHorizon())
	}
	done, err := l.commit(ctx, &b.change, conds...)
	if done || err != nil {
		named = n
	}
	if !done {
		return 0, err
	}
	report(r, b.head, arrivals[:n])
	return n, nil
}

// discard undoes stage. Otherwise each retry of a delivery would take more of the disks.
func (l *Ledger) discard(arrivals []*arrival) {
	var drops errgroup.Group
	drops.SetLimit(2 * staging)
	for _, a := range arrivals {
		for _, ref := range a.staged {
			drops.Go(func() error { l.files.Discard(ref); return nil })
			a.record, a.files, a.staged = nil, nil, nil
		}
	}
	_ = drops.Wait() // none fails
}

// settled reports whether nothing is to be done with a parcel for a decided
// window: it came before, or holds nothing that could be shown or judged.
func (r *Region) settled(p link.SentWindow) bool {
	hash := p.Hash()
	rec := r.Record(p.Start)
	if r.foldedIn(&p.Entry, hash) {
		return true
	}
	turnedUp := rec != nil && rec.Lost != "" && p.Model != nil
	return rec.isOf(hash, p.Start) && !overtaken(p, rec) && !turnedUp || p.Oldest.IsZero() && p.Coverage == nil || p.Start.Before(r.Horizon.Sums) ||
		slices.ContainsFunc(r.Conflicts, func(c *Record) bool { return c.isOf(hash, p.Start) })
}

// overtaken reports whether a model was applied after all, by another build, while its region withdrew it.
func overtaken(p link.SentWindow, rec *Record) bool {
	return p.Replaces != "" && rec != nil && rec.Hash == p.Replaces && rec.Lost == "" && rec.ModelHash != p.ModelHash
}

// stage makes an arrival's record and stores its files.
func (l *Ledger) stage(ctx context.Context, r *Region, before []*arrival, a *arrival) error {
	rec := &Record{Start: a.Start.UTC(), End: a.End().UTC(), Length: a.Length, Hash: a.Hash(), LinkBytes: a.LinkBytes}
	a.record = rec
	if a.Model == nil {
		rec.Lost = "the region lost every copy of its model"
		return nil
	}
	m, err := open(a.Model, rec)
	if errors.Is(err, codec.ErrVersion) {
		return fmt.Errorf("upgrade the center: %w", err)
	}
	if rec.ModelHash, rec.Withheld = a.ModelHash, a.Withheld; err == nil {
		rec.ModelVersion = int(codec.VersionOf(a.Model))
	}
	var file sums.File
	var guide scratch.Content
	var summary model.Summary
	counts := !a.conflict || a.counts
	summed := err == nil && counts && len(m.Summary().Windows) > 0
	if summed {
		d, ok := a.Prepared.(*digest)
		if !ok || d.after != r.Hash || len(before) > 0 {
			work := l.newDigesting(r, sums.InMemory(a.Model))
			if !a.again { // a salvage finds out by itself that another is ahead of it
				if m, err = model.OpenAt(int64(len(a.Model)), work.readAt); err != nil {
					return err
				}
			}
			done := work.begin() // waiting for others is being behind too
			held, cancelled := l.workspace.take(ctx, m)
			if cancelled != nil {
				done()
				return cancelled
			}
			l.summing <- struct{}{} // behind the models that came first
			aside := l.cfg.Scratch.NewFile()
			defer aside.Close()
			d, err = l.digest(ctx, r, before, m, rec.Start, aside)
			<-l.summing
			done()
			defer held.keep(0)
			if work.overtaken.Load() {
				return errAppliedMeanwhile
			}
			held.keep(aside.InMemory() + int64(len(d.sums.Data))) // a slow disk must not keep other models from being summed
		}
		summary, file, guide, rec.ProfilesTo = d.summary, d.sums, d.queryIndex, d.profilesTo
		rec.LateOpen, rec.LateUnseen = timesOf(d.open, rec.Length), timesOf(d.unseen, rec.Length)
	}
	if len(a.Model)+int(guide.Len()) > l.cfg.fileBytes() { // queries then make the guide themselves
		guide = nil
	}
	if t := a.Taken; err == nil && counts && t.Spans > 0 && (file.Spans != t.Spans || file.Errors != t.Errors) {
		err = fmt.Errorf("it holds %d spans and %d errors, but %d and %d went in", file.Spans, file.Errors, t.Spans, t.Errors)
	}
	if err != nil && a.counts && ctx.Err() == nil { // its region cannot make it again, so to refuse it would stop the region
		slog.Error("a second model cannot be read; it is kept but not applied", "region", r.Name, "window", rec.Start, "err", err)
		a.counts, summed, err = false, false, nil
	}
	if err != nil && (!l.cfg.PassUnreadable || ctx.Err() != nil) { // a confirmation would free the only other copies
		return cmp.Or[error](ctx.Err(), link.Unreadable{Start: rec.Start, Cause: err.Error()})
	}
	if err != nil {
		rec.Lost, summed = fmt.Sprintf("its model cannot be read: %v", err), false
	}
	if summed {
		rec.Succession = a.succeeds
	}
	lab := label{Region: r.Name, Entry: a.Entry, Coverage: a.Coverage, Confirmed: a.confirmed, Conflict: a.conflict, Counts: a.counts, Record: *rec, Answered: r.answered()}
	if a.conflict {
		lab.Came = cmp.Or(a.counted, r.Next)
	}
	var storing errgroup.Group // the model, beside its sums
	var modelFile File
	var refs [2]store.Ref
	storing.Go(func() (err error) {
		modelFile, refs[1], err = l.stageLabelled(ctx, modelKind, lab, sums.File{Data: a.Model}, guide...)
		return err
	})
	var sumsErr error
	if summed {
		rec.setShares(summary.Windows)
		rec.BadClocks = summary.BadClocks[:min(len(summary.BadClocks), maxBadClocks)]
		rec.BadWindows = a.BadWindows
		whole := lab
		whole.Record = *rec
		rec.Sums, refs[0], sumsErr = l.stageLabelled(ctx, sumsKind, whole, file)
	}
	err = errors.Join(storing.Wait(), sumsErr)
	rec.Model = modelFile
	for _, ref := range refs {
		if ref.Name != "" {
			a.files, a.staged = append(a.files, ref.Op()), append(a.staged, ref)
		}
	}
	return err
}

// digest is what the center works out from a model.
type digest struct {
	after      string // the hash of the region's last entry at the time
	summary    model.Summary
	profilesTo time.Time
	sums       sums.File
	queryIndex scratch.Content

	open, unseen []time.Time // see Record.LateOpen
}

// Prepare digests the model of a region's next window while it crosses the link, if a slot is free.
func (l *Ledger) Prepare(ctx context.Context, region string, e spool.Entry, read func(offset, n int64) ([]byte, error)) any {
	select {
	case l.crossing <- struct{}{}:
		defer func() { <-l.crossing }()
	default:
		return nil
	}
	r, err := l.region(ctx, region)
	if err != nil || e.Start.Before(r.Next) {
		return nil
	}
	crossing := &loan{read: read}
	work := l.newDigesting(r, crossing.readAt)
	m, err := model.OpenAt(e.ModelBytes, work.readAt)
	if err != nil || m.Summary().Window != e.Length {
		return nil
	}
	release, ok := l.workspace.takeEarly(m)
	if !ok {
		release, ok = l.workspace.borrow(m, crossing)
	}
	if !ok {
		return nil
	}
	defer release()
	defer work.begin()()
	d, err := l.digest(ctx, r, nil, m, e.Start.UTC(), new(scratch.File))
	if err != nil || work.overtaken.Load() {
		return nil
	}
	return d
}

// digest works out all that is stored beside a model. Its steps run side by side, as each may wait for another part of the model to cross the link.
func (l *Ledger) digest(ctx context.Context, r *Region, before []*arrival, m *model.Model, start time.Time, aside *scratch.File) (*digest, error) {
	ctx, d := inAHurry(ctx), &digest{after: r.Hash, summary: m.Summary()}
	return d, model.Guard(func() error {
		var finish func() sums.File
		err := background.All(func() (err error) {
			finish, d.queryIndex, err = sums.Begin(m, r.Name, start, l.memory(ctx, r.Name, start), aside)
			return err
		}, func() error {
			return m.DecodeDetails() // the region can still make the model again
		})
		if err == nil {
			background.Do(func() { d.profilesTo = l.judgeProfiles(ctx, r, before, m, start) }) // alone, as it changes m
			d.sums = finish()
			d.open, d.unseen, err = sums.OpenWindows(d.sums.Data, d.sums.IndexBytes, start)
		}
		return err
	})
}

// open opens the model of rec's window.
func open(data []byte, rec *Record) (*model.Model, error) {
	m, err := model.Open(data)
	if err == nil && m.Summary().Window != rec.Length && len(m.Summary().Windows) > 0 {
		err = fmt.Errorf("it has windows of %s, not %s", m.Summary().Window, rec.Length)
	}
	return m, err
}

// stageFile stores a file under a name that no other try has, and returns the
// operation that names it.
func (l *Ledger) stageFile(ctx context.Context, kind, region string, start time.Time, f sums.File) (File, coord.Op, error) {
	file, ref, err := l.stageLabelled(ctx, kind, label{Region: region, Record: Record{Start: start}}, f)
	return file, ref.Op(), err
}

// stageLabelled is stageFile, and stores lab with the file if that has an entry. More may follow the file's Data.
func (l *Ledger) stageLabelled(ctx context.Context, kind string, lab label, f sums.File, more ...scratch.Piece) (File, store.Ref, error) {
	content := append(scratch.Content{scratch.Of(f.Data)}, more...)
	name := fmt.Sprintf("%s%d-%s", filePrefix(kind, lab.Region), lab.Record.Start.Unix(), rand.Text()[:12])
	lab.Kind, lab.File = kind, File{
		Name:       name,
		Bytes:      content.Len(),
		IndexBytes: f.IndexBytes,
		Callees:    f.Callees,
		Callers:    f.Callers,
		Pools:      f.Pools,
	}
	var encoded []byte
	if !lab.Entry.Start.IsZero() {
		encoded = lab.encode()
	}
	ref, err := l.files.StageContent(ctx, name, content, encoded)
	if err != nil {
		return File{}, ref, fmt.Errorf("store %s: %w", name, err)
	}
	lab.File.LabelBytes = ref.LabelSize
	return lab.File, ref, nil
}

func filePrefix(kind, region string) string { return kind + "/" + region + "-" }

func report(r *Region, head Head, arrivals []*arrival) {
	if head.Epoch > max(r.Epoch, 1) {
		slog.Warn("a region's chain of windows broke, so it began a new epoch", "region", r.Name, "epoch", head.Epoch)
	}
	for _, a := range arrivals {
		outcome := "applied"
		switch {
		case head.Verdicts[a.record.Hash].Changes%2 == 1:
			outcome = "conflict"
			slog.Warn("a model may share spans with one that counts; it is kept but not applied", "region", r.Name, "window", a.Start)
		case a.record.second():
			outcome = "conflict"
			slog.Warn("a model came for a window that was already decided; it counts as late data", "region", r.Name, "window", a.Start)
		case a.conflict:
			outcome = "conflict"
			slog.Warn("a model came for a window that was already decided; it is kept but not applied", "region", r.Name, "window", a.Start)
		case a.record.Lost != "":
			outcome = "lost"
			slog.Error("a window is lost", "region", r.Name, "window", a.Start, "why", a.record.Lost)
		}
		deliveries.WithLabelValues(r.Name, outcome).Inc()
	}
}
