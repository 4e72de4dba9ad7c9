package trial

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/google/pprof/profile"
	"github.com/klauspost/compress/gzip"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
	"tracefold/internal/tools/fidelity"
	"tracefold/internal/tools/offline"
)

// smallCapture is the number of spans under which the looser gates apply.
const smallCapture = 1_000_000

// Files is a trial on files of OTLP/JSON lines and pprof.
type Files struct {
	Paths  []string
	Read   offline.Options
	Model  model.Config // Window must be set
	Budget model.Budget
	Seed   uint64
	Causes []fidelity.Cause
	// Regenerated, if set, are files to judge in place of a model fitted here,
	// such as the output of export. ModelBytes then sizes the sample.
	Regenerated []string
	ModelBytes  int
}

// Run compares the files with what is regenerated from them.
func (f Files) Run(ctx context.Context) (*Result, error) {
	if f.Regenerated != nil {
		f.Read.DropKeys = append(slices.Clone(f.Read.DropKeys), "cloud.region") // the center adds it where it is absent
	}
	in, err := readInput(ctx, f.Paths, f.Read)
	if err != nil {
		return nil, err
	}
	result := &Result{Window: f.Model.Window, Profiles: int64(len(in.Profiles))}
	judge := f.judgeModel
	if f.Regenerated != nil {
		judge = f.judgeFiles
	}
	c, err := judge(ctx, in, result)
	if err != nil {
		return nil, err
	}
	eachTrace(in.Input, func(id span.TraceID, spans []fidelity.Span) {
		revealDigests(spans)
		c.addReal(id, spans)
	})
	for _, cause := range f.Causes {
		if !c.sent.all.Has(cause) {
			return nil, fmt.Errorf("no span of service %q has the attribute %q with the string %q", cause.Service, cause.Key, cause.Value)
		}
	}
	result.Spans = c.sent.all.Spans
	c.SmallCapture = result.Spans < smallCapture
	result.Report = fidelity.Compare(c.Evidence)
	return result, nil
}

func (f Files) contest(in *input, result *Result, modelBytes int, flagged map[string]float64) *contest {
	result.match(float64(modelBytes), float64(in.gzipped))
	return newContest(result, fidelity.Options{Window: f.Model.Window, Causes: f.Causes, Combinations: true}, flagged)
}

func (f Files) judgeModel(ctx context.Context, in *input, result *Result) (*contest, error) {
	file, _, err := in.Fit(f.Model, f.Budget)
	if err != nil {
		return nil, err
	}
	m, err := model.Open(file)
	if err != nil {
		return nil, err
	}
	flagged := map[string]float64{}
	result.describe("", m, len(file), len(file), flagged)
	c := f.contest(in, result, len(file), flagged)
	sent := map[string][]sentProfile{}
	for _, p := range in.Profiles {
		parsed, err := profile.ParseUncompressed(p.Pprof)
		if err != nil {
			return nil, fmt.Errorf("the profile of %s: %w", p.Service, err)
		}
		sent[p.Service] = append(sent[p.Service], sentProfile{time.Unix(0, p.End), func() *profile.Profile { return parsed }})
	}
	for service, profiles := range sent {
		if err := c.addProfiles("", service, profiles, []*model.Model{m}); err != nil {
			return nil, err
		}
	}
	return c, c.regenerate(ctx, []regen.Source{{Model: m}}, f.Seed)
}

// judgeFiles compares traces as usual, and all profiles as one.
func (f Files) judgeFiles(ctx context.Context, in *input, result *Result) (*contest, error) {
	other, err := offline.Read(ctx, f.Regenerated, f.Read)
	if err != nil {
		return nil, err
	}
	flagged := map[string]float64{}
	other.Traces(func(_ span.TraceID, spans []span.Span) {
		for _, s := range spans {
			if slices.ContainsFunc(s.Attrs, func(a span.Attr) bool { return a.Key == regen.KeyCoarsened }) {
				flagged[s.Op.Service] = 1 // a span does not state its error
			}
		}
	})
	c := f.contest(in, result, f.ModelBytes, flagged)
	eachTrace(other, func(_ span.TraceID, spans []fidelity.Span) {
		for i := range spans { // or the classifier would know them by that mark
			spans[i].Attrs = slices.DeleteFunc(slices.Clone(spans[i].Attrs), func(a span.Attr) bool { return a.Key == regen.KeyUnpaired })
		}
		c.regenerated.add(spans)
	})
	var sent, served fidelity.Stacks
	if err := cmp.Or(addAll(&sent, in.Profiles), addAll(&served, other.Profiles)); err != nil {
		return nil, err
	}
	c.SampledProfiles = nil
	if len(in.Profiles)+len(other.Profiles) > 0 {
		c.Evidence.Profiles.Add("", "all profiles", &sent, &served, 1)
	}
	return c, nil
}

func addAll(s *fidelity.Stacks, profiles []offline.Profile) error {
	for _, p := range profiles {
		parsed, err := profile.ParseUncompressed(p.Pprof)
		if err == nil {
			err = s.Add(parsed)
		}
		if err != nil {
			return fmt.Errorf("the profile of %s: %w", p.Service, err)
		}
	}
	return nil
}

func eachTrace(in *offline.Input, fn func(span.TraceID, []fidelity.Span)) {
	var out []fidelity.Span
	in.Traces(func(id span.TraceID, spans []span.Span) {
		out = out[:0]
		for _, s := range spans {
			out = append(out, fidelity.Span{Span: s})
		}
		fn(id, out)
	})
}

// revealDigests makes each value that intake reduced to a digest a value of its
// own. An attribute with few values then fails its gate if intake gave them up.
func revealDigests(spans []fidelity.Span) {
	for _, s := range spans {
		for i, a := range s.Attrs {
			if a.Opaque {
				s.Attrs[i].Pair = &span.Pair{Hash: a.Digest, Key: a.Key}
			}
		}
	}
}

// input is the real traces and profiles.
type input struct {
	*offline.Input
	gzipped int // their size as senders would send them
}

// readInput reads each file once, since it may be a pipe.
func readInput(ctx context.Context, paths []string, options offline.Options) (_ *input, err error) {
	in := new(input)
	var buf bytes.Buffer
	w := gzip.NewWriter(&buf)
	measure := func(request []byte) {
		buf.Reset()
		w.Reset(&buf)
		_, _ = w.Write(request) // a Buffer cannot fail
		_ = w.Close()
		in.gzipped += buf.Len()
	}
	options.OnRequest = measure
	if in.Input, err = offline.Read(ctx, paths, options); err != nil {
		return nil, err
	}
	for _, p := range in.Profiles {
		measure(p.Pprof)
	}
	return in, nil
}
