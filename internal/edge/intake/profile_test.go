package intake

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/google/pprof/profile"

	"tracefold/internal/model/stacks"
	"tracefold/internal/span/record"
	"tracefold/internal/testenv"
)

const pushPath = "/push.v1.PusherService/Push"

// pprofOf returns a gzipped profile of one stack, which ends at second 1,800,000,010.
func pprofOf(sampleType, unit string, value int64) []byte {
	f := &profile.Function{ID: 1, Name: "main.work"}
	l := &profile.Location{ID: 1, Line: []profile.Line{{Function: f}}}
	p := &profile.Profile{
		SampleType: []*profile.ValueType{{Type: sampleType, Unit: unit}}, TimeNanos: 18e17, DurationNanos: 10e9,
		Function: []*profile.Function{f}, Location: []*profile.Location{l},
		Sample: []*profile.Sample{{Location: []*profile.Location{l}, Value: []int64{value}}},
	}
	var b bytes.Buffer
	must(0, p.Write(&b))
	return b.Bytes()
}

func cpuProfile(nanos int64) []byte { return pprofOf("cpu", "nanoseconds", nanos) }

func withoutTime(pprof []byte) []byte {
	p := must(profile.ParseData(pprof))
	p.TimeNanos = 0
	var b bytes.Buffer
	must(0, p.Write(&b))
	return b.Bytes()
}

// form takes the parts' names and contents in turn. Each form has a new boundary.
func form(parts ...string) (contentType string, body []byte) {
	var b bytes.Buffer
	w := multipart.NewWriter(&b)
	for i := 0; i < len(parts); i += 2 {
		must(must(w.CreateFormFile(parts[i], parts[i]+".bin")).Write([]byte(parts[i+1])))
	}
	must(0, w.Close())
	return w.FormDataContentType(), b.Bytes()
}

const pushJSON = `{"series": [{"labels": [{"name": "__name__", "value": %q}, {"name": "service_name", "value": "a"}],
	"samples": [{"ID": "1", "rawProfile": %q}]}]}`

func pushRequest(service string, samples ...[]byte) []byte {
	label := func(name, value string) []byte { return field(1, field(1, []byte(name)), field(2, []byte(value))) }
	return field(1, append([][]byte{label("__name__", "process_cpu"), label("service_name", service)}, samples...)...)
}

func sample(id string, pprof []byte) []byte { return field(2, field(1, pprof), field(2, []byte(id))) }

// describe sums profiles as a shard would, without the duplicates.
func describe(profiles []record.Profile) string {
	table, seen := stacks.NewTable(64<<20), map[[2]uint64]bool{}
	for _, p := range profiles {
		if key := [2]uint64{p.Identity, uint64(p.End)}; !seen[key] {
			seen[key] = true
			must(0, table.Add(must(stacks.ServiceOf(p.Body)), p.End/1e9, p.Body))
		}
	}
	var lines []string
	for _, service := range table.Services() {
		for _, s := range must(stacks.Totals(table.Encode(service, 0, table.Cost(service).Weight).Data)) {
			lines = append(lines, fmt.Sprintf("%s@%s %d %v", service, s.Version, s.Window, time.Duration(s.Nanos)))
			if s.Type == stacks.Wall {
				lines[len(lines)-1] += " of wall"
			}
		}
	}
	return strings.Join(lines, "; ")
}

