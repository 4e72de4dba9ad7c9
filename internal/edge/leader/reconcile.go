package leader

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/edge/position"
	"tracefold/internal/link/coverage"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/coord"
	"tracefold/internal/span/record"
)

// A region that has opened again cannot tell a power cut from a restored snapshot, after which the center has models that the
// region never heard of. So it asks the center which models count. It then passes over what those have of its segments, and
// reads again what a refused model had. test/models/coverage.pml has the rules.

const (
	// answerWait is how long a commit waits for the center's answer, before it goes on without the segments that need one.
	answerWait = 15 * time.Second
	// recoveryWait is how long the region waits for a center that has stored models to apply.
	recoveryWait = 3 * time.Minute
)

// contest notes that the group has opened at a time.
func contest(st *position.State, now int64) {
	st.Contested, st.Retained = now, slices.Clone(st.Retained)
	for i := range st.Retained {
		st.Retained[i].Contested = st.Retained[i].Coverage != ""
	}
}

// contests reports whether the region holds a model's segments in case the center refuses it.
func contests(snap *position.Snapshot, id coverage.ID) bool {
	return slices.ContainsFunc(snap.State.Retained, func(h position.Retained) bool { return h.Coverage == id && h.Contested && !snap.Judged(h.Window) })
}

// awaitsAnswer reports whether the next commit should wait. Without the answer, recovered spans are late data of a later window.
func (l *leader) awaitsAnswer(snap *position.Snapshot) bool {
	if !snap.Waiting() {
		l.waitingSince = time.Time{}
		return false
	}
	l.waitingSince = cmp.Or(l.waitingSince, time.Now())
	return time.Since(l.waitingSince) < answerWait
}

// Reconcile keeps the region's records in line with what the center counts, until ctx ends. The shipper's node runs it while a center answers.
func Reconcile(ctx context.Context, r Region, ask func(coverage.Question) (coverage.Answer, error)) {
	var recovering time.Time // since when the center has said so
	for wait := time.Duration(0); clock.Sleep(ctx, wait); wait = position.Every / 2 {
		snap := r.View.Current()
		if snap.State == nil || !newInquiry(snap, r.Spool.Oldest(math.MaxInt)).due() {
			continue
		}
		// The spool is read after the records and before the center is asked. So the center has had each model that is in the one and not the other.
		spooled, err := r.Spool.List(ctx)
		q := newInquiry(snap, spooled)
		if err != nil || !q.due() {
			continue
		}
		answer, err := ask(q.question())
		if !answer.Recovering {
			recovering = time.Time{}
		} else if recovering = cmp.Or(recovering, time.Now()); time.Since(recovering) < recoveryWait {
			clock.Sleep(ctx, 2*position.Every)
			continue
		}
		if err == nil {
			err = r.actOn(ctx, q, answer)
		}
		if err != nil && !errors.Is(err, errOutdated) && clock.Sleep(ctx, 2*position.Every) {
			slog.Warn("The region cannot learn yet which of its models the center counts", "error", err)
		}
	}
}

func (r Region) actOn(ctx context.Context, q *inquiry, answer coverage.Answer) error {
	ops, err := q.apply(answer)
	if err != nil {
		return err
	}
	if ok, err := r.Cluster.Txn(ctx, []coord.Cond{q.snap.Unchanged()}, ops...); !ok {
		return cmp.Or(err, errOutdated)
	}
	if q.learned+q.refused > 0 {
		slog.Warn("The center counts other models than the region knew of", "learned", q.learned, "given_up", q.refused)
	}
	_, err = r.View.Await(ctx, func(s *position.Snapshot) bool { return s.Answer != q.snap.Answer || s.StateRev != q.snap.StateRev })
	return err
}

// inquiry is one question to the center, and what follows from its answer. It does no I/O.
type inquiry struct {
	snap    *position.Snapshot
	spooled map[coverage.ID]bool
	judged  int64 // see position.Answer
	// Whether the spool has models of another history, and any from before the group opened.
	foreign, earlier bool

	state            position.State
	ops              []coord.Op
	learned, refused int
}

func newInquiry(snap *position.Snapshot, spooled []*spool.Item) *inquiry {
	q := &inquiry{snap: snap, spooled: map[coverage.ID]bool{}, judged: snap.State.Next, state: *snap.State}
	for _, it := range spooled {
		q.spooled[it.CoverageID], q.judged = true, min(q.judged, it.Start.UnixNano())
		q.foreign, q.earlier = q.foreign || it.Salvaged, q.earlier || it.CoverageID != "" && it.End().UnixNano() <= snap.State.Contested
	}
	return q
}

// due reports whether the answer may change anything. The region asks at once after it has opened. It then lets the spool drain,
// since a model that is refused may count once the next has come.
func (q *inquiry) due() bool {
	snap, last := q.snap, q.snap.Answer
	if last == nil || last.Contested != snap.State.Contested {
		return true
	}
	if q.foreign || q.earlier {
		return false
	}
	newlyJudged := func(window int64) bool { return last.Judged <= window && window < q.judged }
	return snap.Waiting() || last.Judged < min(q.judged, snap.State.Contested) ||
		slices.ContainsFunc(snap.State.Retained, func(h position.Retained) bool { return h.Contested && newlyJudged(h.Window) }) ||
		slices.ContainsFunc(snap.State.Deferred, func(f position.Deferred) bool { return snap.AwaitsJudgement(&f) && newlyJudged(f.Window) })
}

