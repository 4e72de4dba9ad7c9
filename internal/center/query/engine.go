// Package query answers questions about what the center holds. Every interface, from PromQL to the web pages, reads
// through its Engine. Counts and percentiles come from the sums (sums.go), traces are regenerated from the models
// (traces.go), and profiles and attribute values have their own files.
//
// # Invariants
//
//   - Every answer comes from one snapshot of the ledger, which is no older than the call. A node that cannot be sure of
//     that returns an error.
//   - Every answer comes with its marks, which say what it lacks (marks.go). A window that is missing never counts as
//     zero.
//   - A query that passes its limits of time or memory fails, and is never cut short in silence (usage.go).
//
// The engine stores nothing. Its caches and running sums are in memory, and are made from files that never change. A
// restart costs only the time to fill them again.
package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/base/clock"
	"tracefold/internal/center/ledger"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

// The errors that are the caller's to fix. Others match ledger.ErrUnavailable
// if another node or a later try may answer.
var (
	ErrInvalid  = errors.New("invalid query")
	ErrLimit    = errors.New("the query is too large")
	ErrNotFound = errors.New("not found")
)

// Limits bound one node's queries. A zero field means its default.
type Limits struct {
	Time        time.Duration // of one query, but for an export; 30 s
	MemoryBytes int64         // of one query; 512 MiB
	CacheBytes  int64         // shared by all; 768 MiB
}

// Engine answers queries. It is safe for concurrent use.
type Engine struct {
	ledger *ledger.Ledger
	files  *store.Store
	limits Limits

	sums, models, answers, remembered *cache
	smallReads, largeReads            chan struct{} // see reading
	turns                             turns
	running                           runningSums
	wide, narrow                      chan struct{} // a slot for each query that admit lets in
	exports                           chan struct{} // and for each export, which may last for hours
	exportWanted                      chan struct{} // see exportTurn
	wideProfile                       chan struct{} // and one for a profile of all services, which may take all of a query's memory
	heavy                             background.Queue
	taken                             atomic.Int64 // memory, by all queries
}

// Now returns the center's time, which all its nodes share.
func (e *Engine) Now() time.Time { return e.ledger.Now() }

// New returns an engine on a running ledger and its store.
func New(l *ledger.Ledger, files *store.Store, limits Limits) *Engine {
	limits.Time = cmp.Or(limits.Time, 30*time.Second)
	limits.MemoryBytes = cmp.Or(limits.MemoryBytes, 512<<20)
	limits.CacheBytes = cmp.Or(limits.CacheBytes, 768<<20)
	part, cores := limits.CacheBytes/16, max(background.Cores(), 4)
	e := &Engine{
		ledger: l, files: files, limits: limits,
		sums: newCache(3 * part), models: newCache(6 * part), answers: newCache(2 * part), remembered: newCache(3 * part), running: runningSums{limit: 2 * part},
		smallReads: make(chan struct{}, cores), largeReads: make(chan struct{}, cores), turns: turns{cores: background.Cores(), applying: l.Applying, behind: l.Behind},
		wide: make(chan struct{}, cores), narrow: make(chan struct{}, 4*cores), exports: make(chan struct{}, maxExports),
		exportWanted: make(chan struct{}), wideProfile: make(chan struct{}, 1), heavy: background.NewQueue(background.Cores()),
	}
	e.answers.version, e.remembered.version = e.droppedVersion, e.droppedVersion
	return e
}

// SumsVersion returns ledger.View.SumsVersion as this node last saw it, the longest window of any region,
// and a channel that is closed when either may have changed. It asks no other node.
func (e *Engine) SumsVersion() (version string, window time.Duration, changed <-chan struct{}) {
	v := e.ledger.Cached()
	for _, r := range v.Regions {
		window = max(window, r.Length)
	}
	return v.SumsVersion(), window, v.Replaced()
}

// Applying reports whether the node is summing any model.
func (e *Engine) Applying() bool { return e.ledger.Applying() }

// ShortFiles returns how many of the center's stored files lack a copy.
func (e *Engine) ShortFiles() int { return e.files.Short() }

// Upgrade returns the center's group version and its nodes' builds.
func (e *Engine) Upgrade() coord.Upgrade { return e.ledger.Upgrade() }

// Filter selects data. A zero field does not filter.
type Filter struct {
	// From and To select the windows that overlap [From, To), whole.
	From, To time.Time
	Regions  []string
	Service  string
	// Dimensions is values that a span's row must have. An empty one selects the rows without that key.
	Dimensions map[string]string
	// Kind is one of KindNames, or Served.
	Kind string
	// WithoutLost leaves out the spans that came late or early for lost windows, as a rate leaves out those windows' time.
	WithoutLost bool
}

