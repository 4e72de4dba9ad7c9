package ledger

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/sums"
)

const (
	// knownFor is how long after a callee's last span the calls that it does not answer still count for it.
	knownFor = 24 * time.Hour
	// learnLimit is the longest that a model waits for what other sums say.
	learnLimit = 10 * time.Second
	// askLimit is the same for a query.
	askLimit = 2 * time.Second
)

// learning keeps a sums.Known in step with the ledger. Each node has its own, and makes it again when it starts.
type learning struct {
	turn chan struct{} // has one slot. It is held across reads, and waiting for a mutex would stop a simulation's clock
	sums.Known
	read  map[string]bool // the files that it has taken in
	tried atomic.Value    // the regions' ends when it last had nothing more that it could read
}

// Learn brings Known up to a query's view.
func (l *Ledger) Learn(ctx context.Context, v *View) {
	ctx, cancel := context.WithTimeout(inAHurry(ctx), askLimit)
	defer cancel()
	l.learn(ctx, v.Regions, false)
}

// Known returns what the sums of all regions have said of the services.
func (l *Ledger) Known() *sums.Known { return &l.learning.Known }

// memory returns what other sums say, for those of a region's model.
func (l *Ledger) memory(ctx context.Context, region string, start time.Time) sums.Memory {
	v := l.Cached()
	limited, cancel := context.WithTimeout(ctx, learnLimit)
	defer cancel()
	l.learn(limited, v.Regions, true)
	return sums.Memory{Known: l.Known(), Calls: l.latestCalls(ctx, v, v.Region(region), start)}
}

// latestCalls returns a sums.Memory's Calls for the joined windows before start. What cannot be read in time is left out.
func (l *Ledger) latestCalls(ctx context.Context, v *View, r *Region, start time.Time) func(string, func(*sums.Row)) {
	const reach, enough = 30, 4 // windows
	if r == nil || len(r.Records) == 0 {
		return nil
	}
	start = Floor(clock.Earlier(start, v.Joined(r)), r.Length)
	pieces := r.around(nil, start.Add(-reach*r.Length), start, r.Next.Add(1))
	var indexes sync.Map
	deadline := sync.OnceValue(func() time.Time { return time.Now().Add(learnLimit) })
	return func(service string, fn func(*sums.Row)) {
		ctx, cancel := context.WithDeadline(ctx, deadline())
		defer cancel()
		// A window's corrections are in its own record or a later one, so they are all read before its model's rows.
		for i, found := len(pieces)-1, 0; i >= 0 && found < enough && ctx.Err() == nil; i-- {
			p, had := &pieces[i], false
			x, ok := indexes.Load(i)
			if !ok {
				x, _ = l.sumsIndex(ctx, p.Sums)
				indexes.Store(i, x)
			}
			if index := x.(*sums.Index); index != nil && l.scanCalls(ctx, p, index, service, func(row *sums.Row) { had = true; fn(row) }) == nil && had && !p.OfJoins && !p.Record.second() {
				found++
			}
		}
	}
}

func (l *Ledger) scanCalls(ctx context.Context, p *Piece, x *sums.Index, service string, fn func(*sums.Row)) error {
	i, ok := x.Find(service)
	if !ok || x.Offset(sums.Calls, i) == x.Offset(sums.Calls, i+1) {
		return nil
	}
	block, err := l.ReadAt(ctx, p.Sums, x.Offset(sums.Calls, i), x.Offset(sums.Calls, i+1)-x.Offset(sums.Calls, i))
	if err != nil {
		return err
	}
	return x.Parts(sums.Calls, block)(func(rows []byte) error { return x.Scan(rows, new(sums.Row), p.Keep, fn) })
}

// learn takes in the regions' sums. A file that cannot be read is left for the next window, or a call with again set, as the next window's mostly says the same.
func (l *Ledger) learn(ctx context.Context, regions []*Region, again bool) {
	k, read := &l.learning, map[string]bool{}
	var ends []byte
	var newest time.Time
	for _, r := range regions {
		newest, ends = clock.Later(newest, r.Next), fmt.Appendln(ends, r.Name, r.Next.UnixMilli())
	}
	if !again && k.tried.Load() == string(ends) {
		return
	}
	select {
	case k.turn <- struct{}{}:
	case <-ctx.Done():
		return
	}
	defer func() { <-k.turn }()
	progress := false
	for _, r := range regions {
		pieces := r.hourlyPieces(Floor(clock.Later(newest.Add(-knownFor), r.First), time.Hour))
		for _, p := range slices.Backward(pieces) { // the newest say nearly all that the others do
			if read[p.Sums.Name] = k.read[p.Sums.Name]; read[p.Sums.Name] || ctx.Err() != nil {
				continue
			}
			err := l.learnFrom(ctx, r.Name, p.Sums)
			if read[p.Sums.Name], progress = err == nil, progress || err == nil; again && ignoreReplaced(err) != nil {
				slog.Warn("cannot read which services there are", "file", p.Sums.Name, "err", err)
			}
		}
	}
	if k.read = read; ctx.Err() == nil || !progress && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		k.tried.Store(string(ends))
	}
	k.Forget(newest.Add(-knownFor - time.Hour))
}

// hourlyPieces returns the sums from a time on, in files of an hour at most. A service counts as seen at the start of its file.
func (r *Region) hourlyPieces(from time.Time) []Piece {
	p := planner{Region: r}
	p.planLevel(1, from, r.Next)
	return r.around(p.covers, from, r.Next, r.Next.Add(1))
}

func (l *Ledger) sumsIndex(ctx context.Context, f File) (*sums.Index, error) {
	b, err := l.ReadAt(ctx, f, 0, int64(f.IndexBytes))
	if err != nil {
		return nil, err
	}
	return sums.ReadIndex(b)
}

func (l *Ledger) learnFrom(ctx context.Context, region string, f File) error {
	x, err := l.sumsIndex(ctx, f)
	if err != nil {
		return err
	}
	var table []byte
	if from, to := x.Offset(sums.Deployments, 0), x.Offset(sums.Deployments, x.Len()); from < to {
		if table, err = l.ReadAt(ctx, f, from, to-from); err != nil {
			return err
		}
	}
	return l.learning.Learn(region, x, table)
}
