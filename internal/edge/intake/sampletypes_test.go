package intake

import (
	"net/http"
	"strings"
	"testing"
)

func TestTheSampleTypeConfigSaysWhatAProfileCounts(t *testing.T) {
	sink := newMemorySink()
	e := start(t, Config{}, sink)
	const second = "app@ 1800000010 1s"
	for _, c := range []struct {
		sampleType, unit string
		value            int64
		config, want     string
	}{
		{"samples", "count", 100, `{"samples": {"units": "objects", "display-name": "exceptions"}}`, ""},
		{"samples", "count", 100, `{"samples": {"units": "bytes"}}`, ""},
		{"samples", "count", 100, `{"samples": {"units": "lock_samples"}}`, ""},
		{"samples", "nanoseconds", 100, `{"samples": {"units": "lock_nanoseconds"}}`, ""},
		{"cpu_migrations", "count", 100, `{"cpu_migrations": {"units": "objects"}}`, ""},
		{"Samples", "count", 100, "\ufeff{\"Samples\": {\"units\": \"Objects\"}}\r\n", ""},
		{"samples", "count", 100, `{"padding": {"display-name": "` + strings.Repeat("x", 8<<10) + `"}, "samples": {"units": "objects"}}`, ""},
		{"goroutine", "count", 100, `{"goroutine": {"units": "samples"}, "cpu": {"units": "samples"}}`, ""},
		{"ticks", "count", 100, `{"ticks": {"display-name": "cpu"}}`, second},
		{"ticks", "count", 100, `{"ticks": {"units": "samples", "sampled": true}}`, second},
		{"ticks", "milliseconds", 1000, `{"ticks": {"units": "samples"}}`, second},
		{"ticks", "count", 100, `{"ticks": {"units": "samples", "display-name": "wall"}}`, second + " of wall"},
		{"wall", "nanoseconds", 1e9, `{"wall": {"units": "samples"}}`, second + " of wall"},
		{"cpu", "nanoseconds", 1e9, `{"cpu": {"units": "samples"}, "exception": {"units": "exceptions"}}`, second},
		{"samples", "count", 100, `{"another": {"units": "objects"}}`, second},
		{"samples", "count", 100, ``, second},
		{"samples", "count", 100, `null`, second},
	} {
		contentType, body := form("sample_type_config", c.config, "profile", string(pprofOf(c.sampleType, c.unit, c.value)))
		r := e.post("/ingest?name=app", contentType, body)
		if _, profiles := sink.drain(); r.code != http.StatusOK || describe(profiles) != c.want {
			t.Errorf("%s with %.100s: answered %+v and stored %q, want %q", c.sampleType, c.config, r, describe(profiles), c.want)
		}
	}
	contentType, body := form("profile", string(pprofOf("samples", "count", 100)), "sample_type_config", `{"samples": {"units": "objects"},}`)
	if r := e.post("/ingest?name=app", contentType, body); r.code != http.StatusBadRequest || !strings.Contains(r.body, "sample_type_config") {
		t.Errorf("a config that is not JSON was answered with %+v", r)
	}
}

func TestTheQuerysUnitsSayWhatAPprofCounts(t *testing.T) {
	sink := newMemorySink()
	e := start(t, Config{}, sink)
	const second = "app@ 1800000010 1s"
	for _, c := range []struct {
		sampleType, unit    string
		value               int64
		units, config, want string
	}{
		{"samples", "count", 100, "objects", "", ""},
		{"samples", "count", 100, "Bytes", "", ""},
		{"samples", "count", 100, "lock_nanoseconds", "", ""},
		{"cpu_migrations", "count", 100, "objects", "", ""},
		{"samples", "count", 100, "Samples", "", second},
		{"samples", "count", 1e9, "nanoseconds", "", second},
		{"samples", "count", 100, "objects", `{"samples": {"units": "samples"}}`, second},
		{"cpu", "nanoseconds", 1e9, "objects", "", second},
		{"samples", "milliseconds", 1000, "bytes", "", second},
	} {
		contentType, body := form("sample_type_config", c.config, "profile", string(pprofOf(c.sampleType, c.unit, c.value)))
		r := e.post("/ingest?name=app&units="+c.units, contentType, body)
		if _, profiles := sink.drain(); r.code != http.StatusOK || describe(profiles) != c.want {
			t.Errorf("%+v: answered %+v and stored %q", c, r, describe(profiles))
		}
	}
}
