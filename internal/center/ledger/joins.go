package ledger

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/sums"
	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/model/stitch"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

// A call that a seal or a region's border cut has its callee in one model and
// its caller in another. The keeper joins each pair of models once, and files
// the calls with the callee's region, on the record that is then its newest. The caller's
// region, which had counted them as open calls, withdraws those in the same way.

// joinBatch is the most new models of each region that one step joins.
const joinBatch = 8

// joinedUpTo says how far a region's ends have been joined: those of its models
// before its own time, with the ends of each region's models before that one's.
type joinedUpTo map[string]time.Time

func (r *Record) hasEnds() bool { return r.Sums.Callers+r.Sums.Callees > 0 || r.Withheld }

// unjoined returns the records of other from which r has cut calls to take in.
func (r *Region) unjoined(other *Region) (records []*Record) {
	for _, rec := range other.Records[firstAfter(other.Records, r.joined[other.Name]):] {
		if rec.hasEnds() {
			if records = append(records, rec); len(records) == joinBatch {
				break
			}
		}
	}
	return records
}

// firstUnjoined returns the first of other's windows that has ends or answers for r to take in.
func (r *Region) firstUnjoined(other *Region) (time.Time, bool) {
	todo := r.unjoined(other)
	if taken := r.taken[other.Name]; taken < other.asked.Answers {
		if at := slices.IndexFunc(other.withheld, func(rec *Record) bool { return rec.LastAnswer > taken }); at >= 0 {
			todo = append(todo, other.withheld[at])
		}
	}
	if len(todo) == 0 {
		return other.Next, false
	}
	return clock.Earlier(todo[0].Start, todo[len(todo)-1].Start), true
}

// Unjoined returns runs of r's windows in an aligned range whose calls may lack some. The first, if
// any, waits for a model that is not delivered or not joined yet. The rest wait for nothing.
func (v *View) Unjoined(r *Region, from, to time.Time) (runs []Range) {
	start := r.Next
	for _, other := range v.Regions {
		first, _ := r.firstUnjoined(other)
		start = clock.Earlier(start, first)
		if first, due := v.unanswered(other); due {
			start = clock.Earlier(start, first)
		}
		for _, m := range other.asked.Missed {
			if m.Start, m.End = clock.Later(m.Start, from), clock.Earlier(m.End, to); m.Region == r.Name && m.Start.Before(m.End) {
				runs = append(runs, m)
			}
		}
	}
	start, end := clock.Later(Floor(clock.Later(start, r.First), r.Length), from), clock.Earlier(r.Next, to)
	if !start.Before(end) || !slices.ContainsFunc(r.Records[firstAfter(r.Records, start):], (*Record).hasEnds) {
		return runs
	}
	return slices.Insert(runs, 0, Range{r.Name, start, end, Applied, "calls from windows that are not delivered or not joined yet may be missing"})
}

// join takes a step for each region, and reports whether there was any to take.
func (l *Ledger) join(ctx context.Context, fence coord.Cond) (more bool, err error) {
	for _, cached := range l.Cached().Regions {
		if !l.Cached().dueJoin(cached) {
			continue
		}
		v, viewErr := l.View(ctx)
		if viewErr != nil {
			return false, viewErr
		}
		if r := v.Region(cached.Name); v.dueJoin(r) {
			more, err = true, errors.Join(err, l.joinRegion(ctx, v, r, fence))
		}
	}
	return more, err
}

func (v *View) dueJoin(r *Region) bool {
	n := len(r.Records)
	return n > 0 && r.Records[n-1].Lost == "" && r.Records[n-1].End.Equal(r.Next) &&
		slices.ContainsFunc(v.Regions, func(other *Region) bool { _, due := r.firstUnjoined(other); return due })
}

