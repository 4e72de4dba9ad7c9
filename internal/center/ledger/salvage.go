package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/codec"
	"tracefold/internal/link"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

// The kinds of file that nothing else can replace.
const (
	modelKind = "model"
	sumsKind  = "sums"
)

const salvageEvery = 30 * time.Second

// label is stored with a window's model and with its sums, so that the window can be
// applied again if the center loses its etcd data.
type label struct {
	Kind, Region string
	Entry        spool.Entry
	Coverage     []byte `json:",omitempty"` // as it was delivered
	// Confirmed is where the window's delivery began. All before it had been confirmed.
	Confirmed time.Time
	Conflict  bool      `json:",omitempty"` // it is a second model
	Counts    bool      `json:",omitempty"` // and counts
	Came      time.Time `json:",omitzero"`  // the window that was next when it came
	Record    Record    // as far as it was known
	File      File
	Answered  *answered    `json:",omitempty"`
	State     *mergedState `json:",omitempty"` // of a merged record
}

// A label is compressed, as the two of a quiet window would otherwise take more room than its data.
var (
	labelFormat                = codec.Format{Name: "label of a window's file", Magic: "TFLL", Version: 1}
	labelEncoder, labelDecoder = codec.Zstd(zstd.SpeedDefault, 1<<16, 64<<20)
)

func (lab *label) encode() []byte {
	return labelFormat.Wrap(nil, labelEncoder.EncodeAll(format.WrapJSON(lab), nil))
}

func readLabel(b []byte) (lab label, err error) {
	if packed, other := labelFormat.Unwrap(b); other == nil { // releases up to c298602d did not compress them
		b, err = labelDecoder.DecodeAll(packed, nil)
	}
	err = cmp.Or(err, format.UnwrapJSON(b, &lab))
	return lab, err
}

// orphanFiles is the nameless files of one window.
type orphanFiles struct {
	label       // of the sums, if they are there
	model, sums *store.Orphan
	beside      []nameless
}

// groupOrphanFiles groups a region's orphans by the entry that they are of.
func groupOrphanFiles(region string, orphans []store.Orphan) (all []*orphanFiles) {
	byHash, beside := map[string]*orphanFiles{}, map[string][]nameless{}
	for _, o := range orphans {
		lab, err := readLabel(o.Label)
		if err != nil || lab.Region != region || isHistory(o) {
			continue
		}
		if lab.Kind == mergedKind {
			all = append(all, &orphanFiles{label: lab, sums: &o})
			continue
		}
		if lab.Kind != modelKind && lab.Kind != sumsKind {
			beside[lab.Record.Hash] = append(beside[lab.Record.Hash], nameless{o, lab})
			continue
		}
		w := byHash[lab.Record.Hash]
		if w == nil {
			w = &orphanFiles{label: lab}
			byHash[lab.Record.Hash] = w
			all = append(all, w)
		}
		if lab.Kind == sumsKind {
			w.label, w.sums = lab, &o
		} else {
			w.model = &o
		}
	}
	for _, w := range all {
		w.beside = beside[w.Record.Hash]
	}
	return all
}

// orphanFilesOf returns the remains of the windows past a region's last, in order. Any unconfirmed delivery may
// have left some, so it returns only those that are known to be confirmed, or never to come again
// since the region goes on with an entry of another history. That entry is next, which may be nil.
// Labels tell that only to a ledger that has nothing of the region, or whose last window one of
// them follows or has merged. Otherwise they may be another installation's, and only the region's word counts.
func orphanFilesOf(r *Region, orphans []store.Orphan, next *spool.Entry) []*orphanFiles {
	confirmed := cmp.Or(next, new(spool.Entry)).Start
	all := slices.DeleteFunc(groupOrphanFiles(r.Name, orphans), func(w *orphanFiles) bool { return w.Conflict })
	claimed, behind := confirmed, r.Epoch == 0 || r.Next.Equal(r.Horizon.Recovered.Next)
	for _, w := range all {
		claimed, behind = clock.Later(claimed, w.Confirmed), behind || w.Entry.Prev == r.Hash || w.State != nil && w.Record.isOf(r.Hash, r.Next.Add(-1))
	}
	if behind {
		confirmed = claimed
	}
	all = spool.Lineage(withoutMerged(all, r.Next), func(w *orphanFiles) *spool.Entry { return &w.Entry })
	return slices.DeleteFunc(all, func(w *orphanFiles) bool {
		forgotten := behind && next != nil && !w.Entry.Follows(next.Sealer, next.End())
		return w.Entry.Start.Before(r.Next) || !w.Entry.Start.Before(confirmed) && !forgotten
	})
}

// salvage applies the windows past a region's last whose files have outlived their
// records. The region has been told that all windows before next are safe, unless that is nil.
func (l *Ledger) salvage(ctx context.Context, region string, next *spool.Entry) error {
	orphans, err := l.files.Orphans(ctx, labelledPrefixes("/"+region+"-")...)
	if err != nil || len(orphans) == 0 {
		return err
	}
	if err := l.salvageHistory(ctx, region, orphans); err != nil {
		return err
	}
	r, err := l.region(ctx, region)
	if err != nil {
		return err
	}
	windows := orphanFilesOf(r, orphans, next)
	if len(windows) > 0 {
		slog.Warn("applying windows again from stored files that had lost their records", "region", region, "windows", len(windows))
		if err := errors.Join(l.resumeAsking(ctx, region, windows), l.resumeHiding(ctx, r, windows[len(windows)-1].Entry.Lacks)); err != nil {
			return err
		}
	}
	for len(windows) > 0 {
		before := r.Next
		if err := l.applyOrphanFiles(ctx, r, windows[:min(len(windows), staging)]); err != nil {
			return err
		}
		if r, err = l.region(ctx, region); err != nil { // other nodes may be at it too
			return err
		}
		if !r.Next.After(before) {
			return fmt.Errorf("%w: the stored files of %s were found too long ago to be named", ErrUnavailable, region)
		}
		windows = slices.DeleteFunc(windows, func(w *orphanFiles) bool { return w.Entry.Start.Before(r.Next) })
	}
	return nil
}

