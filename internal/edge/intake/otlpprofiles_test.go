package intake

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/pprofile"
	"go.opentelemetry.io/collector/pdata/pprofile/pprofileotlp"

	"tracefold/internal/edge/intake/topprof"
	"tracefold/internal/edge/intake/topprof/otlptest"
	"tracefold/internal/model/stacks"
)

func profilesAsProtobuf(p pprofile.Profiles) []byte {
	return must(pprofileotlp.NewExportRequestFromProfiles(p).MarshalProto())
}

// thirtySamples has 300 ms of CPU, as values and as timestamps, and ends at second 1,800,000,010.
func thirtySamples() *otlptest.Request {
	r := otlptest.New("shop", 18e17)
	r.Add("GET /cart", "main", "work").Values().Append(20, 7)
	r.Add("", "main").TimestampsUnixNano().Append(18e17, 18e17+1, 18e17+2)
	return r
}

func TestOTLPProfilesCountOnceByEachProtocol(t *testing.T) {
	sink := newMemorySink()
	e := start(t, Config{}, sink)
	send := func(r *otlptest.Request) {
		t.Helper()
		request := pprofileotlp.NewExportRequestFromProfiles(r.Profiles)
		for contentType, body := range map[string][]byte{typeJSON: must(request.MarshalJSON()), typeProtobuf: must(request.MarshalProto())} {
			if r := e.post(profilesPath, contentType, body); r.code != http.StatusOK {
				t.Fatalf("%s: answered %+v", contentType, r)
			}
		}
		must(0, e.conn.Invoke(t.Context(), profilesMethod, must(request.MarshalProto()), nil))
	}
	for name, c := range map[string]struct {
		change func(*otlptest.Request)
		want   string
	}{
		"a resend":        {func(*otlptest.Request) {}, "300ms"},
		"another host":    {func(r *otlptest.Request) { r.Resource.PutStr("host.name", "b") }, "600ms"},
		"another id":      {func(r *otlptest.Request) { r.Profile.SetProfileID([16]byte{1}) }, "600ms"},
		"another thread":  {func(r *otlptest.Request) { r.Label(r.Profile.Samples().At(0), "thread.name", "b") }, "600ms"},
		"another version": {func(r *otlptest.Request) { r.Resource.PutStr("service.version", "2") }, "300ms; shop@2 1800000010 300ms"},
		"wall time":       {func(r *otlptest.Request) { r.SetType(r.Profile.SampleType(), "wall", "seconds") }, "300ms; shop@ 1800000010 30s of wall"},
		"time off CPU":    {func(r *otlptest.Request) { r.SetType(r.Profile.SampleType(), "off_cpu", "nanoseconds") }, "300ms"},
	} {
		second := thirtySamples()
		c.change(second)
		send(thirtySamples())
		send(second)
		if _, profiles := sink.drain(); describe(profiles) != "shop@ 1800000010 "+c.want {
			t.Errorf("%s: stored %q, want %s", name, describe(profiles), c.want)
		}
	}
}

func TestBadOTLPProfilesAreRefusedWhole(t *testing.T) {
	sink := newMemorySink()
	e := start(t, Config{}, sink)
	changed := func(change func(*otlptest.Request)) []byte {
		r := thirtySamples()
		change(r)
		return profilesAsProtobuf(r.Profiles)
	}
	good := profilesAsProtobuf(thirtySamples().Profiles)
	for _, c := range []struct {
		contentType string
		body        []byte
		code        int
		text        string
	}{
		{typeProtobuf, good[:len(good)-1], 400, "cut short"},
		{typeProtobuf, changed(func(r *otlptest.Request) { r.Profile.Samples().At(1).SetStackIndex(-7) }), 400, "no stack -7"},
		{typeProtobuf, changed(func(r *otlptest.Request) { r.Dictionary().FunctionTable().At(1).SetNameStrindex(99) }), 400, "no string 99"},
		{typeProtobuf, changed(func(r *otlptest.Request) { r.Add("", "main").Values().Append(5, -1) }), 400, "negative"},
		{typeProtobuf, changed(func(r *otlptest.Request) { r.Add("", "main") }), 400, "neither values nor timestamps"},
		{typeProtobuf, changed(func(r *otlptest.Request) { r.Profile.SetTime(0) }), 400, "has no time"},
		{typeProtobuf, changed(func(r *otlptest.Request) { // 600 kB that stand for 1 GB of stacks
			deep := r.Add("", make([]string, 100_000)...)
			deep.Values().Append(1)
			for i := range 10_000 {
				again := r.Profile.Samples().AppendEmpty()
				deep.CopyTo(again)
				r.Label(again, "thread.id", fmt.Sprint(i)) // samples that differ in nothing would be one
			}
		}), 413, "over 16 MiB"},
		{typeJSON, []byte(`{"resourceProfiles":[`), 400, "JSON"},
		{typeJSON, []byte(`{"resourceProfiles":[` + strings.Repeat("{},", 1<<20) + "{}]}"), 413, "objects"},
	} {
		if r := e.post(profilesPath, c.contentType, c.body); r.code != c.code || !strings.Contains(r.body, c.text) {
			t.Errorf("answered %+v, want %d %q", r, c.code, c.text)
		}
	}
	if r := e.post("/ingest?name=app&format=jfr", "", compress(Gzip, make([]byte, MaxProfileBytes+1))); r.code != 413 || !strings.Contains(r.body, "16 MiB") {
		t.Errorf("a large recording: answered %+v", r)
	}
	if _, profiles := sink.drain(); len(profiles) > 0 {
		t.Errorf("stored %s", describe(profiles))
	}
}

