// Package offline fits a model to files, through the code that a region runs.
package offline

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/model"
	"tracefold/internal/model/stacks"
	"tracefold/internal/span"
	"tracefold/internal/span/otlpfile"
	"tracefold/internal/span/record"
)

// maxProfileBytes is the size of the largest profile, decompressed.
const maxProfileBytes = 256 << 20

const catalogBytes = 512 << 20

// Options say how files are read.
type Options struct {
	DropKeys   []string      // attributes to leave out
	Dimensions []string      // attributes that split rows, besides the default ones
	Window     time.Duration // of the model that will be fitted; a minute
	// Service names the service of the profiles. By default it is each file's name up to its first dot.
	Service string
	// OnRequest, if set, is called with each request of spans, as protobuf.
	OnRequest func([]byte)
}

// Input is the spans and profiles of some files. A trace's spans may be anywhere
// in them, so all are held in memory, in about 100 bytes each.
type Input struct {
	Profiles []Profile // without duplicates

	options  Options
	expander *record.Expander
	runs     []run
	spans    int
	batch    *span.Batch
	unpacker record.Unpacker
	arena    []byte
	seen     map[xxh3.Uint128]bool // profiles
	latest   int64                 // end of any span or profile
}

type run struct {
	trace span.TraceID
	dict  *record.Dict
	data  []byte
}

// Profile is one pprof file. One that has no time ends with the latest span or profile that has.
type Profile struct {
	stacks.Compacted
	Pprof []byte // decompressed
}