// applyOrphanFiles applies as many of windows as fit one transaction, if r is still the latest.
func (l *Ledger) applyOrphanFiles(ctx context.Context, r *Region, windows []*orphanFiles) (err error) {
	arrivals := make([]*arrival, len(windows))
	for i, w := range windows {
		if arrivals[i], err = l.revive(ctx, w); err != nil {
			return err
		}
		if arrivals[i].again = true; arrivals[i].record == nil {
			if err := l.stage(ctx, r, arrivals[:i], arrivals[i]); err != nil {
				return err
			}
		}
		if arrivals[i].record.Lost == "" && w.State == nil {
			w.attach(arrivals[i])
		}
	}
	_, err = l.apply(ctx, r, arrivals)
	return err
}

// revive names a window's files again. Without its sums, it is applied from its model.
func (l *Ledger) revive(ctx context.Context, w *orphanFiles) (*arrival, error) {
	if w.State != nil {
		return w.reviveMerged(), nil
	}
	a := &arrival{SentWindow: link.SentWindow{Entry: w.Entry, Coverage: w.Coverage, LinkBytes: w.Record.LinkBytes}, confirmed: w.Confirmed}
	if w.sums == nil {
		data, err := l.files.ReadOrphan(ctx, *w.model)
		if err == nil || errors.Is(err, store.ErrLost) {
			a.Model, _ = model.Bare(data) // without one, the window is lost
			return a, nil
		}
		return nil, err
	}
	a.record, a.files = &w.Record, []coord.Op{w.sums.Op()}
	w.File.LabelBytes = w.sums.LabelSize
	a.record.Sums, a.record.ModelLost = w.File, w.model == nil
	if w.model != nil {
		a.record.Model, a.files = fileOf(w.model), append(a.files, w.model.Op())
	}
	return a, nil
}

func fileOf(model *store.Orphan) File {
	return File{Name: model.Name, Bytes: model.DataSize(), LabelBytes: model.LabelSize}
}

// labelledPrefixes returns each kind of file that has a label, with what follows it in a name.
func labelledPrefixes(rest string) (prefixes []string) {
	for _, kind := range append([]string{blockKind, checkpointKind}, labelledKinds...) {
		prefixes = append(prefixes, kind+rest)
	}
	return prefixes
}

// tendOrphans deals with the nameless files on this node. One that could not be read may join them at any time.
func (l *Ledger) tendOrphans(ctx context.Context) {
	for wait := time.Duration(0); clock.Sleep(ctx, wait); wait = salvageEvery {
		orphans, _ := l.files.OwnOrphans(ctx, labelledPrefixes("/")...)
		if len(orphans) == 0 {
			continue
		}
		v, err := l.View(ctx)
		if err != nil {
			continue
		}
		undecided, lacking := map[string]bool{}, map[string]bool{}
		for _, o := range l.nameAgain(ctx, v, orphans) {
			lab, err := readLabel(o.Label)
			if err != nil {
				continue
			}
			switch r := v.Region(lab.Region); {
			case isHistory(o) && r != nil && r.outlivesHistory(o):
				l.files.Abandon(o)
			case isHistory(o) || r == nil || !lab.Entry.Start.Before(r.Next):
				undecided[lab.Region] = true
			case r.outlives(lab):
				l.files.Abandon(o)
			case r.lacks(lab):
				lacking[lab.Region] = true
			}
		}
		for region := range undecided { // it may never deliver again
			if err := l.salvage(ctx, region, nil); err != nil && ctx.Err() == nil {
				slog.Warn("cannot apply stored windows again yet", "region", region, "err", err)
			}
		}
		for region := range lacking {
			if err := l.salvageLate(ctx, region); err != nil && ctx.Err() == nil {
				slog.Warn("cannot use stored files that turned up late yet", "region", region, "err", err)
			}
		}
	}
}

// outlives reports whether the region has a labelled file's data elsewhere, or would have expired it.
func (r *Region) outlives(lab label) bool {
	if lab.ofMerged() {
		return !lab.Entry.End().After(r.Horizon.Sums) || r.replaced(lab)
	}
	if lab.Kind != modelKind && lab.Kind != sumsKind { // its window has been applied with it, or without. A second model comes later.
		return !lab.Conflict || r.recordOf(lab) != nil || !lab.Entry.End().After(r.recordsFrom())
	}
	horizon, isSums := r.Horizon.Sums, lab.Kind == sumsKind
	if !isSums {
		horizon = clock.Later(horizon, r.Horizon.Models)
	}
	same := func(rec *Record) bool {
		return rec.isOf(lab.Record.Hash, lab.Entry.Start) && (rec.Model.Name != "" || rec.Merged != nil || isSums && rec.Sums.Name != "")
	}
	return !lab.Entry.End().After(horizon) || r.foldedIn(&lab.Entry, lab.Record.Hash) || same(r.Record(lab.Entry.Start)) || slices.ContainsFunc(r.Conflicts, same)
}
