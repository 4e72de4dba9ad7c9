package check

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/span/otlpfile"
	"tracefold/internal/tools/load/sent"
)

// spansPerSampled is about how many spans come with each one of a sampled service, since whole traces are exported.
const spansPerSampled = 100

// Exporter returns, as OTLP/JSON lines, regenerated traces that include every span
// of the region and service ("" for all) that ends in the range.
type Exporter func(ctx context.Context, region, service string, from, to time.Time) (io.ReadCloser, error)

// ExportCommand returns an Exporter that runs a binary's export command. args must name the center.
func ExportCommand(binary, token string, args ...string) Exporter {
	return func(ctx context.Context, region, service string, from, to time.Time) (io.ReadCloser, error) {
		cmd := exec.CommandContext(ctx, binary, slices.Concat([]string{"export", "--region=" + region, "--service=" + service,
			"--from", from.UTC().Format(time.RFC3339), "--to", to.UTC().Format(time.RFC3339)}, args)...)
		out := &output{cmd: cmd}
		cmd.Env, cmd.Stderr = append(os.Environ(), "TRACEFOLD_TOKEN="+token), &out.stderr
		var err error
		if out.ReadCloser, err = cmd.StdoutPipe(); err != nil {
			return nil, err
		}
		return out, cmd.Start()
	}
}

// output is a command's standard output. Close reports the command's failure.
type output struct {
	io.ReadCloser
	cmd    *exec.Cmd
	stderr bytes.Buffer
}

func (o *output) Close() error {
	o.ReadCloser.Close()
	if err := o.cmd.Wait(); err != nil {
		return fmt.Errorf("%w: %s", err, bytes.TrimSpace(o.stderr.Bytes()))
	}
	return nil
}

// sample is the spans of one window that are regenerated: a service's, or all for "".
type sample struct {
	start   int64
	service string
	spans   int
}

// checkExport measures counts and percentiles on the regenerated traces of some windows.
func (c *checker) checkExport(ctx context.Context, starts []int64) error {
	if c.Export == nil {
		return nil
	}
	for _, s := range c.samples(starts) {
		c.Progress("regenerating " + c.place(s.start) + " " + s.service)
		rows, err := c.export(ctx, s.start, s.service)
		if err != nil {
			return fmt.Errorf("exporting %s: %w", c.place(s.start), err)
		}
		v := view{counts: Regenerated, percentiles: Regenerated, worst: &c.RegeneratedError, rows: rows, service: s.service}
		if c.compare(s.start, v); c.want.rows {
			v.counts, v.percentiles, v.split = Rows, Rows, true
			c.compare(s.start, v)
		}
	}
	return nil
}

// samples returns every window whole, or if one is too large for that, a few services of a few.
func (c *checker) samples(starts []int64) []sample {
	var whole, parts []sample
	largest := 0
	for _, start := range starts {
		w := c.want.windows[start]
		whole = append(whole, sample{start: start})
		largest = max(largest, w.spans)
		for service, s := range w.services {
			part := sample{start, service, 0}
			for _, cell := range s.wholes() {
				part.spans += len(cell.must.durations)
			}
			parts = append(parts, part)
		}
	}
	if largest <= c.ExportSpans {
		return whole
	}
	// Any of those that nearly fill their share, or else the nearest to it.
	fits := c.ExportSpans / spansPerSampled / c.ExportSamples
	rand.Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })
	distance := func(s sample) int { return max(fits/2-s.spans, s.spans-fits, 0) }
	slices.SortStableFunc(parts, func(a, b sample) int { return cmp.Compare(distance(a), distance(b)) })
	parts = parts[:min(c.ExportSamples, len(parts))]
	c.note("%s has windows of up to %d spans, so only %d services, of one window each, were regenerated", c.region, largest, len(parts))
	return parts
}

func (c *checker) export(ctx context.Context, start int64, service string) (_ map[key]row, err error) {
	end := start + c.want.length
	lines, err := c.Export(ctx, c.region, service, time.Unix(start, 0), time.Unix(end, 0))
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, lines.Close()) }()
	durations, rows := map[key][]int64{}, map[key]row{}
	for td, err := range otlpfile.Read(lines) {
		if err != nil {
			return nil, err
		}
		for resource, s := range sent.EachSpan(td) {
			k, ended := whole(attribute(resource, "service.name"), s.Name()), int64(s.EndTimestamp())
			if attribute(resource, "tracefold.region") != c.region || ended/1e9 < start || ended/1e9 >= end {
				continue
			}
			if attribute(resource, "tracefold.synthetic") != "true" {
				c.judge(Regenerated, false, "%s: a span of %v is not marked tracefold.synthetic", c.place(start), k)
			}
			for _, k := range [...]key{k, k.in(sent.RowOf(resource, s))} {
				durations[k] = append(durations[k], max(ended-int64(s.StartTimestamp()), 0))
				if s.Status().Code() == ptrace.StatusCodeError {
					rows[k] = row{errors: rows[k].errors + 1}
				}
			}
		}
	}
	for k, d := range durations {
		slices.Sort(d)
		rows[k] = row{int64(len(d)), rows[k].errors, float64(d[rank(50, len(d))]), float64(d[rank(99, len(d))])}
	}
	return rows, nil
}

func attribute(resource pcommon.Resource, name string) string {
	if v, ok := resource.Attributes().Get(name); ok {
		return v.AsString()
	}
	return ""
}
