// Package trial runs the model on files or on a generated workload, without a
// cluster, and has package fidelity judge what comes out.
package trial

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/google/pprof/profile"
	"github.com/zeebo/xxh3"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/model/stacks"
	"tracefold/internal/span"
	"tracefold/internal/tools/fidelity"
)

// Result is the outcome of one trial.
type Result struct {
	fidelity.Report
	Window   time.Duration `json:"window_ns"`
	LinkRate int64         `json:"link_bits_per_second,omitempty"`
	Spans    int64         `json:"spans"`
	Profiles int64         `json:"profiles"`
	Models   []Model       `json:"models"`
	// SampleRate is the share of traces and profiles that, as gzipped OTLP and
	// pprof, takes as many bytes as the models.
	SampleRate float64 `json:"sample_rate"`
	// Flags lists the flagged services by what they gave up.
	Flags map[string][]string `json:"flags,omitempty"`
	// FitHeapBytes is the largest live heap that all shards and mergers of a workload took together.
	FitHeapBytes uint64 `json:"fit_heap_bytes,omitempty"`
}

// Model describes one model of a trial.
type Model struct {
	Region    string `json:"region,omitempty"`
	Spans     uint64 `json:"spans"`
	FileBytes int    `json:"file_bytes"`
	LinkBytes int    `json:"link_bytes"` // given that the center has the model before
	// The keys that its region keeps, what it asks of each region, and the keys that are asked of it.
	SpanIndexBytes int            `json:"reserve_bytes,omitempty"`
	AskBytes       int            `json:"ask_bytes,omitempty"`
	AnswerBytes    int            `json:"answer_bytes,omitempty"`
	Sections       map[string]int `json:"sections"`
	Flagged        int            `json:"flagged_services"`
}

// describe adds a model to the result and its flags to flagged.
func (r *Result) describe(region string, m *model.Model, fileBytes, linkBytes int, flagged map[string]float64) {
	d := Model{Region: region, FileBytes: fileBytes, LinkBytes: linkBytes, Sections: m.Summary().Bytes}
	services := map[string]bool{}
	for _, w := range m.Summary().Windows {
		d.Spans += w.Spans
		for _, c := range w.Coarsened {
			services[c.Service] = true
			if !c.OnlyShared() { // which excuses it from no gate
				flagged[c.Service] = max(flagged[c.Service], c.Error)
			}
			for _, what := range c.GaveUp {
				if r.Flags == nil {
					r.Flags = map[string][]string{}
				}
				if at, found := slices.BinarySearch(r.Flags[what], c.Service); !found {
					r.Flags[what] = slices.Insert(r.Flags[what], at, c.Service)
				}
			}
		}
	}
	d.Flagged = len(services)
	r.Models = append(r.Models, d)
}

// match sets SampleRate, given the compressed size of all that was sent.
func (r *Result) match(modelBytes, sentBytes float64) {
	r.SampleRate = min(modelBytes/max(sentBytes, 1), 1)
}

// sampled decides whether a trace or profile with some id is in the uniform sample.
func (r *Result) sampled(id []byte) bool { return float64(xxh3.Hash(id)>>11) < r.SampleRate*(1<<53) }

// side tallies one stream of traces: whole, and without the flagged services.
type side struct{ all, unflagged *fidelity.Tally }

func newSide(o fidelity.Options, flagged map[string]float64) side {
	s := side{all: fidelity.NewTally(o)}
	if len(flagged) > 0 {
		o.Flagged = map[string]bool{}
		for service := range flagged {
			o.Flagged[service] = true
		}
		s.unflagged = fidelity.NewTally(o)
	}
	return s
}

func (s side) add(spans []fidelity.Span) {
	s.all.AddTrace(spans)
	if s.unflagged != nil {
		s.unflagged.AddTrace(spans)
	}
}

// contest is the three streams of traces that a trial compares.
type contest struct {
	*Result
	fidelity.Evidence
	sent, regenerated side
}

func newContest(r *Result, o fidelity.Options, flagged map[string]float64) *contest {
	c := &contest{Result: r, sent: newSide(o, flagged), regenerated: newSide(o, flagged)}
	c.Evidence = fidelity.Evidence{
		Regenerated: fidelity.Pair{Real: c.sent.all, Other: c.regenerated.all},
		Unflagged:   fidelity.Pair{Real: c.sent.unflagged, Other: c.regenerated.unflagged},
		Flagged:     flagged,
	}
	c.Evidence.Profiles = &fidelity.ProfileScore{}
	if r.SampleRate > 0 {
		c.Sampled, c.SampledProfiles = fidelity.NewTally(o), &fidelity.ProfileScore{}
		c.Sampled.Scale = 1 / r.SampleRate
	}
	return c
}

func (c *contest) addReal(id span.TraceID, spans []fidelity.Span) {
	c.sent.add(spans)
	if c.sampled(id[:]) {
		c.Sampled.AddTrace(spans)
	}
}

