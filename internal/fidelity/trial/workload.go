package trial

import (
	"bytes"
	"context"
	"fmt"
	"runtime"
	"runtime/metrics"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"tracefold/internal/fidelity"
	"tracefold/internal/model"
	"tracefold/internal/model/stacks"
	"tracefold/internal/regen"
	"tracefold/internal/span"
	"tracefold/internal/workload"
)

// Workload is a trial on generated traffic.
type Workload struct {
	Traffic  workload.Config
	Model    model.Config // Window must be set
	LinkRate int64        // in bits a second
	Windows  int          // of traffic; late spans may add models after them
	Shards   int          // in each region

	NoTraces, NoProfiles bool
	SizeOnly             bool // fit, but do not regenerate or compare
}

// run is a Workload trial under way.
type run struct {
	Workload
	g     *workload.Generator
	first int64 // the number of the first window
}

// start is when every workload starts, give or take a window.
var start = time.Date(2026, time.March, 2, 12, 0, 0, 0, time.UTC)

func (r *run) time(window int64) time.Time { return time.Unix(0, window*int64(r.Model.Window)) }
func (r *run) end() int64                  { return r.first + int64(r.Windows) }
func regionName(region int) string         { return fmt.Sprint("r", region+1) }

// Run fits the workload as a cluster would, regenerates it and compares. The
// traffic is generated once for each of those, and never held.
func (w Workload) Run(ctx context.Context) (*Result, error) {
	if err := w.Traffic.Validate(); err != nil {
		return nil, err
	}
	r := &run{w, workload.New(w.Traffic), start.UnixNano() / int64(w.Model.Window)}
	r.Model.CrossRegion = true // as on an edge, which cannot know that its region is alone
	result, flagged := &Result{Window: w.Model.Window, LinkRate: w.LinkRate}, map[string]float64{}
	regions, err := r.fitAll(ctx, result)
	if err != nil {
		return nil, err
	}
	models := make([][]*model.Model, len(regions))
	for region, f := range regions {
		var previous []byte
		for _, file := range f.files {
			m, err := model.Open(file)
			if err != nil {
				return nil, err
			}
			result.describe(regionName(region), m, len(file), len(model.Diff(previous, file)), flagged)
			models[region], previous = append(models[region], m), file
		}
		result.Spans, result.Profiles = result.Spans+f.spans, result.Profiles+f.profiles
	}
	if w.SizeOnly {
		result.Pass, result.FlaggedServices = true, len(flagged)
		return result, nil
	}
	sent := r.g.Measure(start, 5*time.Second)
	var linkBytes float64
	for _, m := range result.Models {
		linkBytes += float64(m.LinkBytes)
	}
	result.match(linkBytes, sent.GzipBytes*float64(result.Spans)+float64(sent.ProfileBytes)*float64(result.Profiles))
	return result, r.compare(ctx, result, models, flagged)
}

func (r *run) fitAll(ctx context.Context, result *Result) ([]*regionFit, error) {
	stop := watchHeap(&result.FitHeapBytes)
	defer stop()
	group, ctx := errgroup.WithContext(ctx)
	var regions []*regionFit
	for region := range r.g.Config().Regions {
		f := &regionFit{run: r, region: region, late: map[int64][]latePiece{}}
		for range r.Shards {
			f.shards = append(f.shards, model.NewFitter(r.Model))
		}
		regions = append(regions, f)
		group.Go(func() error { return f.fit(ctx) })
	}
	return regions, group.Wait()
}

// watchHeap keeps the largest live heap in peak, until stop is called.
func watchHeap(peak *uint64) (stop func()) {
	done := make(chan struct{})
	var wg sync.WaitGroup
	wg.Go(func() {
		live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		for tick := time.Tick(50 * time.Millisecond); ; {
			metrics.Read(live)
			*peak = max(*peak, live[0].Value.Uint64())
			select {
			case <-tick:
			case <-done:
				return
			}
		}
	})
	return func() { close(done); wg.Wait() }
}

// regionFit plays one region's shards and seals.
type regionFit struct {
	*run
	region          int
	mu              sync.Mutex // guards shards and profiles
	shards          []*model.Fitter
	late            map[int64][]latePiece // by the window whose seal takes them
	files           [][]byte
	spans, profiles int64
}

type latePiece struct {
	id    span.TraceID
	spans []span.Span
}