func TestEachWayToSendAProfile(t *testing.T) {
	sink := newMemorySink()
	e := start(t, Config{}, sink)
	cpu := cpuProfile(2e9)
	goType, goBody := form("profile", string(cpu), "sample_type_config", `{"cpu":{"units":"nanoseconds"}}`)
	heapType, heapBody := form("profile", string(pprofOf("inuse_space", "bytes", 5)))
	wallType, wallBody := form("profile", string(pprofOf("wall", "nanoseconds", 3e9)))
	counts := base64.StdEncoding.EncodeToString(pprofOf("samples", "count", 3))
	folded := []byte("main;work 30\r\nmain 20\r\n")
	for _, c := range []struct {
		name, target, contentType string
		body                      []byte
		want                      string
	}{
		{"Go", "/ingest?aggregationType=sum&from=1800000005000000000&name=" + url.QueryEscape("shop.api{__session_id__=7f,otel.scope.name=com.grafana.pyroscope/go,version=v2}") +
			"&sampleRate=100&spyName=gospy&units=samples&until=1800000020000000000", goType, goBody, "shop.api@v2 1800000020 2s"},
		{"Go's heap", "/ingest?name=shop%7B%7D&sampleRate=100&units=", heapType, heapBody, ""},
		{"Node", "/ingest?name=web%7B%7D&from=1800000000&until=1800000060&spyName=nodespy", wallType, wallBody, "web@ 1800000060 3s of wall"},
		{"raw pprof", "/ingest?name=app{service_name=cart}&format=pprof", "application/octet-stream", cpu, "cart@ 1800000010 2s"},
		{"folded, from curl", "/ingest?name=app.cpu{}&until=1800000030123&sampleRate=50", "application/x-www-form-urlencoded", folded, "app@ 1800000030 1s"},
		{"folded and gzipped", "/ingest?name=app&format=folded&until=1800000030.5", "", compress(Gzip, folded), "app@ 1800000030 500ms"},
		{"folded, with only a start", "/ingest?name=app&from=1800000030", "", folded, "app@ 1800000030 500ms"},
		{"pprof with an odd rate", "/ingest?name=app&format=pprof&sampleRate=100hz", "", cpu, "app@ 1800000010 2s"},
		{"pprof with a negative rate", "/ingest?name=app&sampleRate=-1", goType, goBody, "app@ 1800000010 2s"},
		{"folded memory", "/ingest?name=app.alloc_space{}&until=1800000030", "", folded, ""},
		{"folded wall time", "/ingest?name=app.wall&until=1800000030", "", folded, "app@ 1800000030 500ms of wall"},
		{"folded Java locks", "/ingest?name=app.lock_count", "", folded, ""},
		{"pprof with a dot in its name", "/ingest?name=tv.live&format=pprof", "", cpu, "tv.live@ 1800000010 2s"},
		{"push in JSON", pushPath, typeJSON, fmt.Appendf(nil, pushJSON, "process_cpu", base64.StdEncoding.EncodeToString(cpu)), "a@ 1800000010 2s"},
		{"push of wall counts", pushPath, typeJSON, fmt.Appendf(nil, pushJSON, "wall", counts), "a@ 1800000010 30ms of wall"},
		{"push with an id and no time", pushPath, typeConnect, pushRequest("a", sample("1", withoutTime(cpu)), sample("2", withoutTime(cpu))), "a@ 0 4s"},
		{"folded bytes", "/ingest?name=app&units=bytes", "", folded, ""},
		{"push", pushPath, typeConnect, append(pushRequest("a", sample("1", cpu), sample("2", cpu)), pushRequest("b", sample("", cpu))...), "a@ 1800000010 4s; b@ 1800000010 2s"},
	} {
		for _, enc := range []Encoding{Identity, Gzip} { // the second is a resend
			if r := e.post(c.target, c.contentType, compress(enc, c.body), "Content-Encoding", enc.String()); r.code != http.StatusOK || (c.want == "") != strings.Contains(r.body, "not stored") {
				t.Errorf("%s: answered %+v", c.name, r)
			}
		}
		if _, profiles := sink.drain(); describe(profiles) != c.want {
			t.Errorf("%s: stored %q, want %q", c.name, describe(profiles), c.want)
		}
	}
	e.post(pushPath, typeJSON, fmt.Appendf(nil, pushJSON, "exceptions", counts)) // is not stored
	must(0, e.conn.Invoke(t.Context(), pushPath, pushRequest("a", sample("1", cpu)), nil))
	if _, profiles := sink.drain(); describe(profiles) != "a@ 1800000010 2s" {
		t.Errorf("push over gRPC: stored %q", describe(profiles))
	}
}

func TestHostsWithEqualLabelsAndTimesAllCountAndARetryDoesNot(t *testing.T) {
	sink := newMemorySink()
	e := start(t, Config{}, sink)
	send := func(name string, nanos int64) {
		contentType, body := form("profile", string(cpuProfile(nanos)))
		e.post("/ingest?from=1800000000&until=1800000010&name="+url.QueryEscape(name), contentType, body)
	}
	for _, nanos := range []int64{1e9, 2e9, 4e9, 2e9} {
		send("app{}", nanos)
	}
	send("app{host=a,zone=1}", 8e9)
	send("app{zone=1,host=a}", 8e9) // a retry
	send("app{host=b,zone=1}", 8e9)
	if _, profiles := sink.drain(); describe(profiles) != "app@ 1800000010 23s" {
		t.Errorf("stored %q", describe(profiles))
	}
}

func TestEveryCapturedProfileIsTaken(t *testing.T) {
	paths := testenv.Captures(t, "profiles/*.gz")
	sink := newMemorySink()
	e := start(t, Config{}, sink)
	for _, path := range paths {
		contentType, body := form("profile", string(must(os.ReadFile(path))))
		r := e.post("/ingest?name=app&until=1800000010", contentType, body)
		if _, profiles := sink.drain(); r.code != http.StatusOK || !strings.HasPrefix(describe(profiles), "app@ 1800000010") {
			t.Errorf("%s: answered %+v and stored %q", path, r, describe(profiles))
		}
	}
}