func (c *contest) regenerate(ctx context.Context, sources []regen.Source, seed uint64) error {
	var spans []fidelity.Span
	return regen.Traces(ctx, sources, regen.Query{Seed: seed}, func(t *regen.Trace) error {
		spans = spans[:0]
		for _, s := range t.Spans {
			spans = append(spans, fidelity.Span{Span: s.Span, Region: s.Region})
		}
		c.regenerated.add(spans)
		return nil
	})
}

// sentProfile is a profile that was sent.
type sentProfile struct {
	end   time.Time
	build func() *profile.Profile
}

// addProfiles scores all that one region holds of one service's profiles. It is
// safe for concurrent use.
func (c *contest) addProfiles(region, service string, sent []sentProfile, models []*model.Model) error {
	served, err := servedProfiles(models, service)
	if err != nil {
		return err
	}
	byWindow := map[int64][]sentProfile{}
	for window := range served {
		byWindow[window] = nil
	}
	length := int64(c.sent.all.Window)
	for _, p := range sent {
		window := p.end.UnixNano() / length * length
		byWindow[window] = append(byWindow[window], p)
	}
	for window, profiles := range byWindow {
		var whole, sampled fidelity.Stacks
		for i, p := range profiles {
			built := p.build()
			if err := whole.Add(built); err != nil {
				return err
			}
			if c.sampled(fmt.Append(nil, region, service, window, i)) {
				_ = sampled.Add(built) // it was accepted just above
			}
		}
		group := region + " " + time.Unix(0, window).UTC().Format(time.DateTime)
		c.Evidence.Profiles.Add(group, service, &whole, cmp.Or(served[window], &fidelity.Stacks{}), 1)
		if c.SampledProfiles != nil {
			c.SampledProfiles.Add(group, service, &whole, &sampled, 1/c.SampleRate)
		}
	}
	return nil
}

// servedProfiles counts, by window, the pprof that the center would serve for a service.
func servedProfiles(models []*model.Model, service string) (map[int64]*fidelity.Stacks, error) {
	mergers := map[stacks.Key]*stacks.Merger{}
	for _, m := range models {
		err := m.Profiles(service, func(_ string, window time.Time, s *stacks.Series) {
			key := stacks.Key{Window: window.UnixNano(), Type: s.Type}
			if mergers[key] == nil {
				mergers[key] = stacks.NewMerger()
			}
			mergers[key].Add(service, s)
		})
		if err != nil {
			return nil, err
		}
	}
	out := map[int64]*fidelity.Stacks{}
	for key, m := range mergers {
		if key.Type == stacks.Wall && mergers[stacks.Key{Window: key.Window, Type: stacks.CPU}] != nil {
			continue
		}
		p, err := m.Pprof()
		if err != nil {
			return nil, err
		}
		out[key.Window] = &fidelity.Stacks{}
		if err := out[key.Window].Add(p); err != nil {
			return nil, err
		}
	}
	return out, nil
}

// String lays the result out for a terminal.
func (r *Result) String() string {
	w := &strings.Builder{}
	fmt.Fprintf(w, "%s spans and %s profiles.\n", humanize.Comma(r.Spans), humanize.Comma(r.Profiles))
	size := func(n int) string { return humanize.Bytes(uint64(n)) }
	for _, m := range r.Models {
		var sections []string
		for _, name := range slices.SortedFunc(maps.Keys(m.Sections), func(a, b string) int { return cmp.Or(m.Sections[b]-m.Sections[a], strings.Compare(a, b)) }) {
			if m.Sections[name]*100 >= m.FileBytes {
				sections = append(sections, name+" "+size(m.Sections[name]))
			}
		}
		fmt.Fprintf(w, "%s: %s spans, %s on the link, %s as a file (%s).\n", strings.TrimSpace("Model "+m.Region),
			humanize.Comma(int64(m.Spans)), size(m.LinkBytes), size(m.FileBytes), strings.Join(sections, ", "))
		if m.SpanIndexBytes > 0 {
			fmt.Fprintf(w, "  Keys: %s kept in the region, %s sent when asked for; its own ask is %s.\n", size(m.SpanIndexBytes), size(m.AnswerBytes), size(m.AskBytes))
		}
	}
	for _, what := range slices.Sorted(maps.Keys(r.Flags)) {
		services := r.Flags[what]
		fmt.Fprintf(w, "Flagged, gave up %s: %d services, such as %s.\n", what, len(services), strings.Join(services[:min(len(services), 4)], ", "))
	}
	if r.FitHeapBytes > 0 {
		fmt.Fprintf(w, "Largest live heap of all shards and mergers together: %s.\n", humanize.Bytes(r.FitHeapBytes))
	}
	if r.SampleRate > 0 {
		fmt.Fprintf(w, "Sampling at the same bytes keeps %.3g%% of traces and profiles.\n", 100*r.SampleRate)
	}
	if len(r.Rows) > 0 {
		fmt.Fprint(w, "\n", r.Table())
	}
	return w.String()
}