// Read reads files of traces and pprof files, plain or compressed, and tells them apart
// by content. "-" is standard input.
func Read(ctx context.Context, paths []string, options Options) (*Input, error) {
	var err error
	if options.DropKeys, err = span.DroppedKeys(options.DropKeys); err != nil {
		return nil, err
	}
	if err := span.CheckDimensions(options.Dimensions, options.DropKeys); err != nil {
		return nil, err
	}
	in := &Input{options: options, expander: record.NewExpander(options.DropKeys, options.Dimensions...), seen: map[xxh3.Uint128]bool{}}
	in.expander.SetWindow(cmp.Or(options.Window, time.Minute))
	in.batch = span.NewBatch(catalogBytes)
	for _, path := range paths {
		if err := in.readFile(ctx, path); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	if in.spans == 0 && len(in.Profiles) == 0 {
		return nil, errors.New("the input holds no spans and no profiles")
	}
	slices.SortStableFunc(in.runs, func(a, b run) int { return bytes.Compare(a.trace[:], b.trace[:]) })
	in.dateProfiles()
	return in, nil
}

func (in *Input) readFile(ctx context.Context, path string) error {
	f := os.Stdin
	if path != "-" {
		var err error
		if f, err = os.Open(path); err != nil {
			return errors.Unwrap(err) // the caller names the path
		}
		defer f.Close()
	}
	r, form, err := otlpfile.Open(f)
	if err != nil {
		return err
	}
	if form == otlpfile.OtherBinary {
		name, _, _ := strings.Cut(filepath.Base(path), ".")
		return in.readProfile(r, cmp.Or(in.options.Service, name))
	}
	return in.readSpans(ctx, r)
}

func (in *Input) readSpans(ctx context.Context, r io.Reader) error {
	for request, err := range otlpfile.ReadRequests(r) {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if in.options.OnRequest != nil {
			in.options.OnRequest(request)
		}
		if err := in.expander.Runs(request, in.addRuns); err != nil {
			return err
		}
	}
	return nil
}

func (in *Input) addRuns(dict *record.Dict, runs []record.Run) {
	for _, r := range runs {
		if cap(in.arena)-len(in.arena) < len(r.Data) {
			in.arena = make([]byte, 0, max(len(r.Data), 1<<20))
		}
		in.arena = append(in.arena, r.Data...)
		in.runs = append(in.runs, run{r.Trace, dict, in.arena[len(in.arena)-len(r.Data):]})
		in.spans += r.Spans()
	}
}

// dateProfiles gives those that have no time the end of the latest span or profile.
func (in *Input) dateProfiles() {
	if !slices.ContainsFunc(in.Profiles, func(p Profile) bool { return p.End == 0 }) {
		return
	}
	in.batches(func(b *span.Batch) {
		for i := range b.Spans {
			in.latest = max(in.latest, b.Spans[i].End)
		}
	})
	for i := range in.Profiles {
		in.Profiles[i].End = cmp.Or(in.Profiles[i].End, in.latest)
	}
}

func (in *Input) readProfile(r io.Reader, service string) error {
	pprof, err := io.ReadAll(io.LimitReader(r, maxProfileBytes+1))
	if err != nil {
		return err
	}
	if len(pprof) > maxProfileBytes {
		return fmt.Errorf("it is not OTLP/JSON, and a profile may have at most %d MiB", maxProfileBytes>>20)
	}
	c, err := stacks.Compact(pprof, stacks.Meta{Labels: map[string]string{"service_name": service}}.Without(in.options.DropKeys))
	if errors.Is(err, stacks.ErrNotCPU) || errors.Is(err, stacks.ErrUnknownTypes) {
		return err
	} else if err != nil {
		return fmt.Errorf("it is neither OTLP/JSON nor pprof: %w", err)
	}
	if id := xxh3.Hash128Seed(pprof, xxh3.HashString(service)); !in.seen[id] {
		in.seen[id] = true
		in.Profiles = append(in.Profiles, Profile{c, pprof})
		in.latest = max(in.latest, c.End)
	}
	return nil
}

// Traces calls fn with each trace, and returns the number of duplicate spans that
// it left out. The spans are valid only during the call.
func (in *Input) Traces(fn func(span.TraceID, []span.Span)) (duplicates int) {
	var spans []span.Span
	return in.batches(func(b *span.Batch) {
		for _, t := range b.Traces {
			spans = spans[:0]
			for i := t.From; i < t.To; i++ {
				spans = append(spans, b.Expand(&b.Spans[i]))
			}
			fn(t.ID, spans)
		}
	})
}

// batches is Traces for many at once.
func (in *Input) batches(fn func(*span.Batch)) (duplicates int) {
	b := in.batch
	for rest := in.runs; len(rest) > 0; {
		for b.Reset(); len(rest) > 0 && len(b.Spans) < span.BatchSpans; {
			id, from := rest[0].trace, len(b.Spans)
			for ; len(rest) > 0 && rest[0].trace == id; rest = rest[1:] {
				in.unpacker.Add(b, rest[0].dict, rest[0].data)
			}
			b.Traces = append(b.Traces, span.Trace{ID: id, From: from, To: len(b.Spans)})
		}
		in.unpacker.Finish(b)
		seen := make(map[span.Fingerprint]bool, len(b.Spans))
		duplicates += b.Keep(func(t *span.Trace, i int) bool {
			fingerprint := b.Spans[i].Fingerprint(t.ID, b.Content(i))
			fresh := !seen[fingerprint]
			seen[fingerprint] = true
			b.Spans[i].MendStart()
			return fresh
		})
		fn(b)
	}
	return duplicates
}

// Spans is the number of spans that were read, duplicates included.
func (in *Input) Spans() int { return in.spans }

// Fit returns the one model of the whole input, and the number of duplicate spans.
// No date counts as a bad clock.
func (in *Input) Fit(cfg model.Config, budget model.Budget) (file []byte, duplicates int, err error) {
	f := model.NewFitter(cfg)
	duplicates = in.batches(func(b *span.Batch) { f.Add(b, nil) })
	for _, p := range in.Profiles {
		if err := f.AddProfile(p.Body, p.End); err != nil {
			return nil, 0, err
		}
	}
	file, err = model.Finish(cfg, budget, f.Seal())
	return file, duplicates, err
}