func (f Filter) scope(r *ledger.Region, from, to time.Time) scope {
	if f.WithoutLost {
		r = r.WithoutLost()
	}
	return scope{r, from, to}
}

// The bounds of an open range.
var beginning, end = time.Unix(0, 0).UTC(), time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC)

// scope is one region's part of a filter, in whole windows.
type scope struct {
	*ledger.Region
	from, to time.Time
}

// selection is a filter applied to one moment of the ledger.
type selection struct {
	Filter
	view   *ledger.View
	scopes []scope
	usage
}

type snapshotKey struct{}

// OneSnapshot returns a context whose queries share a moment of the ledger, no earlier than
// the first of them. Making sure of one takes a round trip to the node's peers.
func OneSnapshot(ctx context.Context) context.Context {
	return context.WithValue(withEffort(ctx), snapshotKey{}, new(atomic.Pointer[ledger.View]))
}

func snapshot(ctx context.Context) *atomic.Pointer[ledger.View] {
	if shared, ok := ctx.Value(snapshotKey{}).(*atomic.Pointer[ledger.View]); ok {
		return shared
	}
	return new(atomic.Pointer[ledger.View])
}

func (e *Engine) latest(ctx context.Context) (v *ledger.View, err error) {
	if v = snapshot(ctx).Load(); v != nil {
		return v, nil
	}
	if v, err = e.ledger.View(ctx); err == nil {
		snapshot(ctx).Store(v)
	}
	return v, err
}

func (e *Engine) selection(ctx context.Context, f Filter) (*selection, error) {
	if !f.To.IsZero() && f.To.Before(f.From) {
		return nil, fmt.Errorf("%w: the range ends at %s, before its start at %s", ErrInvalid, f.To.Format(time.RFC3339), f.From.Format(time.RFC3339))
	}
	if f.Kind != "" && !IsKind(f.Kind) {
		return nil, fmt.Errorf("%w: kind must be %s or %s", ErrInvalid, strings.Join(KindNames, ", "), Served)
	}
	v, err := e.latest(ctx)
	if err != nil {
		return nil, err
	}
	s := &selection{Filter: f, view: v, usage: usage{engine: e}}
	from, to := clamp(f.From), end
	if !f.To.IsZero() {
		to = clamp(f.To)
	}
	for _, r := range v.Regions {
		if len(f.Regions) == 0 || slices.Contains(f.Regions, r.Name) {
			from, to := r.Align(from, to)
			s.scopes = append(s.scopes, f.scope(r, from, to))
		}
	}
	return s, nil
}

func clamp(t time.Time) time.Time { return clock.Later(beginning, clock.Earlier(t, end)).UTC() }

// fileError is a failure to read one of a region's files.
type fileError struct {
	region, name string
	err          error
}

func (e *fileError) Error() string { return fmt.Sprintf("read %s: %v", e.name, e.err) }

func (e *fileError) Unwrap() error { return e.err }

// read returns part of a region's file.
func (e *Engine) read(ctx context.Context, region string, f ledger.File, offset, n int64) ([]byte, error) {
	b, err := e.ledger.ReadAt(ctx, f, offset, n)
	if err == nil && int64(len(b)) != n {
		err = fmt.Errorf("it ends before byte %d", offset+n)
	}
	if err != nil {
		return nil, &fileError{region, f.Name, err}
	}
	return b, nil
}

// maxTries is how often a query starts again because its files were replaced.
const maxTries = 8

// run calls fn on the latest selection, within the time limit.
func run[T any](ctx context.Context, e *Engine, f Filter, fn func(context.Context, *selection) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeoutCause(withEffort(ctx), e.limits.Time,
		fmt.Errorf("%w: it ran for over %s; ask for a shorter range, or one service or region", ErrLimit, e.limits.Time))
	defer cancel()
	for try := 1; ; try++ {
		var result T
		s, err := e.selection(ctx, f)
		if err == nil {
			func() {
				defer s.release()
				result, err = fn(ctx, s)
			}()
		}
		if err == nil {
			return result, nil
		}
		if again, err := e.recover(ctx, err); !again || try == maxTries {
			return *new(T), err
		}
		snapshot(ctx).Store(nil)
	}
}

// recover reports whether a newer ledger would do without the file that failed,
// and returns the error to show otherwise.
func (e *Engine) recover(ctx context.Context, err error) (again bool, _ error) {
	if ctx.Err() != nil {
		return false, context.Cause(ctx)
	}
	var file *fileError
	if !errors.As(err, &file) {
		return false, err
	}
	again = errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrLost) && e.ledger.Repair(ctx, file.region, file.name) == nil
	return again, fmt.Errorf("%w: %w", ledger.ErrUnavailable, err)
}
