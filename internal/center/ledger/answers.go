package ledger

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tracefold/internal/base/background"
	"tracefold/internal/center/sums"
	"tracefold/internal/model"
	"tracefold/internal/model/stitch"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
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

// LatestAnswer returns the number of the last answer that brought the record any anchor.
func (r *Record) LatestAnswer() uint32 { return max(r.LastAnswer, r.Later.LastAnswer) }

// openAnswers opens the lists of a record's answers. They read under ctx.
func (l *Ledger) openAnswers(ctx context.Context, rec *Record) (sums.Answers, error) {
	return rec.openAnswers(func(f File) listReader { return plainly(l.reader(ctx, f)) })
}

func (r *Record) openAnswers(reader func(File) listReader) (lists sums.Answers, _ error) {
	for _, a := range r.answered() {
		list, err := reader(a.Answers).open(0, func(read sums.ReadFunc) (*sums.Ends, error) { return sums.OpenAnswers(a.Answers.Bytes, read) })
		if err != nil {
			return nil, err
		}
		lists = append(lists, list)
	}
	return lists, nil
}

// takeAnchors adds to rec those anchors that it lacks. It reports false if another answer came first.
func (l *Ledger) takeAnchors(ctx context.Context, r *Region, rec *Record, anchors []stitch.End) (done bool, err error) {
	number := r.asked.Answers + 1
	files, err := l.answerFiles(ctx, r, rec, anchors, number)
	if err != nil || files == nil {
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
	for !done && err == nil { // the region's owner may have changed the record meanwhile
		if r, err = l.region(ctx, r.Name); err != nil {
			return false, err
		}
		latest := r.Latest(rec)
		if latest == nil || latest.joinModel() != rec.joinModel() || !latest.Withheld || r.asked.Answers+1 != number {
			return false, nil
		}
		c, next := &change{region: r.Name, ops: slices.Clone(staged[:])}, *latest
		next.Answered, next.Later = stored.Answered, stored.Later
		c.replace(latest.kind(), latest, &next)
		c.put(kindAsked, "", asked{r.asked.Cursor, number, r.asked.Missed})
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
func (l *Ledger) answerFiles(ctx context.Context, r *Region, rec *Record, anchors []stitch.End, number uint32) (*answerFiles, error) {
	const endBytes, laterShare = 60, 4 // about
	lists, err := l.openAnswers(ctx, rec)
	if err == nil {
		anchors, err = lists.Lacks(anchors)
	}
	if err != nil || len(anchors) == 0 {
		return nil, err
	}
	files, from, old := new(answerFiles), 1, len(lists) > 0 && lists[0].Old()
	if files.whole = old || laterShare*(rec.Later.Answers.Bytes+endBytes*int64(len(anchors))) > rec.Answers.Bytes; files.whole {
		from = 0
	}
	earlier, err := l.readAnchors(ctx, rec.answered()[from:])
	if err != nil {
		return nil, err
	}
	pools, err := l.readPools(ctx, r, rec)
	if err != nil {
		return nil, err
	}
	m, err := l.openModel(ctx, rec.joinModel())
	if err != nil {
		return nil, err
	}
	background.Do(func() {
		if old {
			lists[0], err = renew(m, lists[0], earlier, pools)
		}
		var callers []model.Boundary
		if err == nil {
			callers, err = m.Callers(anchors)
		}
		if err == nil {
			files.answers, err = lists.With(callers, number, from, pools)
		}
		if files.answers != nil {
			files.anchors, err = model.AddAnswer(earlier, anchors, number)
		}
	})
	if err != nil || files.answers == nil { // the anchors name no span
		return nil, err
	}
	return files, nil
}

// renew is sums.Ends.Renew for a list that an earlier release made of the anchors in some files.
func renew(m *model.Model, list *sums.Ends, files []*model.Answered, pools []byte) (*sums.Ends, error) {
	var anchors []stitch.End
	for _, file := range files {
		own, _, err := file.Numbered()
		if anchors = append(anchors, own...); err != nil {
			return nil, err
		}
	}
	callers, err := m.Callers(anchors)
	if err != nil {
		return nil, err
	}
	return list.Renew(callers, pools)
}

// answersAgain makes one list of all of rec's answers from their anchors.
func (l *Ledger) answersAgain(ctx context.Context, r *Region, rec *Record) (list []byte, _ error) {
	files, err := l.readAnchors(ctx, rec.answered())
	if err != nil || len(files) < len(rec.answered()) {
		return nil, cmp.Or(err, store.ErrLost)
	}
	pools, err := l.readPools(ctx, r, rec)
	if err != nil {
		return nil, err
	}
	m, err := l.openModel(ctx, rec.joinModel())
	if err != nil {
		return nil, err
	}
	background.Do(func() {
		var callers map[uint32][]model.Boundary
		if callers, err = callersByAnswer(m, files); err == nil {
			list, err = sums.AnswersAgain(callers, pools)
		}
	})
	return list, err
}

// callersByAnswer returns the spans of the anchors in some files, by the number of the answer that brought them.
func callersByAnswer(m *model.Model, files []*model.Answered) (map[uint32][]model.Boundary, error) {
	brought, callers := map[uint32][]stitch.End{}, map[uint32][]model.Boundary{}
	for _, file := range files {
		anchors, numbers, err := file.Numbered()
		if err != nil {
			return nil, err
		}
		for _, a := range anchors {
			brought[numbers[a.Key]] = append(brought[numbers[a.Key]], a)
		}
	}
	if brought[0] != nil {
		return nil, errors.New("an earlier release did not store which answer brought each anchor")
	}
	for number, anchors := range brought {
		var err error
		if callers[number], err = m.Callers(anchors); err != nil {
			return nil, err
		}
	}
	return callers, nil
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
