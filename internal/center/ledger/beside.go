package ledger

import (
	"cmp"
	"context"
	"slices"

	"tracefold/internal/center/mark"
	"tracefold/internal/center/sums"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

// After a salvage the region's owner joins all calls again. By then the regions have freed their reserves, and models
// have expired. So what came out of those is labelled too, and a label says how far the region had answered.

// The kinds of file that a window gets after it was applied.
const (
	anchorsKind   = "anchors"
	answersKind   = "answers"
	spanIndexKind = "reserve"
	parentsKind   = "parents"
)

var labelledKinds = []string{modelKind, sumsKind, anchorsKind, answersKind, spanIndexKind, parentsKind, mergedKind, mergedJoinsKind}

// stageBeside stores such a file of rec. Its label has the answers that go with it, and the file is the last of those.
func (l *Ledger) stageBeside(ctx context.Context, kind, region string, rec *Record, data []byte) (File, coord.Op, error) {
	of := Record{Start: rec.Start, Hash: rec.Hash, Answered: rec.Answered, Later: rec.Later}
	of.Answers, of.Later.Answers = File{}, File{}
	file, ref, err := l.stageLabelled(ctx, kind, label{Region: region, Entry: spool.Entry{Start: rec.Start, Length: rec.Length}, Conflict: rec.second(), Record: of}, sums.File{Data: data})
	return file, ref.Op(), err
}

// answered is how far a region had answered when a label was made.
type answered struct {
	asked
	// Latest has the LastAnswer of the windows, by their start in Unix milliseconds, that had the latest answers.
	// The labels of all windows together then tell whether a file of answers is missing.
	Latest map[int64]uint32 `json:",omitempty"`
}

func (r *Region) answered() *answered {
	const latest = 64
	if r.asked.Cursor == nil {
		return nil
	}
	a := &answered{r.asked, map[int64]uint32{}}
	for _, rec := range r.withheld {
		if last := rec.LatestAnswer(); !rec.second() && last > 0 && last+latest > r.asked.Answers {
			a.Latest[rec.Start.UnixMilli()] = last
		}
	}
	return a
}

// nameless is an orphan with its label.
type nameless struct {
	store.Orphan
	label
}

// find returns the fullest of the window's files of a kind, or nil. fits, if set, chooses among them.
func (w *orphanFiles) find(kind string, fits func(*nameless) bool) (best *nameless) {
	for i := range w.beside {
		if f := &w.beside[i]; f.Kind == kind && (fits == nil || fits(f)) &&
			(best == nil || cmp.Or(cmp.Compare(f.Record.LatestAnswer(), best.Record.LatestAnswer()), cmp.Compare(f.File.Bytes, best.File.Bytes)) > 0) {
			best = f
		}
	}
	return best
}

// answers returns the lists of answers of the window's Answered and of its Later, and the number of their last answer.
// If the window's model is there, each must have its anchors.
func (w *orphanFiles) answers() (parts []*nameless, last uint32) {
	for _, later := range [...]bool{false, true} {
		part := w.find(answersKind, func(f *nameless) bool {
			return f.Record.Later.LastAnswer > 0 == later && (!later || f.Record.LastAnswer == last) && (w.model == nil || w.anchorsOf(f) != nil)
		})
		if part == nil {
			break
		}
		parts, last = append(parts, part), part.Record.LatestAnswer()
	}
	return parts, last
}

// named returns the window's file of a kind and a name, or nil.
func (w *orphanFiles) named(kind, name string) *nameless {
	return w.find(kind, func(f *nameless) bool { return f.Name == name })
}

// anchorsOf returns those that go with a file of answers, or nil.
func (w *orphanFiles) anchorsOf(answers *nameless) *nameless {
	return w.named(anchorsKind, cmp.Or(answers.Record.Later.Anchors.Name, answers.Record.Anchors.Name))
}

// attach gives a revived window the files that it had got.
func (w *orphanFiles) attach(a *arrival) {
	name := func(field *File, f *nameless) {
		if f != nil {
			*field, a.files = f.File, append(a.files, f.Op())
			field.LabelBytes = f.LabelSize
		}
	}
	rec := a.record
	to := [...]*Answered{&rec.Answered, &rec.Later}
	parts, _ := w.answers()
	for i, part := range parts {
		to[i].LastAnswer = part.Record.LatestAnswer()
		if name(&to[i].Answers, part); w.model != nil {
			name(&to[i].Anchors, w.anchorsOf(part))
		}
	}
	name(&rec.Parents, w.find(parentsKind, nil))
	if w.model != nil {
		name(&rec.SpanIndex, w.find(spanIndexKind, nil))
	}
}

// resumeAsking sets how far a region has answered, before some of its windows are salvaged.
func (l *Ledger) resumeAsking(ctx context.Context, region string, windows []*orphanFiles) error {
	for {
		r, err := l.region(ctx, region)
		if err != nil {
			return err
		}
		next := r.asked
		if (r.Epoch == 0 || r.Next.Equal(r.Horizon.Recovered.Next)) && next.Cursor == nil {
			next = r.lastAsked(windows)
			next.Answers = max(next.Answers, r.asked.Answers)
		}
		for _, w := range windows { // a later answer must not get the number of one that the region's owner takes for joined
			_, last := w.answers()
			next.Answers = max(next.Answers, last)
		}
		if next.Answers == r.asked.Answers && len(next.Cursor) == len(r.asked.Cursor) {
			return nil
		}
		c := &change{region: region}
		c.put(kindAsked, "", next)
		if done, err := l.edit(ctx, r, c, r.Horizon); done || err != nil {
			return err
		}
	}
}

// lastAsked returns what the newest of some windows' labels says. The calls of any whose answers are missing are Missed. A merged record needs none.
func (r *Region) lastAsked(windows []*orphanFiles) (last asked) {
	had := map[int64]uint32{}
	for _, w := range windows {
		if w.Answered != nil {
			last = w.Answered.asked
			for start, number := range w.Answered.Latest {
				had[start] = max(had[start], number)
			}
		}
	}
	last.Missed = slices.Clone(last.Missed)
	for _, w := range windows {
		if _, found := w.answers(); w.State == nil && found < had[w.Entry.Start.UnixMilli()] {
			for other := range last.Cursor {
				last.Missed = last.Missed.with(missedRun(r.Name, other, w.Entry.Start.Add(-r.reach()), w.Entry.End().Add(r.reach()), mark.AnswersGone), 0)
			}
		}
	}
	return last
}
