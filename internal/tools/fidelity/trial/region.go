package trial

import (
	"context"
	"runtime"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"tracefold/internal/model"
	"tracefold/internal/model/stacks"
	"tracefold/internal/span"
	"tracefold/internal/tools/workload"
)

// regionFit plays one region's shards and seals.
type regionFit struct {
	*run
	region             int
	shards             []*shard
	files, spanIndexes [][]byte
	spans, profiles    atomic.Int64
}

type shard struct {
	g    *workload.Generator   // of this shard's share of the traces
	late map[int64][]latePiece // by the window whose seal takes them

	mu     sync.Mutex
	fitter *model.Fitter
}

type latePiece struct {
	id    span.TraceID
	spans []span.Span
}

func (r *run) fitAll(ctx context.Context, result *Result) ([]*regionFit, error) {
	var regions []*regionFit
	for region := range r.g.Config().Regions {
		regions = append(regions, &regionFit{run: r, region: region})
	}
	for part := range r.Shards {
		traffic := r.Traffic
		traffic.Part, traffic.Parts = part, r.Shards
		g := workload.New(traffic)
		for _, f := range regions {
			f.shards = append(f.shards, &shard{g: g, late: map[int64][]latePiece{}})
		}
	}
	defer watchHeap(&result.FitHeapBytes)()
	group, ctx := errgroup.WithContext(ctx)
	for _, f := range regions {
		group.Go(func() error { return f.fit(ctx) })
	}
	return regions, group.Wait()
}

// watchHeap keeps in peak how far the live heap has grown at most, until stop is called.
func watchHeap(peak *uint64) (stop func()) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	runtime.GC()
	metrics.Read(live)
	before, done := live[0].Value.Uint64(), make(chan struct{})
	var wg sync.WaitGroup
	wg.Go(func() {
		for tick := time.Tick(50 * time.Millisecond); ; {
			select {
			case <-tick:
				metrics.Read(live)
				*peak = max(*peak+before, live[0].Value.Uint64()) - before
			case <-done:
				return
			}
		}
	})
	return func() { close(done); wg.Wait() }
}

func (f *regionFit) fit(ctx context.Context) error {
	for _, s := range f.shards {
		s.fitter = model.NewFitter(f.Model)
	}
	var link model.Link
	hasLate := func(s *shard) bool { return len(s.late) > 0 }
	for window := f.first; window < f.end() || slices.ContainsFunc(f.shards, hasLate); window++ {
		if err := f.addWindow(ctx, window); err != nil {
			return err
		}
		var parts [][model.Ranges][]byte
		for _, s := range f.shards {
			sealed := s.fitter
			s.fitter = sealed.Next()
			parts = append(parts, sealed.Seal())
		}
		file, spanIndex, err := link.Finish(f.Model, model.LinkBudget(f.LinkRate, f.Model.Window), parts...)
		if err != nil {
			return err
		}
		f.files, f.spanIndexes = append(f.files, file), append(f.spanIndexes, spanIndex)
	}
	f.shards = nil
	return nil
}

func (f *regionFit) addWindow(ctx context.Context, window int64) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, s := range f.shards {
		group.Go(func() error { return f.addTraces(ctx, s, window) })
	}
	for p := range f.g.Profiles(f.region, f.time(window), f.time(window+1)) {
		if f.NoProfiles || window >= f.end() || ctx.Err() != nil {
			break
		}
		group.Go(func() error { return f.addProfile(p) })
	}
	return group.Wait()
}

func (f *regionFit) addTraces(ctx context.Context, s *shard, window int64) error {
	add := func(id span.TraceID, spans []span.Span) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.fitter.AddTrace(id, spans)
		f.spans.Add(int64(len(spans)))
	}
	for _, p := range s.late[window] {
		add(p.id, p.spans)
	}
	delete(s.late, window)
	if f.NoTraces || window >= f.end() {
		return nil
	}
	c := cutter{window: int64(f.Model.Window)}
	var spans []span.Span
	for t := range s.g.Traces(f.region, f.time(window), f.time(window+1)) {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		for _, p := range c.cut(t, window) {
			spans = spans[:0]
			for _, a := range p.spans {
				spans = append(spans, t.Spans[a.span])
			}
			if p.model == window {
				add(t.ID, spans)
			} else {
				s.late[p.model] = append(s.late[p.model], latePiece{t.ID, (&workload.Trace{Spans: spans}).Clone().Spans})
			}
		}
	}
	return nil
}

func (f *regionFit) addProfile(p *workload.Profile) error {
	pprof, _, _ := p.Append(nil)
	c, err := stacks.Compact(pprof, stacks.Meta{Labels: p.Labels})
	if err != nil {
		return err
	}
	f.profiles.Add(1)
	s := f.shards[xxh3.HashString(c.Service)%uint64(len(f.shards))]
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.fitter.AddProfile(c.Body, p.End.UnixNano())
}
