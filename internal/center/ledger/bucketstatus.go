package ledger

import (
	"cmp"
	"context"
	"log/slog"
	"strings"
	"time"
	"unicode"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tracefold/internal/base/clock"
	"tracefold/internal/node/coord"
)

const bucketHealthKey = "bucket/health"

// snapshotTime is a vector so that a center without a bucket has no such series.
var snapshotTime = promauto.NewGaugeVec(prometheus.GaugeOpts{
	Name: "tracefold_center_bucket_snapshot_seconds", Help: "When the ledger was last copied to the bucket with all its files, in Unix time; 0 if it never was."}, nil)

// BucketStatus is how copying history to the bucket goes.
type BucketStatus struct {
	Node string `json:"node"` // that copies; empty if none has yet
	// Started is when a node first tried, and CopiedAt when the last complete snapshot was taken.
	Started  time.Time `json:"started,omitzero"`
	CopiedAt time.Time `json:"copied_at,omitzero"`
	// Late means that several snapshots should have been completed since.
	Late bool `json:"late"`
	// Error is why copying fails, which it has done since FailingSince.
	Error        string    `json:"error,omitempty"`
	FailingSince time.Time `json:"failing_since,omitzero"`
	// OtherHistory names the newest snapshot of a history that this center did not start from, whose files stay in the bucket.
	OtherHistory string `json:"other_history,omitempty"`
}

// BucketStatus returns nil if the center neither has a bucket nor needs one. It answers also while the ledger waits for the bucket.
func (l *Ledger) BucketStatus(ctx context.Context) (*BucketStatus, error) {
	if l.cfg.Bucket == nil && !l.Cached().NeedsBucket() {
		return nil, nil
	}
	s, err := l.bucketHealth(ctx)
	state, stateErr := l.bucketState(ctx)
	if err = cmp.Or(err, stateErr); err != nil {
		return nil, behind(err)
	}
	since := cmp.Or(state.Saved, s.Started, l.Now())
	if s.CopiedAt, s.Late = state.Saved, l.Now().Sub(since) > 3*l.cfg.uploadInterval(); l.cfg.Bucket == nil {
		s.Node, s.Error, s.FailingSince = l.cluster.Self().Name, errNoBucket.Error(), time.Time{}
	}
	return &s, nil
}

func (l *Ledger) bucketHealth(ctx context.Context) (s BucketStatus, _ error) {
	e, err := l.cluster.Get(ctx, bucketHealthKey)
	if err == nil && e.Value != nil {
		err = format.UnwrapJSON(e.Value, &s)
	}
	return s, err
}

// takeOver names this node in the status. A failure of the last node's stands until a round succeeds.
func (u *uploader) takeOver(ctx context.Context) {
	u.health, _ = u.bucketHealth(ctx) // or it starts anew
	next := u.health
	next.Node, next.Started = u.cluster.Self().Name, cmp.Or(next.Started, u.Now())
	u.saveHealth(ctx, next)
}

// report records the outcome of a round.
func (u *uploader) report(ctx context.Context, failure error) {
	next := BucketStatus{Node: u.cluster.Self().Name, Started: cmp.Or(u.health.Started, u.Now()), OtherHistory: u.otherHistory()}
	if failure != nil {
		const most = 1000 // part of it is the server's own text
		words := strings.FieldsFunc(failure.Error(), func(c rune) bool { return c == ' ' || !unicode.IsPrint(c) })
		text := strings.Join(words, " ")
		next.Error, next.FailingSince = strings.ToValidUTF8(text[:min(len(text), most)], ""), cmp.Or(u.health.FailingSince, u.Now())
		slog.Warn("Cannot copy history to the bucket", "error", next.Error)
	}
	u.saveHealth(ctx, next)
}

func (u *uploader) saveHealth(ctx context.Context, next BucketStatus) {
	if next == u.health {
		return
	}
	if done, _ := u.cluster.Txn(ctx, []coord.Cond{u.fence}, coord.Put(bucketHealthKey, format.WrapJSON(next))); done { // or the next round tries again
		u.health = next
	}
}

func (l *Ledger) publishSnapshotTime(ctx context.Context) {
	for wait := time.Duration(0); clock.Sleep(ctx, wait); wait = keepInterval / 2 {
		if state, err := l.bucketState(ctx); err == nil {
			snapshotTime.WithLabelValues().Set(float64(max(state.Saved.Unix(), 0)))
		}
	}
}
