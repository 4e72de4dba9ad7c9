package intake

import (
	"net/http"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/pprofile"
	"go.opentelemetry.io/collector/pdata/pprofile/pprofileotlp"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"tracefold/internal/edge/intake/topprof"
	"tracefold/internal/edge/intake/topprof/otlptest"
	"tracefold/internal/model/stacks"
)

// columnsOf returns a request with a profile for each "type/unit", as the Collector makes of one pprof.
// Each has a value for the stacks main and main;work. A value of 0 leaves that sample out.
func columnsOf(period string, types []string, values ...[2]int64) *otlptest.Request {
	r := otlptest.New("shop", 18e17)
	name, unit, _ := strings.Cut(period, "/")
	r.SetType(r.Profile.PeriodType(), name, unit)
	r.Add("", "main")
	r.Add("GET /cart", "main", "work")
	profiles := r.ResourceProfiles().At(0).ScopeProfiles().At(0).Profiles()
	for range types[1:] {
		r.Profile.CopyTo(profiles.AppendEmpty())
	}
	for i, p := range profiles.All() {
		name, unit, _ := strings.Cut(types[i], "/")
		r.SetType(p.SampleType(), name, unit)
		for j, s := range p.Samples().All() {
			s.Values().Append(values[i][j])
		}
		p.Samples().RemoveIf(func(s pprofile.Sample) bool { return s.Values().At(0) == 0 })
	}
	return r
}

func TestTheSampleTypesOfOneProfileCountOnceOverOTLP(t *testing.T) {
	sink := newMemorySink()
	e := start(t, Config{}, sink)
	for _, c := range []struct {
		sender, period, types string
		values                [][2]int64
		want                  string
	}{
		{"Go", "cpu/nanoseconds", "cpu/nanoseconds samples/count", [][2]int64{{1e7, 2e7}, {1, 2}}, "30ms"},
		{"counts first", "cpu/nanoseconds", "samples/count cpu/nanoseconds", [][2]int64{{1, 2}, {1e7, 3e7}}, "40ms"},
		{"Node", "wall/microseconds", "wall/microseconds sample/count", [][2]int64{{1e3, 2e3}, {1, 2}}, "3ms of wall"},
		{"async-profiler", "/", "cpu/count cpu/ns", [][2]int64{{1, 2}, {1e6, 2e6}}, "3ms"},
		{"Julia", "cpu/nanoseconds", "stack_depth/count events/count", [][2]int64{{1, 2}, {1, 2}}, "30ms"},
		{"without zeros", "cpu/nanoseconds", "cpu-samples/count alloc-space/bytes cpu-time/nanoseconds", [][2]int64{{0, 2}, {8, 0}, {1e6, 2e7}}, "21ms"},
		{"the same type twice", "cpu/nanoseconds", "samples/count samples/count", [][2]int64{{1, 2}, {3, 4}}, "100ms"},
		{"a heap", "/", "space/bytes samples/count", [][2]int64{{8, 8}, {1, 2}}, ""},
	} {
		answer := e.post(profilesPath, typeProtobuf, profilesAsProtobuf(columnsOf(c.period, strings.Fields(c.types), c.values...).Profiles))
		_, profiles := sink.drain()
		got, _, _ := strings.Cut(strings.TrimPrefix(describe(profiles), "shop@ 1800000010 "), ";") // a tree of samples may follow
		if answer.code != http.StatusOK || got != c.want {
			t.Errorf("%s: answered %+v and stored %q, want %q", c.sender, answer, got, c.want)
		}
	}
}

func TestOTLPProfilesOfOtherMeasurementsStayApart(t *testing.T) {
	sink := newMemorySink()
	e := start(t, Config{}, sink)
	for name, change := range map[string]func(*otlptest.Request){
		"another time":   func(r *otlptest.Request) { r.Profile.SetTime(18e17 + 1) },
		"another period": func(r *otlptest.Request) { r.Profile.SetPeriod(1e6) },
		"an attribute":   func(r *otlptest.Request) { r.Profile.AttributeIndices().Append(1) },
	} {
		r := columnsOf("cpu/nanoseconds", []string{"cpu/nanoseconds", "samples/count"}, [2]int64{1e7, 2e7}, [2]int64{1, 2})
		change(r)
		answer := e.post(profilesPath, typeProtobuf, profilesAsProtobuf(r.Profiles))
		if _, profiles := sink.drain(); len(profiles) != 2 {
			t.Errorf("%s: answered %+v and stored %q", name, answer, describe(profiles))
		}
	}
}

