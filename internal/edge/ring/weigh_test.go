package ring

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/edge/intake"
	"tracefold/internal/span/cost"
	"tracefold/internal/span/record"
	"tracefold/internal/tools/workload"
)

// addWorkload adds some seconds of requests, and returns their bytes by service.
func (r *rig) addWorkload(seconds time.Duration) (sent map[string]int64, requests int64) {
	sent = map[string]int64{}
	g := workload.New(workload.Config{Seed: 1, Variant: workload.Keys, Services: 100, SpansPerSecond: 1000})
	for batch := range g.Batches(0, time.Now(), time.Now().Add(seconds*time.Second)) {
		request := new(workload.Encoder).Append(nil, batch)
		b, err := record.NewParser(nil).Traces(request)
		if err != nil {
			r.t.Fatal(err)
		}
		td, _ := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(request) // the parser took it
		service, _ := td.ResourceSpans().At(0).Resource().Attributes().Get("service.name")
		sent[service.Str()], requests = sent[service.Str()]+int64(len(request)), requests+1
		r.Add(intake.Request{Body: request}, b)
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(time.Second)
	return sent, requests
}

func TestWeighingGivesEachServiceTheBytesThatItSentInATime(t *testing.T) {
	withRing(t, Config{Bytes: 256 << 20}, func(r *rig) {
		r.addWorkload(1)
		from := time.Now().UnixNano()
		sent, requests := r.addWorkload(5)
		to := time.Now().UnixNano()
		r.addWorkload(1)

		w, err := r.Weigh(r.t.Context(), from, to, []string{"tenant.id"}, unpaced)
		if err != nil || w.Requests != requests || w.Read != requests || len(w.Services) != len(sent) {
			t.Fatalf("of %d requests from %d services, it read %d of %d from %d: %v", requests, len(sent), w.Read, w.Requests, len(w.Services), err)
		}
		for _, s := range w.Services {
			if s.Bytes != sent[s.Name] {
				t.Errorf("%s sent %d bytes, and has %d", s.Name, sent[s.Name], s.Bytes)
			}
			if slices.ContainsFunc(s.Keys, func(k cost.Key) bool { return k.Name == "tenant.id" }) {
				t.Errorf("%s has a dropped key: %v", s.Name, s.Keys)
			}
			if s.Name == "runaway-keys" && (s.Keys[0].Name != "kestrelway.custom.*" || s.Keys[0].Bytes < s.Bytes/2) {
				t.Errorf("the service with runaway keys has %+v", s)
			}
		}
	})
}

func unpaced(_ context.Context, work func()) error { work(); return nil }

func TestWeighingScalesUpWhatItHadTimeFor(t *testing.T) {
	withRing(t, Config{Bytes: 32 << 20}, func(r *rig) {
		// A sample that was not random would miss that the later requests are larger.
		r.add(1000, 100)
		r.add(1000, 2000)
		time.Sleep(time.Second)
		whole, err := r.Weigh(r.t.Context(), 0, math.MaxInt64, nil, unpaced)
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(r.t.Context(), 500*time.Millisecond+time.Microsecond)
		defer cancel()
		part, err := r.Weigh(ctx, 0, math.MaxInt64, nil, func(_ context.Context, work func()) error { time.Sleep(time.Millisecond); work(); return nil })
		if err != nil || part.Read != 500 || part.Requests != 2000 || math.Abs(float64(part.Services[0].Bytes)/float64(whole.Services[0].Bytes)-1) > 0.1 {
			t.Errorf("all requests give %+v, and a quarter of them %+v, %v", whole, part, err)
		}
	})
}

func BenchmarkWeigh(b *testing.B) {
	var requests [][]byte
	from, spans := time.Unix(1_800_000_000, 0), 0
	for batch := range workload.New(workload.Config{Seed: 1, SpansPerSecond: 20_000}).Batches(0, from, from.Add(5*time.Second)) {
		requests = append(requests, slices.Concat(make([]byte, bodyHead), new(workload.Encoder).Append(nil, batch)))
	}
	parser := record.NewParser(nil)
	for b.Loop() {
		var tally cost.Tally
		for _, body := range requests {
			_ = walkRecord(body, parser, func(batch *record.Batch, _ int) { batch.Weigh(&tally); spans += batch.Spans() })
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(spans), "ns/span")
}
