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

	"tracefold/internal/load/sent"
	"tracefold/internal/otlpfile"
)

const (
	sampledServices = 3
	// spansPerSampled is about how many spans come with each one of a sampled service, since whole traces are exported.
	spansPerSampled = 100
)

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

// checkExport measures counts and percentiles on a window's regenerated traces.
func (c *checker) checkExport(ctx context.Context, start int64) error {
	if c.Export == nil {
		return nil
	}
	for _, service := range c.exportedServices(start) {
		rows, err := c.export(ctx, start, service)
		if err != nil {
			return fmt.Errorf("exporting %s: %w", c.place(start), err)
		}
		c.compare(start, view{Regenerated, Regenerated, &c.RegeneratedError, rows, service})
	}
	return nil
}

// exportedServices returns "" for a window that is small enough to export whole, or else a few of its services.
func (c *checker) exportedServices(start int64) []string {
	w := c.want.windows[start]
	if w.spans <= c.ExportSpans {
		return []string{""}
	}
	sizes := map[string]int{}
	for k, cell := range w.cells {
		sizes[k.service] += len(cell.must.durations)
	}
	var services []string
	for service := range sizes {
		services = append(services, service)
	}
	// Any of those that fit, or else the smallest.
	rand.Shuffle(len(services), func(i, j int) { services[i], services[j] = services[j], services[i] })
	fits := c.ExportSpans / spansPerSampled / sampledServices
	slices.SortStableFunc(services, func(a, b string) int { return cmp.Compare(max(sizes[a], fits), max(sizes[b], fits)) })
	services = services[:min(sampledServices, len(services))]
	c.note("%s has %d spans, so its regenerated traces were checked for %v only", c.place(start), w.spans, services)
	return services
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
			k, ended := key{attribute(resource, "service.name"), s.Name()}, int64(s.EndTimestamp())
			if attribute(resource, "cloud.region") != c.region || ended/1e9 < start || ended/1e9 >= end {
				continue
			}
			if attribute(resource, "tracefold.synthetic") != "true" {
				c.judge(Regenerated, false, "%s: a span of %v is not marked tracefold.synthetic", c.place(start), k)
			}
			durations[k] = append(durations[k], max(ended-int64(s.StartTimestamp()), 0))
			if s.Status().Code() == ptrace.StatusCodeError {
				rows[k] = row{errors: rows[k].errors + 1}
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