func TestDropFramesHoldsOverOTLP(t *testing.T) {
	compact := func(r *otlptest.Request) (body string) {
		must(0, topprof.OTLP(profilesAsProtobuf(r.Profiles), unlimited, func(p topprof.Profile) error {
			body = string(must(stacks.Compact(p.Pprof, stacks.Meta{})).Body)
			return nil
		}))
		return body
	}
	short, long := otlptest.New("shop", 18e17), otlptest.New("shop", 18e17)
	short.Add("", "main").Values().Append(1)
	sample := long.Add("", "main", "handler", "work")
	sample.Values().Append(1)
	long.Label(sample, "pprof.profile.drop_frames", "handler")
	sample.AttributeIndices().MoveTo(long.Profile.AttributeIndices())
	if compact(long) != compact(short) {
		t.Error("the dropped frames are stored")
	}
}

func TestAProfileOfAnotherKindCostsNoCPUProfileInItsRequest(t *testing.T) {
	sink := newMemorySink()
	e := start(t, Config{}, sink)
	const want = "shop@ 1800000010 300ms"
	series := func(name string, pprof []byte) []byte {
		return field(1, field(1, field(1, []byte("__name__")), field(2, []byte(name))), sample("a", pprof))
	}
	for _, other := range []string{"cuda/nanoseconds", "gpu_time/nanoseconds", "kprobe/count", "errors/count", "io_read_time/nanoseconds"} {
		name, unit, _ := strings.Cut(other, "/")
		push := append(series(name, pprofOf(name, unit, 5)), series("process_cpu", cpuProfile(3e8))...)
		answer := e.post(pushPath, "application/proto", push)
		if _, profiles := sink.drain(); answer.code != http.StatusOK || !strings.Contains(answer.header.Get("Tracefold-Warning"), other) || !strings.HasSuffix(describe(profiles), " 300ms") {
			t.Errorf("a push with %s: answered %+v and stored %q", other, answer, describe(profiles))
		}
		r := thirtySamples()
		second := r.ResourceProfiles().At(0).ScopeProfiles().At(0).Profiles().AppendEmpty()
		r.Profile.CopyTo(second)
		r.SetType(second.SampleType(), name, unit)
		r.SetType(second.PeriodType(), "", "")
		answer = e.post(profilesPath, typeProtobuf, profilesAsProtobuf(r.Profiles))
		if _, profiles := sink.drain(); answer.code != http.StatusOK || describe(profiles) != want {
			t.Errorf("OTLP with %s: answered %+v and stored %q", other, answer, describe(profiles))
		}
	}
	for name, both := range map[string][2][]byte{
		"nothing else is stored": {series("hits", pprofOf("hits", "count", 5)), series("memory", pprofOf("alloc_space", "bytes", 5))},
		"its type names CPU":     {series("own", pprofOf("cpu", "jiffies", 5)), series("process_cpu", cpuProfile(3e8))},
		"its series names CPU":   {series("process_cpu", pprofOf("hits", "count", 5)), series("process_cpu", cpuProfile(3e8))},
	} {
		answer := e.post(pushPath, "application/proto", append(both[0], both[1]...))
		if _, profiles := sink.drain(); answer.code != http.StatusBadRequest || len(profiles) > 0 {
			t.Errorf("%s: answered %+v and stored %q", name, answer, describe(profiles))
		}
	}
}

// L195.
func TestAnOTLPAnswerNamesAProfileOfAnUnknownTypeThatIsNotStored(t *testing.T) {
	e := start(t, Config{}, newMemorySink())
	for _, c := range []struct {
		name, unit string
		rejected   int64
	}{{"perf_events", "total", 1}, {"alloc_space", "bytes", 0}} {
		r := thirtySamples()
		second := r.ResourceProfiles().At(0).ScopeProfiles().At(0).Profiles().AppendEmpty()
		r.Profile.CopyTo(second)
		r.SetType(second.SampleType(), c.name, c.unit)
		r.SetType(second.PeriodType(), c.name, c.unit)
		request := pprofileotlp.NewExportRequestFromProfiles(r.Profiles)
		asJSON, asProtobuf := pprofileotlp.NewExportResponse(), pprofileotlp.NewExportResponse()
		must(0, asJSON.UnmarshalJSON([]byte(e.post(profilesPath, typeJSON, must(request.MarshalJSON())).body)))
		must(0, asProtobuf.UnmarshalProto([]byte(e.post(profilesPath, typeProtobuf, must(request.MarshalProto())).body)))
		conn := must(grpc.NewClient(e.conn.Target(), grpc.WithTransportCredentials(insecure.NewCredentials())))
		byGRPC := must(pprofileotlp.NewGRPCClient(conn).Export(t.Context(), request))
		must(0, conn.Close())
		for i, answer := range []pprofileotlp.ExportResponse{asJSON, asProtobuf, byGRPC} {
			if s := answer.PartialSuccess(); s.RejectedProfiles() != c.rejected || strings.Contains(s.ErrorMessage(), c.name+"/"+c.unit) != (c.rejected > 0) {
				t.Errorf("%s, by protocol %d: %d were rejected, with %q", c.name, i, s.RejectedProfiles(), s.ErrorMessage())
			}
		}
	}
}
