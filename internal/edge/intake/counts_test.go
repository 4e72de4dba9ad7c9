package intake

import (
	"bytes"
	"net/http"
	"net/url"
	"testing"

	"github.com/google/pprof/profile"
)

func withCPUPeriod(pprof []byte, nanos int64) []byte {
	p := must(profile.ParseData(pprof))
	p.PeriodType, p.Period = &profile.ValueType{Type: "cpu", Unit: "nanoseconds"}, nanos
	var b bytes.Buffer
	must(0, p.Write(&b))
	return b.Bytes()
}

// Folded stacks and a pprof of plain counts say equally little, so the query decides alike for both.
func TestTheQuerySaysWhatPlainCountsAre(t *testing.T) {
	sink := newMemorySink()
	e := start(t, Config{}, sink)
	const second = "@ 1800000010 1s"
	for _, c := range []struct{ name, units, want string }{
		{"app.cpu", "Samples", "app" + second},
		{"app.cpu", "milliseconds", "app@ 1800000010 100ms"},
		{"app.wall", "Nanoseconds", "app@ 1800000010 100ns of wall"},
		{"app.cpu", "objects", ""},
		{"app.alloc_objects", "", ""},
		{"app.alloc_objects{service_name=app}", "samples", ""},
		{"app.memory{service_name=app}", "", ""},
		{"app.goroutine{service.name=app}", "", ""},
		{"app.live", "objects", ""},
		{"app.live{service_name=app}", "", ""},
		{"app.live{service_name=app}", "samples", "app" + second},
		{"app.exceptions{service_name=app}", "samples", ""},
		{"app.live", "", "app.live" + second},
		{"app.memory{service_name=app.memory}", "", "app.memory" + second},
		{"app.memory{service_name=cache}", "", "cache" + second},
	} {
		for format, body := range map[string][]byte{"folded": []byte("main;work 100"), "pprof": pprofOf("samples", "count", 100)} {
			query := url.Values{"name": {c.name}, "units": {c.units}, "format": {format}, "until": {"1800000010"}}
			r := e.post("/ingest?"+query.Encode(), "application/octet-stream", body)
			if _, profiles := sink.drain(); r.code != http.StatusOK || describe(profiles) != c.want {
				t.Errorf("%s, %+v: answered %+v and stored %q", format, c, r, describe(profiles))
			}
		}
	}
}

func TestAPprofSaysWhatItsOwnCountsAre(t *testing.T) {
	sink := newMemorySink()
	e := start(t, Config{}, sink)
	for _, c := range []struct {
		sampleType string
		period     int64
		isTime     bool
	}{
		{"cpu", 0, true}, {"cpu-clock", 0, true}, {"cpu-cycles_sample", 0, true}, {"events", 1e7, true},
		{"cpu_all_threads", 0, true}, {"cpu_per_goroutine", 0, true}, {"threadcreate", 1e7, false}, {"goroutines", 1e7, false},
		{"cpu-cycles", 0, false}, {"cpu_migrations", 0, false}, {"cpu-cycles", 1e7, false}, {"alloc_samples", 1e7, false},
		{"events", 0, false}, {"exception", 1e7, false},
	} {
		body := pprofOf(c.sampleType, "count", 100)
		if c.period > 0 {
			body = withCPUPeriod(body, c.period)
		}
		r := e.post("/ingest?name=app&format=pprof", "application/octet-stream", body)
		_, profiles := sink.drain()
		if got := describe(profiles); r.code != http.StatusOK || got != map[bool]string{true: "app@ 1800000010 1s"}[c.isTime] {
			t.Errorf("%+v: answered %+v and stored %q", c, r, got)
		}
	}
	// A period of 1 ns stands for none, so these are samples of CPU of an unknown length.
	r := e.post("/ingest?name=app&format=pprof", "application/octet-stream", withCPUPeriod(pprofOf("events", "count", 100), 1))
	if _, profiles := sink.drain(); r.code != http.StatusBadRequest || len(profiles) > 0 {
		t.Errorf("answered %+v and stored %q", r, describe(profiles))
	}
}