func FuzzOTLPProfiles(f *testing.F) {
	f.Add(profilesAsProtobuf(thirtySamples().Profiles))
	f.Fuzz(func(t *testing.T, request []byte) {
		_ = topprof.OTLP(request, unlimited, func(p topprof.Profile) error {
			_, err := stacks.Compact(p.Pprof, stacks.Meta{})
			if err != nil && strings.Contains(err.Error(), "not a valid pprof") && !strings.Contains(err.Error(), "sample type") {
				t.Errorf("the converter's output is %v", err)
			}
			return err
		})
	})
}

// BenchmarkOTLPProfile times 1,000 stacks of 30 frames on their way to a record, beside the same as a pprof.
func BenchmarkOTLPProfile(b *testing.B) {
	r := otlptest.New("shop", 18e17)
	for i := range 1000 {
		var frames []string
		for depth := range 30 {
			frames = append(frames, fmt.Sprintf("example.com/shop/layer%d.function%d", depth, i%(1+depth*depth/5)))
		}
		r.Add("", frames...).Values().Append(1)
	}
	request := profilesAsProtobuf(r.Profiles)
	var pprof []byte
	compact := func(p topprof.Profile) error {
		pprof = p.Pprof
		_, err := stacks.Compact(pprof, stacks.Meta{})
		return err
	}
	must(0, topprof.OTLP(request, unlimited, compact))
	b.Run("otlp", func(b *testing.B) {
		for b.Loop() {
			must(0, topprof.OTLP(request, unlimited, compact))
		}
	})
	b.Run("pprof", func(b *testing.B) {
		for b.Loop() {
			must(0, compact(topprof.Profile{Pprof: pprof}))
		}
	})
}

func unlimited(int) error { return nil }

func TestProcessesWithoutAServiceStayApart(t *testing.T) {
	for _, c := range []struct{ service, key, value, dropped, want string }{
		{"", "process.executable.name", "nginx", "", "unknown_service:nginx"},
		{"unknown_service", "process.executable.path", "/usr/bin/postgres", "", "unknown_service:postgres"},
		{"shop", "process.executable.name", "java", "", "shop"},
		{"", "process.executable.name", "nginx", "process.executable.name", "unknown_service"},
		{"https://a:b@shop", "host.name", "a", "", "https://REDACTED:REDACTED@shop"},
	} {
		r := otlptest.New(c.service, 18e17)
		r.Resource.PutStr(c.key, c.value)
		r.Add("", "main").Values().Append(1)
		sink := newMemorySink()
		answer := start(t, Config{DropKeys: []string{c.dropped}}, sink).post(profilesPath, typeProtobuf, profilesAsProtobuf(r.Profiles))
		if _, profiles := sink.drain(); len(profiles) != 1 || !strings.HasPrefix(describe(profiles), c.want+"@ ") {
			t.Errorf("%+v: answered %+v and stored %q", c, answer, describe(profiles))
		}
	}
}

func TestTheEBPFProfilersLabelsNameOperations(t *testing.T) {
	const label = "process.context.label.span_name"
	r := otlptest.New("shop", 18e17)
	sample := r.Add("", "main")
	sample.Values().Append(1)
	r.Label(sample, label, "GET /cart?token=Zq7vKx9Lm2Pw")
	for dropped, want := range map[string]string{"other": "GET /cart?token=REDACTED", label: "", "span_name": ""} {
		must(0, topprof.OTLP(profilesAsProtobuf(r.Profiles), unlimited, func(p topprof.Profile) error {
			table := stacks.NewTable(1 << 20)
			must(0, table.Add("shop", 0, must(stacks.Compact(p.Pprof, stacks.Meta{}.Without([]string{dropped}))).Body))
			block := table.Encode("shop", 0, stacks.Weight{})
			if got := strings.Join(must(stacks.Decode(block.Symbols, block.Data, nil))[0].Operations(), ","); got != want {
				t.Errorf("with %s dropped, the operations are %q", dropped, got)
			}
			return nil
		}))
	}
}