func (l *Ledger) joinRegion(ctx context.Context, v *View, r *Region, fence coord.Cond) error {
	newest := r.Records[len(r.Records)-1]
	next, taken, since := joinedUpTo{}, map[string]uint32{}, r.Next
	maps.Copy(next, r.joined)
	for _, other := range v.Regions {
		if todo := r.unjoined(other); len(todo) > 0 {
			next[other.Name] = todo[len(todo)-1].End
		}
		if first, due := r.firstUnjoined(other); due {
			since = clock.Earlier(since, first)
		}
		taken[other.Name] = other.asked.Answers
	}
	var calls sums.Joins
	for _, rec := range within(r.Records, since.Add(-r.reach(r)), next[r.Name]) {
		if rec.hasEnds() && rec.Length == newest.Length {
			if err := l.joinModel(ctx, v, r, rec, next, &calls); err != nil {
				return ignoreReplaced(err)
			}
		}
	}
	c, joins := &change{region: r.Name}, newest.Joins
	if !calls.Empty() {
		var err error
		if joins, err = l.stageJoins(ctx, c, newest, &calls); err != nil {
			return err
		}
	}
	c.put(kindJoined, "", next)
	c.put(kindTaken, "", taken)
	// Roll-ups, expiry and answers may have moved on meanwhile, which does no harm unless they changed the newest record's joins.
	for {
		latest, err := l.region(ctx, r.Name)
		if err != nil {
			return err
		}
		host, step := latest.Record(newest.Start), *c
		if host == nil || host.Lost != "" || host.joinsFile() != newest.joinsFile() || latest.headRev != r.headRev {
			return nil
		}
		changed := *host
		changed.Joins = joins
		step.put(kindWindow, host.name, &changed)
		if done, err := l.edit(ctx, latest, &step, latest.Horizon, fence, r.sameHead()); done || err != nil {
			return err
		}
		if now, err := l.region(ctx, r.Name); err != nil || now.horizonRev == latest.horizonRev {
			return err // it was the fence or the head
		}
	}
}

// ignoreReplaced drops the error of reading a file that an answer has just replaced. The next step reads the new one.
func ignoreReplaced(err error) error {
	if errors.Is(err, store.ErrNotFound) {
		return nil
	}
	return err
}

// joinModel joins rec's ends with those that are new to it, up to next.
func (l *Ledger) joinModel(ctx context.Context, v *View, r *Region, rec *Record, next joinedUpTo, calls *sums.Joins) error {
	fresh := rec.End.After(r.joined[r.Name])
	own, answers := sync.OnceValues(func() (cutCalls, error) { return l.readEnds(ctx, rec) }), sync.OnceValues(func() (*sums.Ends, error) { return l.readAnswers(ctx, rec) })
	calls.Keep = func(window time.Time) bool { return !r.Apart(rec.Start, window) }
	firstNew, skipped := int64(r.taken[r.Name])+1, fresh
	for _, other := range v.Regions {
		callerRegion := other.Name
		if other == r {
			callerRegion = ""
		}
		for _, near := range r.near(rec, other, next) {
			// The first answer of each that is new to the pair. A model's own callers count as answer 0.
			var firstOurs, firstTheirs int64
			if !fresh && !near.End.After(r.joined[other.Name]) {
				firstOurs, firstTheirs = firstNew, int64(r.taken[other.Name])+1
			}
			called, calling := int64(near.LastAnswer) >= firstTheirs && rec.asks(), int64(rec.LastAnswer) >= firstOurs && near.asks()
			if !called && !calling {
				continue
			}
			ours, err := own()
			theirs, theirErr := l.readEnds(ctx, near)
			if err = cmp.Or(err, theirErr); err == nil && called {
				var answered *sums.Ends
				if answered, err = l.readAnswers(ctx, near); err == nil {
					err = cmp.Or(calls.Called(ours.callees, theirs.callers, firstTheirs, callerRegion), calls.Called(ours.callees, answered, firstTheirs, callerRegion))
				}
			}
			if err == nil && calling {
				var answered *sums.Ends
				answered, err = answers()
				if err == nil && !skipped && firstOurs == 0 && (ours.callers.Meets(theirs.callees, firstNew) || answered.Meets(theirs.callees, firstNew)) {
					skipped, err = true, l.skipAnswered(ctx, v, r, rec, firstNew, ours.callers, answered)
				}
				if err == nil {
					err = cmp.Or(calls.Answered(ours.callers, theirs.callees, firstOurs), calls.Answered(answered, theirs.callees, firstOurs))
				}
			}
			if err != nil {
				return err
			}
		}
	}
	if !fresh {
		return nil
	}
	ours, err := own()
	if err != nil || len(ours.callees.Claims) == 0 {
		return err
	}
	return l.joinClaims(ctx, r, rec, ours.callees, calls)
}

