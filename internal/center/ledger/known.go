package ledger

import (
	"context"
	"log/slog"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/sums"
)

const (
	// knownFor is how long after a callee's last span the calls that it does not answer still count for it.
	knownFor = 24 * time.Hour
	// learnLimit is the longest that a model waits for what other sums say.
	learnLimit = 10 * time.Second
)

// learning keeps a sums.Known in step with the ledger. Each node has its own, and makes it again when it starts.
type learning struct {
	turn chan struct{} // has one slot. It is held across reads, and waiting for a mutex would stop a simulation's clock
	sums.Known
	read map[string]bool // the files that it has taken in
}

// learn returns what the sums of all regions say of the services. A file that cannot be read is left for the next call, as the next window's mostly says the same.
func (l *Ledger) learn(ctx context.Context) *sums.Known {
	ctx, cancel := context.WithTimeout(ctx, learnLimit)
	defer cancel()
	k, read := &l.learning, map[string]bool{}
	k.turn <- struct{}{}
	defer func() { <-k.turn }()
	var newest time.Time
	regions := l.Cached().Regions
	for _, r := range regions {
		newest = clock.Later(newest, r.Next)
	}
	for _, r := range regions {
		for _, p := range r.JoinedPieces(Floor(clock.Later(newest.Add(-knownFor), r.First), time.Hour), r.Next, 0) {
			if read[p.Sums.Name] = k.read[p.Sums.Name]; read[p.Sums.Name] || ctx.Err() != nil {
				continue
			}
			err := l.learnFrom(ctx, r.Name, p.Sums)
			if read[p.Sums.Name] = err == nil; ignoreReplaced(err) != nil {
				slog.Warn("cannot read which services there are", "file", p.Sums.Name, "err", err)
			}
		}
	}
	k.read = read
	k.Forget(newest.Add(-knownFor - time.Hour))
	return &k.Known
}

func (l *Ledger) sumsIndex(ctx context.Context, f File) (*sums.Index, error) {
	b, err := l.files.ReadAt(ctx, f.Name, 0, int64(f.IndexBytes))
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
		if table, err = l.files.ReadAt(ctx, f.Name, from, to-from); err != nil {
			return err
		}
	}
	return l.learning.Learn(region, x, table)
}
