package ledger

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/sums"
	"tracefold/internal/model"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

// A call that a seal or a region's border cut has its callee in one model and
// its caller in another. For each region, the region's owner takes in every model's ends once, and
// files what they change in that region's sums on the record that is then its newest.

const (
	// One step takes in at most so many new models of each region, and no more once it has so many bytes of their ends.
	joinBatch      = 8
	joinBatchBytes = 8 << 20
	// A step looks so many times its reach away: from a new end to its caller, to that one's other callees, and to their other callers.
	joinHops = 3
)

// joinedUpTo says which of a region's calls have been joined. It has a time for each region. The region's models before
// its own time have been joined with each region's models before that region's time.
type joinedUpTo map[string]time.Time

// HasEnds reports whether the model has any span that may be joined with another model's.
func (r *Record) HasEnds() bool { return r.Sums.Callers+r.Sums.Callees > 0 || r.Withheld }

func (r *Record) endBytes() int64 { return r.Sums.Callers + r.Sums.Callees + r.Answers.Bytes }

// comingWith returns one of r's Records and the second models that came with it, whose ends are asked for and joined with its own.
func (r *Region) comingWith(rec *Record) []*Record {
	all := []*Record{rec}
	for _, second := range r.seconds {
		if !second.With.Before(rec.Start) && second.With.Before(rec.End) {
			all = append(all, second)
		}
	}
	return all
}

