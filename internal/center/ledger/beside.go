package ledger

import (
	"cmp"
	"context"
	"maps"
	"reflect"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/sums"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

// When the ledger is rebuilt from its files, the latest calls are joined again. By then the regions have deleted their
// span indexes, and cannot answer a second time. So the files of their answers have labels too, which say how far each
// region had answered.

// The kinds of file that a window gets after it was applied.
const (
	anchorsKind   = "anchors"
	answersKind   = "answers"
	spanIndexKind = "reserve"
	parentsKind   = "parents"
)

var labelledKinds = []string{modelKind, sumsKind, endsKind, joinsKind, anchorsKind, answersKind, spanIndexKind, parentsKind}

// stageBeside stores such a file of rec. Its label has the answers that go with it, and the file is the last of those.
func (l *Ledger) stageBeside(ctx context.Context, kind, region string, rec *Record, data []byte) (File, coord.Op, error) {
	file, ref, err := l.stageLabelled(ctx, kind, besideLabel(region, rec), sums.File{Data: data})
	return file, ref.Op(), err
}

func besideLabel(region string, rec *Record) label {
	of := Record{Start: rec.Start, Hash: rec.Hash, Answered: rec.Answered, Later: rec.Later}
	of.Answers, of.Later.Answers = File{}, File{}
	return label{Region: region, Entry: spool.Entry{Start: rec.Start, Length: rec.Length}, Record: of}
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
	if r.asked.Cursor == nil && r.asked.Recoveries == nil {
		return nil
	}
	a := &answered{r.asked, map[int64]uint32{}}
	for _, rec := range r.withheld {
		if last := rec.lastAnswer(); last > 0 && last+latest > r.asked.Answers {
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
			(best == nil || cmp.Or(cmp.Compare(f.Record.lastAnswer(), best.Record.lastAnswer()), cmp.Compare(f.File.Bytes, best.File.Bytes)) > 0) {
			best = f
		}
	}
	return best
}

// answers returns the files of one kind of the window's Answered and of its Later, and the number of their last answer.
func (w *orphanFiles) answers(kind string, fits func(*nameless) bool) (parts []*nameless, last uint32) {
	for _, later := range [...]bool{false, true} {
		part := w.find(kind, func(f *nameless) bool {
			return f.Record.Later.LastAnswer > 0 == later && (!later || f.Record.LastAnswer == last) && (fits == nil || fits(f))
		})
		if part == nil {
			break
		}
		parts, last = append(parts, part), part.Record.lastAnswer()
	}
	return parts, last
}

// anchorsOf returns those that go with a file of answers, or nil.
func (w *orphanFiles) anchorsOf(answers *nameless) *nameless {
	name := cmp.Or(answers.Record.Later.Anchors.Name, answers.Record.Anchors.Name)
	return w.find(anchorsKind, func(f *nameless) bool { return f.Name == name })
}

// wholeAnswers is answers for those that joins need. They must have their anchors if the window's model is there.
func (w *orphanFiles) wholeAnswers() (parts []*nameless, last uint32) {
	return w.answers(answersKind, func(f *nameless) bool { return w.model == nil || w.anchorsOf(f) != nil })
}

// attach gives a revived window the files that it had got.
func (w *orphanFiles) attach(a *arrival, needsEnds bool) {
	name := func(field *File, f *nameless) {
		if f != nil {
			*field, a.files = f.File, append(a.files, f.Op())
			field.LabelBytes = f.LabelSize
		}
	}
	rec := a.record
	to := [...]*Answered{&rec.Answered, &rec.Later}
	parts, _ := w.wholeAnswers()
	for i, part := range parts {
		to[i].LastAnswer = part.Record.lastAnswer()
		if name(&to[i].Answers, part); w.model != nil {
			name(&to[i].Anchors, w.anchorsOf(part))
		}
	}
	if parts == nil && w.model != nil && !needsEnds {
		parts, _ = w.answers(anchorsKind, nil)
		for i, part := range parts {
			name(&to[i].Anchors, part)
		}
	}
	if rec.Ends.Name == "" {
		name(&rec.Ends, w.find(endsKind, nil))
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
		windows = slices.DeleteFunc(slices.Clone(windows), func(w *orphanFiles) bool { return w.Entry.Start.Before(r.Next) }) // another node has those
		next := r.lastAsked(windows)
		for _, w := range windows { // a later answer must not get the number of one that the keeper takes for joined
			_, last := w.wholeAnswers()
			next.Answers = max(next.Answers, last)
		}
		if reflect.DeepEqual(next, r.asked) {
			return nil
		}
		c := &change{region: region}
		c.put(kindAsked, "", next)
		h := r.Horizon
		if n := len(next.Recoveries); n > 0 {
			h.Ends = clock.Later(h.Ends, r.endsGoneBefore(&next, windows))
		}
		if done, err := l.edit(ctx, r, c, h); done || err != nil {
			return err
		}
	}
}

// lastAsked returns r's asked for some windows that are salvaged. Without a cursor of its own, it takes that of their newest label.
// The calls of any whose ends or answers are missing are Missed.
func (r *Region) lastAsked(windows []*orphanFiles) asked {
	last, had := r.asked, map[int64]uint32{}
	for _, w := range windows {
		if w.Answered != nil {
			if r.asked.Cursor == nil && r.asked.Recoveries == nil {
				last = w.Answered.asked
			}
			for start, number := range w.Answered.Latest {
				had[start] = max(had[start], number)
			}
		}
	}
	last.Missed = slices.Clone(last.Missed)
	r.planRecovery(&last, windows)
	for _, w := range windows {
		if _, found := w.wholeAnswers(); (found < had[w.Entry.Start.UnixMilli()] || w.lacksEnds()) && r.needsEnds(&last, w.Entry.Start) {
			for _, other := range append(slices.Collect(maps.Keys(last.Cursor)), r.Name) {
				last.Missed = last.Missed.with(missedRun(r.Name, other, w.Entry.Start.Add(-r.reach()), w.Entry.End().Add(r.reach()), mark.AnswersGone), 0)
			}
		}
	}
	return last
}

func (w *orphanFiles) lacksEnds() bool {
	return w.Record.Ends != (File{}) && w.find(endsKind, nil) == nil
}

// endsGoneBefore returns the end of the first few of some salvaged windows, which neither have their ends nor need them.
func (r *Region) endsGoneBefore(a *asked, windows []*orphanFiles) (t time.Time) {
	for _, w := range windows {
		if r.needsEnds(a, w.Entry.Start) || w.find(endsKind, nil) != nil || w.find(answersKind, nil) != nil {
			break
		}
		t = w.Entry.End()
	}
	return t
}
