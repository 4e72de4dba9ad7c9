package trial

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/model/stitch"
	"tracefold/internal/tools/fidelity"
	"tracefold/internal/tools/workload"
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
	g       *workload.Generator
	first   int64 // the number of the first window
	sources []regen.Source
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
	r := &run{Workload: w, g: workload.New(w.Traffic), first: start.UnixNano() / int64(w.Model.Window)}
	r.Model.CrossRegion, r.Model.Withhold = true, true // as on an edge, which cannot know that its region is alone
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
			models[region] = append(models[region], m)
			previous = file
		}
		result.Spans, result.Profiles = result.Spans+f.spans.Load(), result.Profiles+f.profiles.Load()
	}
	if err := r.exchange(result, regions, models); err != nil {
		return nil, err
	}
	if w.SizeOnly {
		result.Pass, result.FlaggedServices = true, len(flagged)
		return result, nil
	}
	sent := r.g.Measure(start, 5*time.Second)
	var linkBytes float64
	for _, m := range result.Models {
		linkBytes += float64(m.LinkBytes + m.AnswerBytes)
	}
	result.match(linkBytes, sent.GzipBytes*float64(result.Spans)+float64(sent.ProfileBytes)*float64(result.Profiles))
	return result, r.compare(ctx, result, models, flagged)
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
		group.Go(func() error { return c.regenerate(ctx, r.sources, r.Traffic.Seed) })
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

// exchange puts every model's ask to every span index, as the center would, and makes the sources.
func (r *run) exchange(result *Result, regions []*regionFit, models [][]*model.Model) (err error) {
	all := slices.Concat(models...)
	asks := make([]stitch.Ask, len(all))
	for i, m := range all {
		if asks[i], err = m.Ask(); err != nil {
			return err
		}
	}
	for region, f := range regions {
		for _, spanIndex := range f.spanIndexes {
			i := len(r.sources)
			size, source := &result.Models[i], regen.Source{Region: regionName(region), Model: all[i]}
			size.SpanIndexBytes, size.AskBytes = len(spanIndex), len(asks[i].Steps)
			if source.Answered, size.AnswerBytes, err = model.Exchange(spanIndex, asks...); err != nil {
				return err
			}
			r.sources = append(r.sources, source)
		}
	}
	return nil
}
