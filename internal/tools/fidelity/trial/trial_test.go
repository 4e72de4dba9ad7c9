package trial

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/fidelity"
	"tracefold/internal/tools/workload"
)

func TestCutter(t *testing.T) {
	const second = int64(time.Second)
	type sent struct{ parent, region, end, ready int64 } // in seconds; ids count from 1
	for name, c := range map[string]struct {
		spans []sent
		want  [][3]int64 // region, model, spans
	}{
		"straddles the window's end":  {[]sent{{0, 0, 70, 70}, {1, 0, 58, 58}}, [][3]int64{{0, 0, 2}}},
		"wholly after it":             {[]sent{{0, 0, 62, 62}, {1, 0, 61, 61}}, [][3]int64{{0, 1, 2}}},
		"outlasts the grace":          {[]sent{{0, 0, 200, 200}, {1, 0, 6, 6}}, [][3]int64{{0, 0, 1}, {0, 3, 1}}},
		"waits for a missing parent":  {[]sent{{0, 0, 40, 40}, {1, 0, 6, 6}}, [][3]int64{{0, 0, 2}}},
		"looks complete, and goes on": {[]sent{{0, 0, 6, 6}, {1, 0, 5, 40}}, [][3]int64{{0, 0, 1}, {0, 0, 1}}},
		"crosses a border":            {[]sent{{0, 1, 6, 6}, {1, 0, 5, 5}}, [][3]int64{{0, 0, 1}, {1, 0, 1}}},
	} {
		var trace workload.Trace
		for i, s := range c.spans {
			trace.Spans = append(trace.Spans, span.Span{ID: uint64(i + 1), Parent: uint64(s.parent), End: s.end * second, Op: &span.Op{}})
			trace.Regions, trace.Ready = append(trace.Regions, int(s.region)), append(trace.Ready, s.ready*second)
		}
		var got [][3]int64
		for _, p := range (&cutter{window: 60 * second}).cut(&trace, 0) {
			got = append(got, [3]int64{int64(p.region), p.model, int64(len(p.spans))})
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("a trace that %s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestRealCapturesPassEveryGate(t *testing.T) {
	for _, pattern := range []string{"traces/astronomy*", "traces/hotel*", "traces/zipkin*", "traces/trainticket*", "profiles/*"} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			paths := testenv.Captures(t, pattern)
			r, err := Files{Paths: paths, Model: model.Config{Window: time.Minute}}.Run(t.Context())
			if err != nil || !r.Pass || r.FlaggedServices > 0 || len(r.Rows) < 3 {
				t.Errorf("%v\n%v", err, r)
			}
		})
	}
}

func TestACauseMustMatchASpan(t *testing.T) {
	path := filepath.Join(t.TempDir(), "traces.jsonl")
	const line = `{"resourceSpans":[{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"cart"}},` +
		`{"key":"zone","value":{"stringValue":"a"}}]},"scopeSpans":[{"spans":[{"traceId":"0102030405060708090a0b0c0d0e0f10",` +
		`"spanId":"0102030405060708","name":"get","startTimeUnixNano":"1000","endTimeUnixNano":"2000"}]}]}]}`
	if err := os.WriteFile(path, []byte(line), 0o600); err != nil {
		t.Fatal(err)
	}
	for cause, matches := range map[fidelity.Cause]bool{
		{Service: "cart", Key: "zone", Value: "a"}: true, {Service: "cart", Key: "zone", Value: "b"}: false, {Service: "till", Key: "zone", Value: "a"}: false,
	} {
		_, err := Files{Paths: []string{path}, Model: model.Config{Window: time.Minute}, Causes: []fidelity.Cause{cause}}.Run(t.Context())
		if (err == nil) != matches {
			t.Errorf("%v gives %v", cause, err)
		}
	}
}

func TestWorkloadsKeepWhatMustBeExact(t *testing.T) {
	testenv.Long(t)
	for name, c := range map[string]struct {
		variant workload.Variant
		rate    float64
		link    int64
		flagged bool
	}{
		"incident":  {workload.Incident, 10_000, 20e6, false}, // enough for the canary to have hundreds of spans
		"fleet":     {workload.Fleet, 2000, 20e6, false},
		"messy":     {workload.Messy, 2000, 20e6, false},
		"slow link": {workload.Reference, 2000, 60e3, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, err := Workload{
				Traffic: workload.Config{Seed: 7, Variant: c.variant, SpansPerSecond: c.rate, Regions: 2, Services: workload.SmallServices},
				Model:   model.Config{Window: 20 * time.Second}, LinkRate: c.link, Windows: 2, Shards: 2,
			}.Run(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			t.Log(r)
			if len(r.Failed()) > 0 || (r.FlaggedServices > 0) != c.flagged || r.Spans < 100_000 || r.Profiles == 0 {
				t.Error(r)
			}
		})
	}
}

func TestAPipeGivesTheSampleThatAFileDoes(t *testing.T) {
	var lines []byte
	for id := 1; id <= 50; id++ {
		lines = fmt.Appendf(lines, `{"resourceSpans":[{"scopeSpans":[{"spans":[{"traceId":"%032x","spanId":"%016x",`+
			`"name":"get","startTimeUnixNano":"1000","endTimeUnixNano":"2000"}]}]}]}`+"\n", id, id)
	}
	rateOf := func(path string) float64 {
		r, err := Files{Paths: []string{path}, Model: model.Config{Window: time.Minute}}.Run(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		return r.SampleRate
	}
	file := filepath.Join(t.TempDir(), "traces.jsonl")
	out, in, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer func(stdin *os.File) { os.Stdin = stdin; out.Close() }(os.Stdin)
	os.Stdin = out
	_, err = in.Write(lines) // within the pipe's buffer
	if err := errors.Join(err, in.Close(), os.WriteFile(file, lines, 0o600)); err != nil {
		t.Fatal(err)
	}
	if got, want := rateOf("-"), rateOf(file); got != want || want == 1 {
		t.Errorf("the sample is %v of a pipe and %v of a file", got, want)
	}
}