func TestBadProfilesGetAFinalAnswer(t *testing.T) {
	sink := newMemorySink()
	e := start(t, Config{}, sink)
	cpu := cpuProfile(1e9)
	jfrType, jfrBody := form("jfr", "FLR\x00", "labels", "")
	previousType, previousBody := form("profile", string(cpu), "prev_profile", string(cpu))
	emptyType, emptyBody := form("other", "x")
	cutType, cutBody := form("profile", string(cpu))
	bomb := compress(Gzip, make([]byte, MaxProfileBytes+1))
	for _, c := range []struct {
		target, contentType string
		body                []byte
		code                int
		message             string
	}{
		{"/ingest?name=app&format=jfr", jfrType, jfrBody, 400, "not a valid JFR recording: it is cut short"},
		{"/ingest?name=app", jfrType, jfrBody, 400, "JFR"},
		{"/ingest?name=app", "", compress(Gzip, []byte("FLR\x00...")), 400, "JFR"},
		{"/ingest?name=app&format=trie", "", nil, 415, "format=trie"},
		{"/ingest?name=app", previousType, previousBody, 415, "prev_profile"},
		{"/ingest?name=app", emptyType, emptyBody, 400, `no part named "profile"`},
		{"/ingest?name=app", cutType, cutBody[:len(cutBody)-70], 400, "multipart"},
		{"/ingest", "", []byte("a 1"), 400, "name=app{key=value"},
		{"/ingest?name=app{a=1", "", []byte("a 1"), 400, "name=app{key=value"},
		{"/ingest?name=app&until=tomorrow", "", []byte("a 1"), 400, "Unix time"},
		{"/ingest?name=app&sampleRate=-1", "", []byte("a 1"), 400, "sampleRate"},
		{"/ingest?name=app", "", []byte("main;work 30"), 400, "no time"},
		{"/ingest?name=app&format=pprof&until=0", "", withoutTime(cpu), 400, "no time"},
		{pushPath, typeConnect, pushRequest("a", sample("", withoutTime(cpu))), 400, "no time"},
		{"/ingest?name=app", "", []byte("no count here"), 400, "line 1"},
		{"/ingest?name=app&format=pprof", "", []byte("main;work 3"), 400, "pprof"},
		{"/ingest?name=app&format=pprof", "", bomb, 413, "16 MiB"},
		{pushPath, typeJSON, []byte(`{"series":[{"samples":[{"rawProfile":"?"}]}]}`), 400, "not a push.v1.PushRequest"},
		{pushPath, typeJSON, []byte(`{"series":[` + strings.Repeat("null,", maxJSONValues) + "null]}"), 413, "too many"},
		{pushPath, "text/plain", []byte("{}"), 415, `"code":"unimplemented"`},
		{pushPath, typeConnect, []byte("\x0a\x05"), 400, "not a push.v1.PushRequest"},
		{pushPath, typeConnect, pushRequest("a", sample("1", cpu), sample("2", []byte("junk"))), 400, `"code":"invalid_argument"`},
		{pushPath, typeConnect, pushRequest("a", bytes.Repeat(sample("", cpu), MaxPushedProfiles+1)), 413, "10000 profiles"},
	} {
		if r := e.post(c.target, c.contentType, c.body); r.code != c.code || !strings.Contains(r.body, c.message) {
			t.Errorf("%s: answered %d %q, want %d %q", c.target, r.code, r.body, c.code, c.message)
		}
	}
	if _, profiles := sink.drain(); len(profiles) > 0 {
		t.Errorf("stored %d profiles", len(profiles))
	}
}

// FuzzHandler wants only final answers to whatever is posted, and all memory back.
func FuzzHandler(f *testing.F) {
	routes := []struct{ path, contentType string }{
		{"/ingest", "multipart/form-data; boundary=b"}, {"/ingest", ""}, {pushPath, typeConnect}, {"/v1/traces", typeJSON}, {pushPath, typeJSON},
	}
	plain := inflate(Request{Gzip, cpuProfile(1)})
	f.Add(0, "name=a{b=c}&until=1", fmt.Appendf(nil, "--b\r\nContent-Disposition: form-data; name=\"profile\"\r\n\r\n%s\r\n--b--\r\n", plain))
	f.Add(1, "name=a.cpu&from=1.5&sampleRate=9&format=folded", []byte("a;b 1\n"))
	f.Add(2, "", pushRequest("a", sample("1", plain)))
	f.Add(3, "", asJSON(traces(1, 1)))
	f.Add(4, "", fmt.Appendf(nil, pushJSON, "wall", base64.StdEncoding.EncodeToString(plain)))
	f.Fuzz(func(t *testing.T, route int, query string, body []byte) {
		s, to := New(Config{}, newMemorySink()), routes[uint(route)%uint(len(routes))]
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, to.path, bytes.NewReader(body))
		r.URL.RawQuery = query
		r.Header.Set("Content-Type", to.contentType)
		if s.Handler().ServeHTTP(w, r); w.Code >= 500 || s.budget.used != 0 {
			t.Fatalf("answered %d %q, and holds %d bytes", w.Code, w.Body, s.budget.used)
		}
	})
}
