package ledger

import (
	"context"
	"slices"

	"tracefold/internal/base/background"
	"tracefold/internal/center/sums"
	"tracefold/internal/model"
	"tracefold/internal/model/stitch"
	"tracefold/internal/node/coord"
)

// Answered is some of the anchors that have come out of a model's span index.
type Answered struct {
	Anchors    File   `json:",omitzero"` // for regeneration
	Answers    File   `json:",omitzero"` // their spans as joins need them
	LastAnswer uint32 `json:",omitempty"`
}

// answered returns those of the record's two that have any.
func (r *Record) answered() []Answered {
	return slices.DeleteFunc([]Answered{r.Answered, r.Later}, func(a Answered) bool { return a.Answers.Name == "" })
}

func (r *Record) lastAnswer() uint32 { return max(r.LastAnswer, r.Later.LastAnswer) }

// openAnswers opens the lists of a record's answers. They are old if a release up to 732badbd wrote them.
func (l *Ledger) openAnswers(ctx context.Context, rec *Record) (lists sums.Answers, old bool, _ error) {
	for _, a := range rec.answered() {
		list, isOld, err := sums.OpenAnswers(a.Answers.Bytes, l.keyReader(ctx, rec.Start, a.Answers))
		if err != nil {
			return nil, false, err
		}
		list.ReadEntriesWith(l.reader(ctx, a.Answers))
		lists, old = append(lists, list), old || isOld
	}
	return lists, old, nil
}

// takeAnchors adds to rec those anchors that it lacks. It reports false if another answer came first.
func (l *Ledger) takeAnchors(ctx context.Context, r *Region, rec *Record, anchors []stitch.End) (done bool, err error) {
	number := r.asked.Answers + 1
	var files *answerFiles
	if background.Do(func() { files, err = l.answerFiles(ctx, rec, anchors, number) }); err != nil || files == nil {
		return err == nil, err
	}
	var staged [2]coord.Op
	stored := *rec
	part := &stored.Later
	if stored.Later = (Answered{}); files.whole {
		part = &stored.Answered
	}
	part.LastAnswer = number
	if part.Anchors, staged[0], err = l.stageBeside(ctx, anchorsKind, r.Name, &stored, files.anchors); err != nil {
		return false, err
	}
	if part.Answers, staged[1], err = l.stageBeside(ctx, answersKind, r.Name, &stored, files.answers); err != nil {
		return false, err
	}
	for !done && err == nil { // the owner may have changed the record meanwhile
		if r, err = l.region(ctx, r.Name); err != nil {
			return false, err
		}
		latest := r.Record(rec.Start)
		if latest == nil || latest.joinModel() != rec.joinModel() || latest.Hash != rec.Hash || !latest.Withheld || r.asked.Answers+1 != number {
			return false, nil
		}
		c, next := &change{region: r.Name, ops: slices.Clone(staged[:])}, *latest
		next.Answered, next.Later = stored.Answered, stored.Later
		c.replace(kindWindow, latest, &next)
		c.put(kindAsked, "", r.asked.with(func(a *asked) { a.Answers = number }))
		done, err = l.edit(ctx, r, c, r.Horizon)
	}
	return done, err
}

// answerFiles is the files of an Answered. They replace both of a record's if they are whole, and else its Later.
type answerFiles struct {
	anchors, answers []byte
	whole            bool
}

// answerFiles returns those that add some anchors to rec, or nil if none of them is new. Only the new ones are looked up in the model.
func (l *Ledger) answerFiles(ctx context.Context, rec *Record, anchors []stitch.End, number uint32) (*answerFiles, error) {
	const endBytes, laterShare = 50, 4 // about
	lists, old, err := l.openAnswers(ctx, rec)
	if err == nil {
		anchors, err = lists.Lacks(anchors)
	}
	if err != nil || len(anchors) == 0 {
		return nil, err
	}
	files, from := new(answerFiles), 1
	if files.whole = old || laterShare*(rec.Later.Answers.Bytes+endBytes*int64(len(anchors))) > rec.Answers.Bytes; files.whole {
		from = 0
	}
	earlier, err := l.readAnchors(ctx, rec.answered()[from:])
	if err != nil {
		return nil, err
	}
	pools, err := l.readPools(ctx, rec)
	if err != nil {
		return nil, err
	}
	callersOf, err := l.openCallers(ctx, rec)
	if err != nil {
		return nil, err
	}
	if old {
		var all []stitch.End
		for _, file := range earlier {
			own, err := file.All()
			if all = append(all, own...); err != nil {
				return nil, err
			}
		}
		callers, err := callersOf(all)
		if err == nil {
			lists[0], err = lists[0].Renew(callers, pools)
		}
		if err != nil {
			return nil, err
		}
	}
	callers, err := callersOf(anchors)
	if err != nil {
		return nil, err
	}
	if files.answers, err = lists.With(callers, number, from, pools); files.answers == nil { // the anchors name no span
		return nil, err
	}
	files.anchors, err = model.AddAnswer(earlier, anchors, number)
	return files, err
}

// structureBytes is the size of the model's structure, with which the file of its ends begins.
func (r *Record) structureBytes() int64 {
	if r.Ends.Name == "" {
		return 0
	}
	return r.Ends.Bytes - r.Ends.Pools - r.Ends.Callees - r.Ends.Callers
}

// openCallers returns what finds the spans of some anchors of rec's model.
func (l *Ledger) openCallers(ctx context.Context, rec *Record) (func([]stitch.End) ([]model.Boundary, error), error) {
	size := rec.structureBytes()
	open := func() (*model.Model, error) { return l.openModel(ctx, rec.joinModel()) }
	if rec.joinModel().Name == "" {
		open = func() (*model.Model, error) { return model.OpenExcerpt(size, l.reader(ctx, rec.Ends)) }
	}
	m, err := open()
	if err != nil {
		return nil, err
	}
	if size <= 0 { // releases up to 732badbd stored no structure
		return m.Callers, nil
	}
	return func(anchors []stitch.End) ([]model.Boundary, error) {
		return m.CallersIn(size, l.reader(ctx, rec.Ends), anchors)
	}, nil
}

func (l *Ledger) readAnchors(ctx context.Context, parts []Answered) (files []*model.Answered, _ error) {
	for _, part := range parts {
		if part.Anchors.Name == "" { // they went with the model
			continue
		}
		b, err := l.files.Get(ctx, part.Anchors.Name)
		if err != nil {
			return nil, err
		}
		file, err := model.ReadAnswered(b)
		if err != nil {
			return nil, err
		}
		files = append(files, file)
	}
	return files, nil
}