// models returns those that the region relies on and that have left its spool, each with its window.
func (q *inquiry) models() map[coverage.ID]int64 {
	all, snap := map[coverage.ID]int64{}, q.snap
	for _, f := range snap.Fingerprints {
		if f.Original != 0 || !f.Old(snap.Last()) {
			all[f.Coverage] = f.Of()
		}
	}
	for _, r := range snap.Consumed {
		if !r.Void && !r.Legacy() {
			all[r.ID] = r.Window
		}
	}
	for _, h := range snap.State.Retained {
		all[h.Coverage] = h.Window
	}
	for _, f := range snap.State.Deferred {
		if !f.Partitions.Empty() {
			all[f.Coverage] = f.Window
		}
	}
	maps.DeleteFunc(all, func(id coverage.ID, _ int64) bool { return id == "" || q.spooled[id] })
	return all
}

func (q *inquiry) question() coverage.Question {
	question := coverage.Question{Ranges: q.snap.State.ToRead(q.snap.Positions), Models: slices.Sorted(maps.Keys(q.models()))}
	for _, r := range q.snap.Consumed {
		if !r.Void {
			question.Have = append(question.Have, r.ID)
		}
	}
	return question
}

// apply returns the writes that follow from an answer. If they do not fit one transaction, the next question is still due.
func (q *inquiry) apply(a coverage.Answer) ([]coord.Op, error) {
	var since int64
	if !a.Since.IsZero() {
		since = a.Since.UnixNano()
	}
	for id, window := range q.models() {
		if standing := a.Standings[id]; coord.Fits(q.ops) && standing != coverage.Counted && (standing != coverage.Unknown || window >= since) {
			q.giveUp(id, standing)
		}
	}
	written := map[coverage.ID]bool{}
	for _, r := range a.Records {
		if !coord.Fits(q.ops) {
			break
		}
		if err := q.learn(r, a.Records, written); err != nil {
			return nil, err
		}
	}
	complete := coord.Fits(q.ops) && !a.More
	clears := complete && !q.foreign && q.snap.Waiting()
	if clears {
		q.state.TookOver, q.state.Cleared = false, q.snap.State.ToRead(q.snap.Positions)
	}
	if clears || q.learned+q.refused > 0 {
		reissue(&q.state, func(position.Assignment) bool { return true }) // each has passed over other runs so far
		q.ops = append(q.ops, q.state.Put())
	}
	if complete {
		q.ops = append(q.ops, (&position.Answer{Contested: q.state.Contested, Judged: q.judged, Since: since}).Put())
	}
	return q.ops, nil
}

// giveUp stops relying on a model that does not count, and has its segments read again if they are there.
//
// A center that does not know one of the region's own models has lost it, and has marked that. Its fingerprints then stay
// unless its segments do, since the center may find the model again.
func (q *inquiry) giveUp(id coverage.ID, standing coverage.Standing) {
	before, again := len(q.ops), false
	if i := slices.IndexFunc(q.state.Retained, func(h position.Retained) bool { return h.Coverage == id }); i >= 0 {
		h := q.state.Retained[i]
		if again = standing == coverage.Refused || standing == coverage.Unknown && contests(q.snap, id); again {
			readAgain(&q.state, h)
		}
	}
	for _, f := range q.snap.Fingerprints {
		if f.Coverage == id && (again || standing == coverage.Refused || standing == coverage.Unknown && f.Original != 0) {
			q.ops = append(q.ops, deletion(f)...)
		}
	}
	for _, r := range q.snap.Consumed {
		if r.ID == id && !r.Void {
			q.ops = append(q.ops, r.Voided())
		}
	}
	changed := again || len(q.ops) > before
	q.state.Deferred = slices.Clone(q.state.Deferred)
	for i := range q.state.Deferred { // the model that counts in its place may have the same records
		if f := &q.state.Deferred[i]; f.Coverage == id && standing != coverage.Unknown {
			f.Partitions, changed = record.PartitionSet{}, true
		}
	}
	if changed { // the center keeps the model, and may count it after all
		q.refused, q.state.Contested = q.refused+1, max(q.state.Contested, q.snap.Last().Time)
	}
}

// learn has the shards pass over what a model that counts has taken. all is the answer's records, and written those that q.ops has.
func (q *inquiry) learn(r *coverage.Record, all []*coverage.Record, written map[coverage.ID]bool) error {
	var records []*position.Consumed
	if err := json.Unmarshal(r.Detail, &records); err != nil {
		return fmt.Errorf("the coverage of model %s: %w", r.ID, err)
	}
	for _, c := range records {
		counts := slices.ContainsFunc(all, func(r *coverage.Record) bool { return r.ID == c.ID })
		known := slices.ContainsFunc(q.snap.Consumed, func(own *position.Consumed) bool { return own.ID == c.ID })
		if c.ID == r.ID || !counts && !known && !written[c.ID] {
			c.Void, written[c.ID] = !counts, true
			q.ops = append(q.ops, c.Put())
		}
	}
	q.state.Deferred = slices.Clone(q.state.Deferred)
	for i := range q.state.Deferred {
		f := &q.state.Deferred[i]
		for _, taken := range r.Took.Within(f.Covered(record.AllPartitions())) {
			for p := taken.From; p < taken.To; p++ {
				f.Partitions.Remove(int(p))
			}
		}
	}
	q.learned++
	return nil
}