// near returns the records of other whose ends may join rec's.
func (r *Region) near(rec *Record, other *Region, upTo joinedUpTo) []*Record {
	return within(other.Records, rec.Start.Add(-r.reach(other)), clock.Earlier(upTo[other.Name], rec.Start.Add(r.reach(other)+1)))
}

// skipAnswered leaves out those of rec's callers that earlier steps withdrew. A call that is mirrored has callees
// in several models, and to withdraw it for each would hide other calls.
func (l *Ledger) skipAnswered(ctx context.Context, v *View, r *Region, rec *Record, firstNew int64, callers ...*sums.Ends) error {
	for _, other := range v.Regions {
		for _, near := range r.near(rec, other, r.joined) {
			theirs, err := l.readEnds(ctx, near)
			if err != nil {
				return err
			}
			for _, ours := range callers {
				ours.Skip(theirs.callees, firstNew)
			}
		}
	}
	return nil
}

type cutCalls struct{ callees, callers *sums.Ends }

func (l *Ledger) readEnds(ctx context.Context, rec *Record) (c cutCalls, err error) {
	var b []byte
	f := rec.Sums
	if f.Callers+f.Callees > 0 {
		b, err = l.files.ReadAt(ctx, f.Name, f.Bytes-f.Callers-f.Callees, f.Callers+f.Callees)
	}
	if err == nil {
		c.callees, c.callers, err = sums.ReadEnds(b, int(f.Callees), rec.Start)
	}
	return c, err
}

// joinClaims adds the callees that describe their parents, which are in their own model or an earlier one.
func (l *Ledger) joinClaims(ctx context.Context, r *Region, rec *Record, callees *sums.Ends, calls *sums.Joins) error {
	windows := map[int64]bool{}
	for _, c := range callees.Claims {
		windows[c.Window] = true
	}
	callers := make([]model.End, len(callees.Claims))
	for _, held := range r.Records[firstAfter(r.Records, rec.Start.Add(-stitch.Reach(true))):firstAfter(r.Records, rec.End)] {
		wanted := false
		for share := range held.Shares(held.Oldest, held.Newest.Add(1)) {
			wanted = wanted || windows[share.Window.UnixNano()/int64(held.Length)]
		}
		if !wanted || held.Model.Name == "" {
			continue
		}
		m, err := l.openModel(ctx, held.Model)
		if err != nil {
			return err
		}
		if err := regen.Callers(ctx, m, callees.Claims, callers); err != nil {
			return err
		}
	}
	return calls.Claimed(callees, callers)
}

// stageJoins returns host's Joins with more calls.
func (l *Ledger) stageJoins(ctx context.Context, c *change, host *Record, calls *sums.Joins) (*Record, error) {
	if old := host.Joins; old != nil {
		data, err := l.files.Get(ctx, old.Sums.Name)
		if errors.Is(err, store.ErrLost) {
			return nil, errors.Join(err, l.Repair(ctx, c.region, old.Sums.Name))
		}
		if err != nil {
			return nil, err
		}
		calls.Merge(sums.File{Data: data, IndexBytes: old.Sums.IndexBytes})
		c.deleteFile(old.Sums)
	}
	file, windows, err := calls.Finish(host.Start)
	if err != nil {
		return nil, err
	}
	shares := make([]model.WindowSummary, len(windows))
	for i, w := range windows {
		shares[i].Start = w
	}
	stored, op, err := l.stageFile(ctx, "joins", c.region, host.Start, file)
	joins := &Record{Start: host.Start, End: host.End, Length: host.Length, Sums: stored}
	joins.setShares(shares)
	c.ops = append(c.ops, op)
	return joins, err
}

// joinsFile returns the file of the calls that were joined while r was its region's newest record.
func (r *Record) joinsFile() File {
	if r.Joins == nil {
		return File{}
	}
	return r.Joins.Sums
}
