package ledger

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/sums"
	"tracefold/internal/model"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

// A seal or a region's border can split a call, so that the caller is in one model and the callee in another. Each model
// lists such loose ends. A region's owner reads every model's ends once, and works out how they change that region's
// sums. It stores the changes on whichever of the region's records is then the newest.

const (
	// One step takes in at most so many new models of each region, and no more once it has so many bytes of their ends.
	joinBatch      = 8
	joinBatchBytes = 8 << 20
)

// joinedUpTo says which of a region's calls have been joined. It has a time for each region. The region's models before
// its own time have been joined with each region's models before that region's time.
type joinedUpTo map[string]time.Time

func (r *Record) endBytes() int64 {
	return r.keptEnds().Callers + r.keptEnds().Callees + r.Answers.Bytes
}

// unjoined returns the records of other from which r has split calls to take in.
func (r *Region) unjoined(other *Region) (records []*Record) {
	var bytes int64
	for _, rec := range other.Records[firstAfter(other.Records, r.joined[other.Name]):] {
		if rec.HasEnds() {
			if records, bytes = append(records, rec), bytes+rec.endBytes(); len(records) == joinBatch || bytes > joinBatchBytes {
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
		if at := slices.IndexFunc(other.withheld, func(rec *Record) bool { return rec.lastAnswer() > taken }); at >= 0 {
			todo = append(todo, other.withheld[at])
		}
	}
	if len(todo) == 0 {
		return other.Next, false
	}
	return clock.Earlier(todo[0].Start, todo[len(todo)-1].Start), true
}

// join takes a step of a region's joins, and reports whether there was any to take.
func (l *Ledger) join(ctx context.Context, region string, fence coord.Cond) (more bool, _ error) {
	if v := l.Cached(); !v.dueJoin(v.Region(region)) {
		return false, nil
	}
	l.awaitRound(ctx, region)
	defer l.takeTurn(ctx)()
	v, err := l.View(ctx)
	if err != nil || !v.dueJoin(v.Region(region)) {
		return false, err
	}
	return true, l.joinRegion(ctx, v, v.Region(region), fence)
}

// awaitRound waits up to a quarter of a window for the deliveries and answers that are about to come. A window's calls are not
// whole without them, and one step for all costs far less than one for each. A region whose joins are behind does not wait.
func (l *Ledger) awaitRound(ctx context.Context, region string) {
	v := l.Cached()
	timeout := time.After(min(v.Region(region).Length/4, answerWait))
	for ; v.Region(region) != nil && v.roundComing(v.Region(region)); v = l.Cached() {
		select {
		case <-v.replaced:
		case <-timeout:
			return
		case <-ctx.Done():
			return
		}
	}
}

func (v *View) roundComing(r *Region) (coming bool) {
	for _, other := range v.Regions {
		if models := r.unjoined(other); len(models) > 0 && models[0].End.Before(other.Next) {
			return false
		}
		_, due := v.unanswered(other)
		coming = coming || due && other.inTouch()
	}
	return coming
}

// joinsHost returns the record that takes the region's joins now, if any. Blocks have those of all earlier ones.
func (r *Region) joinsHost() *Record {
	if n := len(r.Records); n > 0 && r.Records[n-1].Lost == "" && r.Records[n-1].End.Equal(r.Next) && !r.asked.recovering(r.Records[n-1].Start) {
		return r.Records[n-1]
	}
	return nil
}

func (v *View) dueJoin(r *Region) bool {
	return r != nil && r.joinsHost() != nil && slices.ContainsFunc(v.Regions, func(other *Region) bool { _, due := r.firstUnjoined(other); return due })
}

// nextJoined returns how far r's next step goes. It takes in no model from after r's own windows while earlier ones wait.
// If none does, ahead is the end of the last model that r then has taken in.
func (v *View) nextJoined(r *Region) (next joinedUpTo, ahead time.Time) {
	all, earlier := joinedUpTo{}, joinedUpTo{}
	for _, other := range v.Regions {
		for _, rec := range r.unjoined(other) {
			if all[other.Name] = rec.End; !rec.End.After(r.Next) {
				earlier[other.Name] = rec.End
			}
		}
	}
	next = joinedUpTo{}
	if maps.Copy(next, r.joined); len(earlier) > 0 {
		maps.Copy(next, earlier)
		return next, ahead
	}
	maps.Copy(next, all)
	for _, end := range next {
		ahead = clock.Later(ahead, end)
	}
	return next, ahead
}

// joinsOf returns the field of the record host in which a step of joins is stored. Joining a call between regions adds it
// in one region, and takes back a guess at it in the other. Alert rules read data by its delivery, so both changes must
// count with the same window, whichever region delivers that first.
func joinsOf(host *Record, ahead time.Time) **Record {
	if ahead.After(host.End) && !ahead.After(host.End.Add(host.Length)) {
		return &host.Ahead
	}
	return &host.Joins
}

func (l *Ledger) joinRegion(ctx context.Context, v *View, r *Region, fence coord.Cond) error {
	next, ahead := v.nextJoined(r)
	taken := map[string]uint32{}
	for _, other := range v.Regions {
		taken[other.Name] = other.asked.Answers
	}
	found := &findings{parents: map[string]stagedFile{}, missed: v.missedWindows(r)}
	joins, err := sums.Join(l.parties(ctx, v, r, next, found))
	if err != nil {
		return ignoreReplaced(err)
	}
	// The step stands whatever came meanwhile, unless another owner's did. It goes on the record that is the newest by now.
	var staged change
	var host, made *Record
	for {
		latest, err := l.region(ctx, r.Name)
		if err != nil {
			return err
		}
		now := latest.joinsHost()
		if now == nil || !maps.EqualFunc(latest.joined, r.joined, time.Time.Equal) || !maps.Equal(latest.taken, r.taken) {
			return nil
		}
		if host == nil || now.name != host.name || (*joinsOf(now, ahead)).joinsFile() != (*joinsOf(host, ahead)).joinsFile() {
			if staged, host, made = (change{region: r.Name}), now, *joinsOf(now, ahead); !joins.Empty() {
				if made, err = l.stageJoins(ctx, &staged, host, made, joins); err != nil {
					return err
				}
			}
		}
		step, changed := change{r.Name, slices.Clone(staged.ops)}, *now
		*joinsOf(&changed, ahead), changed.Orphans = made, withOrphans(now.Orphans, joins.Orphans())
		found.file(&step, latest, &changed)
		step.put(kindJoined, "", next)
		step.put(kindTaken, "", taken)
		step.put(kindWindow, now.name, &changed)
		if done, err := l.edit(ctx, latest, &step, latest.Horizon, fence, latest.sameHead()); done || err != nil {
			return err
		}
		if again, err := l.region(ctx, r.Name); err != nil || again.horizonRev == latest.horizonRev && again.headRev == latest.headRev {
			return err // it was the fence
		}
	}
}

// parties returns the models that a step of r may need, if it takes in those up to next. What comes of their claims goes into found.
func (l *Ledger) parties(ctx context.Context, v *View, r *Region, next joinedUpTo, found *findings) (parties []*sums.Party) {
	first := r.Next
	for _, other := range v.Regions {
		if since, due := r.firstUnjoined(other); due {
			first = clock.Earlier(first, since)
		}
	}
	for _, other := range v.Regions {
		for _, rec := range within(other.Records, first.Add(-joinHops*r.reach()), next[other.Name]) {
			if !rec.HasEnds() || other == r && rec.Length != r.Length {
				continue
			}
			p := &sums.Party{Start: rec.Start, Reach: r.reach(), LastAnswer: rec.lastAnswer()}
			if !rec.End.After(r.joined[other.Name]) {
				p.FirstNew = r.taken[other.Name] + 1
			}
			p.Open = func() (sums.Boundaries, error) { return l.openCuts(ctx, rec) }
			if other != r {
				p.Region = other.Name
			}
			p.Keep = func(window time.Time) bool {
				return !r.Apart(rec.Start, window) && !r.asked.recovered(rec.Start, window)
			}
			p.Claimed = func(claims *sums.Claims) error {
				if other == r && p.FirstNew == 0 && rec.Parents.Name == "" {
					return l.claimedFirst(ctx, r, rec, claims, found)
				}
				_, err := l.claimed(ctx, other, rec, claims)
				return err
			}
			parties = append(parties, p)
		}
	}
	return parties
}

// ignoreReplaced drops the error of reading a file that an answer has just replaced. The next step reads the new one.
func ignoreReplaced(err error) error {
	if errors.Is(err, store.ErrNotFound) {
		return nil
	}
	return err
}

// openCuts opens all of a record's lists of ends. They read under ctx.
func (l *Ledger) openCuts(ctx context.Context, rec *Record) (c sums.Boundaries, err error) {
	if c.Callees, err = l.openCallees(ctx, rec); err != nil {
		return c, err
	}
	if c.Callers, err = l.openEnds(ctx, rec, false); err != nil {
		return c, err
	}
	for _, a := range rec.answered() {
		c.LastAnswers = append(c.LastAnswers, a.LastAnswer)
	}
	c.Answers, _, err = l.openAnswers(ctx, rec)
	return c, err
}

func (l *Ledger) openCallees(ctx context.Context, rec *Record) (*sums.Ends, error) {
	return l.openEnds(ctx, rec, true)
}

// openEnds opens a record's list of callees or of callers. Its file ends with the two, in that order.
func (l *Ledger) openEnds(ctx context.Context, rec *Record, callees bool) (*sums.Ends, error) {
	f := rec.keptEnds()
	start, size := f.Bytes-f.Callers, f.Callers
	if callees {
		start, size = start-f.Callees, f.Callees
	}
	within := func(read sums.ReadFunc) sums.ReadFunc {
		return func(offset, n int64) ([]byte, error) { return read(start+offset, n) }
	}
	list, err := sums.OpenEnds(size, within(l.keyReader(ctx, rec.Start, f)), callees, rec.Start)
	if err == nil {
		list.ReadEntriesWith(within(l.reader(ctx, f)))
	}
	return list, err
}

func (l *Ledger) readPools(ctx context.Context, rec *Record) ([]byte, error) {
	f := rec.keptEnds()
	if f.Pools == 0 {
		return nil, nil
	}
	return l.files.ReadAt(ctx, f.Name, f.Bytes-f.Callers-f.Callees-f.Pools, f.Pools)
}

// stageJoins returns host's old Joins or Ahead, which may be nil, with more changes.
func (l *Ledger) stageJoins(ctx context.Context, c *change, host, old *Record, more *sums.Joins) (*Record, error) {
	var earlier sums.File
	if old != nil {
		data, err := l.files.Get(ctx, old.Sums.Name)
		if errors.Is(err, store.ErrLost) {
			return nil, errors.Join(err, l.Repair(ctx, c.region, old.Sums.Name))
		}
		if err != nil {
			return nil, err
		}
		earlier = sums.File{Data: data, IndexBytes: old.Sums.IndexBytes}
		c.deleteFile(old.Sums)
	}
	file, windows, err := more.Finish(host.Start, earlier)
	if err != nil {
		return nil, err
	}
	shares := make([]model.WindowSummary, len(windows))
	for i, w := range windows {
		shares[i].Start = w
	}
	stored, ref, err := l.stageLabelled(ctx, joinsKind, besideLabel(c.region, &Record{Start: host.Start, Length: host.Length, Hash: host.Hash}), file)
	joins := &Record{Start: host.Start, End: host.End, Length: host.Length, Sums: stored, AppliedAt: l.Now()}
	joins.setShares(shares)
	c.ops = append(c.ops, ref.Op())
	return joins, err
}

// joinsFile returns the file of a record's Joins or Ahead, which may be nil.
func (r *Record) joinsFile() File {
	if r == nil {
		return File{}
	}
	return r.Sums
}