func (f *regionFit) fit(ctx context.Context) error {
	for window := f.first; window < f.end() || len(f.late) > 0; window++ {
		for _, p := range f.late[window] {
			f.addTrace(p.id, p.spans)
		}
		delete(f.late, window)
		if window < f.end() {
			if err := f.addWindow(ctx, window); err != nil {
				return err
			}
		}
		var parts [][model.Ranges][]byte
		for i, shard := range f.shards {
			f.shards[i] = shard.Next()
			parts = append(parts, shard.Seal())
		}
		file, err := model.Finish(f.Model, model.LinkBudget(f.LinkRate, f.Model.Window), parts...)
		if err != nil {
			return err
		}
		f.files = append(f.files, file)
	}
	f.shards = nil
	return nil
}

func (f *regionFit) addWindow(ctx context.Context, window int64) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0) + 1)
	if !f.NoTraces {
		group.Go(func() error { return f.addTraces(ctx, window) })
	}
	for p := range f.g.Profiles(f.region, f.time(window), f.time(window+1)) {
		if f.NoProfiles || ctx.Err() != nil {
			break
		}
		group.Go(func() error { return f.addProfile(p) })
	}
	return group.Wait()
}

func (f *regionFit) addTraces(ctx context.Context, window int64) error {
	c := cutter{window: int64(f.Model.Window)}
	var spans []span.Span
	for t := range f.g.Traces(f.region, f.time(window), f.time(window+1)) {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		for _, p := range c.cut(t, window) {
			spans = spans[:0]
			for _, a := range p.spans {
				spans = append(spans, t.Spans[a.span])
			}
			if p.model == window {
				f.addTrace(t.ID, spans)
				continue
			}
			kept := slices.Clone(spans)
			for i := range kept {
				kept[i].Attrs = slices.Clone(kept[i].Attrs)
			}
			f.late[p.model] = append(f.late[p.model], latePiece{t.ID, kept})
		}
	}
	return nil
}

func (f *regionFit) addTrace(id span.TraceID, spans []span.Span) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.shards[xxh3.Hash(id[:])%uint64(len(f.shards))].AddTrace(id, spans)
	f.spans += int64(len(spans))
}

func (f *regionFit) addProfile(p *workload.Profile) error {
	var pprof bytes.Buffer
	if err := p.Build().WriteUncompressed(&pprof); err != nil {
		return err
	}
	c, err := stacks.Compact(pprof.Bytes(), stacks.Meta{Labels: p.Labels})
	if err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.profiles++
	return f.shards[xxh3.HashString(c.Service)%uint64(len(f.shards))].AddProfile(c.Body, p.End.UnixNano())
}

func (r *run) compare(ctx context.Context, result *Result, models [][]*model.Model, flagged map[string]float64) error {
	o := fidelity.Options{Window: r.Model.Window}
	for _, c := range r.g.Causes() {
		o.Causes = append(o.Causes, fidelity.Cause{Service: c.Service, Key: c.Key, Value: c.Value})
	}
	c := newContest(result, o, flagged)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0) + 2)
	if !r.NoTraces {
		group.Go(func() error { return r.tallyReal(ctx, c) })
		group.Go(func() error { return r.tallyRegenerated(ctx, c, models) })
	}
	for region := 0; region < len(models) && !r.NoProfiles; region++ {
		sent := map[string][]sentProfile{}
		for p := range r.g.Profiles(region, r.time(r.first), r.time(r.end())) {
			sent[p.Service] = append(sent[p.Service], sentProfile{p.End, p.Build})
		}
		for service, profiles := range sent {
			group.Go(func() error {
				if ctx.Err() != nil {
					return ctx.Err()
				}
				return c.addProfiles(regionName(region), service, profiles, models[region])
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	result.Report = fidelity.Compare(c.Evidence)
	return nil
}

func (r *run) tallyReal(ctx context.Context, c *contest) error {
	cuts := cutter{window: int64(r.Model.Window)}
	var names []string
	for region := range r.g.Config().Regions {
		names = append(names, regionName(region))
	}
	var spans []fidelity.Span
	for window := r.first; window < r.end(); window++ {
		for t := range r.g.Traces(workload.AllRegions, r.time(window), r.time(window+1)) {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			spans = spans[:0]
			for part, p := range cuts.cut(t, window) {
				for _, a := range p.spans {
					spans = append(spans, fidelity.Span{Span: t.Spans[a.span], Region: names[p.region], Part: part})
				}
			}
			c.addReal(t.ID, spans)
		}
	}
	return nil
}

func (r *run) tallyRegenerated(ctx context.Context, c *contest, models [][]*model.Model) error {
	var sources []regen.Source
	for region := range models {
		for _, m := range models[region] {
			sources = append(sources, regen.Source{Region: regionName(region), Model: m})
		}
	}
	return c.regenerate(ctx, sources, r.Traffic.Seed)
}