// unjoined returns the records of other from which r has cut calls to take in.
func (r *Region) unjoined(other *Region) (records []*Record) {
	var bytes int64
	for _, rec := range other.Records[firstAfter(other.Records, r.joined[other.Name]):] {
		if slices.ContainsFunc(other.comingWith(rec), (*Record).HasEnds) {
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
		if at := slices.IndexFunc(other.withheld, func(rec *Record) bool { return rec.LatestAnswer() > taken }); at >= 0 {
			todo = append(todo, other.withheld[at])
		}
	}
	if len(todo) == 0 {
		return other.Next, false
	}
	return clock.Earlier(todo[0].Start, todo[len(todo)-1].Start), true
}

// join takes a step of a region's joins, and reports whether there was any to take.
func (l *Ledger) join(ctx context.Context, r *Region, fence coord.Cond) (more bool, _ error) {
	if !l.Cached().dueJoin(r) {
		return false, nil
	}
	began := time.Now()
	l.awaitRound(ctx, r)
	defer l.takeTurn(ctx)()
	waited := time.Since(began)
	v, err := l.View(ctx)
	if err != nil || !v.dueJoin(v.Region(r.Name)) {
		return false, err
	}
	err = l.joinRegion(ctx, v, v.Region(r.Name), fence)
	if took := time.Since(began) - waited; err == nil && took >= time.Second {
		slog.Info("Joined calls", "region", r.Name, "waited", waited.Round(time.Millisecond), "took", took.Round(time.Millisecond))
	}
	return true, err
}

// awaitRound waits up to a quarter of a window for the deliveries and answers that are about to come. A window's calls are not
// whole without them, and one step for all costs far less than one for each. A region whose joins are behind does not wait.
func (l *Ledger) awaitRound(ctx context.Context, r *Region) {
	timeout := time.After(min(r.Length/4, answerWait))
	for v := l.Cached(); v.Region(r.Name) != nil && v.roundComing(v.Region(r.Name)); v = l.Cached() {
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
	if n := len(r.Records); n > 0 && r.Records[n-1].Lost == "" && r.Records[n-1].End.Equal(r.Next) {
		return r.Records[n-1]
	}
	return nil
}

func (v *View) dueJoin(r *Region) bool {
	return r != nil && r.joinsHost() != nil && slices.ContainsFunc(v.Regions, func(other *Region) bool { _, due := r.firstUnjoined(other); return due })
}

// nextJoined returns how far r's next step goes. It takes in no model from after r's own windows while earlier ones wait.
func (v *View) nextJoined(r *Region) joinedUpTo {
	all, earlier, backlog := joinedUpTo{}, joinedUpTo{}, joinedUpTo{}
	for _, other := range v.Regions {
		for _, rec := range r.unjoined(other) {
			if all[other.Name] = rec.End; !rec.End.After(r.Next) {
				earlier[other.Name] = rec.End
			}
			if rec.End.Before(r.Next) {
				backlog[other.Name] = rec.End
			}
		}
	}
	if len(backlog) > 0 {
		all = backlog
	} else if len(earlier) > 0 {
		all = earlier
	}
	next := joinedUpTo{}
	maps.Copy(next, r.joined)
	maps.Copy(next, all)
	return next
}

// firstNew returns the first window whose model a step of r up to next takes in, or r's newest if that is earlier.
func (v *View) firstNew(r *Region, next joinedUpTo) time.Time {
	first := r.Next.Add(-r.Length)
	for _, other := range v.Regions {
		if next[other.Name].After(r.joined[other.Name]) {
			first = clock.Earlier(first, r.turnOf(r.unjoined(other)[0]))
		}
	}
	return first
}

// turnOf returns the window of r with whose model one of any region is due.
func (r *Region) turnOf(rec *Record) time.Time {
	return Floor(clock.Later(rec.delivered(), r.First), r.Length)
}

func (l *Ledger) joinRegion(ctx context.Context, v *View, r *Region, fence coord.Cond) error {
	next := v.nextJoined(r)
	to := progress{next, map[string]uint32{}}
	for _, other := range v.Regions {
		to.taken[other.Name] = other.asked.Answers
	}
	found := &findings{parents: map[string]stagedFile{}, missed: v.missedWindows(r)}
	parties, filed := l.parties(ctx, v, r, to, found)
	joins, err := sums.Join(parties, filed, l.workspace.most)
	if err != nil {
		return ignoreReplaced(err)
	}
	taken := step{joins, joins.Portions(v.firstNew(r, next)), v.OnceJoined(r)}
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
		if host == nil || now.name != host.name || (*taken.on(now)).joinsFile() != (*taken.on(host)).joinsFile() {
			if staged, host, made = (change{region: r.Name}), now, *taken.on(now); !joins.Empty() {
				if made, err = l.stageStep(ctx, &staged, host, taken); err != nil {
					return err
				}
			}
		}
		step, changed := change{r.Name, slices.Clone(staged.ops)}, *now
		*taken.on(&changed), changed.Orphans = made, withOrphans(now.Orphans, joins.Orphans())
		changed.Progress = to.pack(now.Start)
		found.file(&step, latest, &changed)
		step.put(kindJoined, "", next)
		step.put(kindTaken, "", to.taken)
		step.put(kindWindow, now.name, &changed)
		if done, err := l.edit(ctx, latest, &step, latest.Horizon, fence, latest.sameHead()); done || err != nil {
			return err
		}
		if again, err := l.region(ctx, r.Name); err != nil || again.horizonRev == latest.horizonRev && again.headRev == latest.headRev {
			return err // it was the fence
		}
	}
}

// parties returns the models that a step of r may need, if it takes in those up to next, and what recovered blocks have of their joins.
// What comes of their claims goes into found, unless that is nil.
func (l *Ledger) parties(ctx context.Context, v *View, r *Region, next progress, found *findings) (parties []*sums.Party, _ []sums.Filed) {
	first, filed := r.Next, r.Horizon.Recovered.filed()
	for _, other := range v.Regions {
		if since, due := r.firstUnjoined(other); due {
			first = clock.Earlier(first, since)
		}
		for _, second := range other.seconds {
			if !second.With.Before(r.joined[other.Name]) {
				first = clock.Earlier(first, second.Start)
			}
		}
	}
	for _, other := range v.Regions {
		from, to := first.Add(-joinHops*r.reach()), next.joined[other.Name]
		own := other.Name == r.Name
		for _, rec := range slices.Concat(within(other.Records, from, to), within(other.seconds, from, to)) {
			if !rec.HasEnds() || !rec.delivered().Before(to) || own && rec.Length != r.Length {
				continue
			}
			p := &sums.Party{Start: rec.Start, Came: r.turnOf(rec), Reach: r.reach(), LastAnswer: min(rec.LatestAnswer(), next.taken[other.Name])}
			if rec.delivered().Before(r.joined[other.Name]) {
				p.FirstNew = r.taken[other.Name] + 1
			}
			p.Open = func() (sums.Boundaries, error) { return l.openAllEnds(ctx, other, rec) }
			if !own {
				p.Region = other.Name
			}
			p.Keep = func(window time.Time) bool {
				return r.Adds(rec, window) && !r.Horizon.Recovered.mayHaveJoins(rec, window)
			}
			p.Claimed = func(claims *sums.Claims) error {
				if own && found != nil && p.FirstNew == 0 && rec.Parents.Name == "" && !rec.second() {
					return l.claimedFirst(ctx, r, rec, claims, found)
				}
				_, err := l.claimed(ctx, other, rec, claims)
				return err
			}
			parties = append(parties, p)
			filed.add(p, other.Name, rec)
		}
	}
	return parties, filed.needed()
}

// ignoreReplaced drops the error of reading a file that an answer has just replaced. The next step reads the new one.
func ignoreReplaced(err error) error {
	if errors.Is(err, store.ErrNotFound) {
		return nil
	}
	return err
}

// stageJoins returns host's old Joins or Ahead, which may be nil, with more changes.
func (l *Ledger) stageJoins(ctx context.Context, c *change, host, old *Record, more *sums.Joins) (*Record, error) {
	c.deleteFile(old.joinsFile())
	return l.addJoins(ctx, c, host, old, more)
}

// addJoins is stageJoins, but keeps the old file.
func (l *Ledger) addJoins(ctx context.Context, c *change, host, old *Record, more *sums.Joins) (*Record, error) {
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
	}
	file, windows, err := more.Finish(host.Start, earlier)
	if err != nil {
		return nil, err
	}
	return l.stageJoinsFile(ctx, c, host, file, windows)
}

// stageJoinsFile stores a file of joins that has some windows, and returns its record.
func (l *Ledger) stageJoinsFile(ctx context.Context, c *change, host *Record, file sums.File, windows []time.Time) (*Record, error) {
	shares := make([]model.WindowSummary, len(windows))
	for i, w := range windows {
		shares[i].Start = w
	}
	stored, op, err := l.stageFile(ctx, "joins", c.region, host.Start, file)
	joins := &Record{Start: host.Start, End: host.End, Length: host.Length, Sums: stored, AppliedAt: l.filingTime(c.region)}
	joins.setShares(shares)
	c.ops = append(c.ops, op)
	return joins, err
}

// filingTime returns the AppliedAt of a region's next joins. A rule reads those that are later than any which it has seen, so it must not go back with the clock.
func (l *Ledger) filingTime(region string) time.Time {
	var last time.Time
	if r := l.Cached().Region(region); r != nil {
		for _, rec := range r.Records[firstAfter(r.Records, r.Next.Add(-partsLast)):] {
			if rec.Joins != nil {
				last = clock.Later(last, rec.Joins.AppliedAt)
			}
		}
	}
	return rising(last, l.Now())
}

// joinsFile returns the file of a record's Joins or Ahead, which may be nil.
func (r *Record) joinsFile() File {
	if r == nil {
		return File{}
	}
	return r.Sums
}
