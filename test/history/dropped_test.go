package history

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/bucket"
	"tracefold/internal/center/bucket/buckettest"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
	"tracefold/test/routes"
)

var plantedKeys = []string{"email", "tenant", "url.path", "server.address", "db.name", "messaging.destination.name", "service.version", "service.namespace"}

// planted returns failed traces of the service back that have a word under each of plantedKeys.
func planted(start time.Time, word string) (traces []querytest.Trace) {
	pair := func(key string) *span.Pair {
		p := span.NewPair(key, span.TypeString, word)
		if p.Added = key == "tenant"; key == "url.path" {
			p = span.NewPair(key, span.TypeString, "/u/"+word)
		}
		return p
	}
	resource := span.NewResource([]*span.Pair{pair("service.namespace"), pair("service.version")})
	for trace := range byte(20) {
		t := querytest.Trace{ID: span.TraceID{1, trace}}
		for i, keys := range [][]string{{"email", "tenant", "url.path"}, {"server.address"}, {"db.name"}, {"messaging.destination.name"}} {
			s := span.Span{
				ID: uint64(i + 1), Parent: uint64(min(i, 1)), Start: start.UnixNano(), End: start.Add(time.Millisecond).UnixNano(), Status: span.StatusError,
				Op: span.NewOp("back", "GET", []span.Kind{span.KindServer, span.KindClient}[min(i, 1)]), Resource: resource,
			}
			for _, key := range keys {
				s.Attrs = append(s.Attrs, span.Attr{Pair: pair(key)})
			}
			s.Derive()
			t.Spans = append(t.Spans, s)
		}
		traces = append(traces, t)
	}
	return traces
}

// The value is only in blocks of history, of each length, when its keys are dropped.
func TestNoRouteShowsADroppedValueFromABlockOfHistory(t *testing.T) { sweepBlocks(t, nil) }

// The blocks are only in a bucket, and the center is rebuilt from that after the drop.
func TestNoRouteShowsADroppedValueFromABucket(t *testing.T) { sweepBlocks(t, buckettest.NewMem(1)) }

func sweepBlocks(t *testing.T, b bucket.Bucket) {
	testenv.Long(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const word = "amethyst"
		limits := ledger.DefaultLimits
		limits.RetainModels, limits.RetainSteps = time.Hour, [...]time.Duration{2 * day, 3 * day, 4 * day}
		limits.CacheBytes = 1
		cfg := querytest.Within(limits)
		cfg.Bucket = b
		s, end := siteOf(t, querytest.New(t, cfg)), time.Now()
		if b != nil {
			time.Sleep(time.Second) // it reads the bucket first
		}
		drop := func(keys ...string) {
			_, err := s.Ledger.Heard(t.Context(), "r1", link.Status{DropKeys: append([]string{}, keys...)})
			s.must(err)
			synctest.Wait()
		}
		drop()
		var ranges [][]routes.Request
		for _, age := range []time.Duration{5 * day, 4 * day, 3 * day, 2 * day} {
			start := end.Add(-age + 3*time.Hour)
			s.Deliver("r1", spool.Window{Start: start, Model: s.fit(start, word, planted(start, word)...)})
			subject := routes.Subject{
				Service: "back", Operation: "GET", Keys: []string{"email", "tenant"}, Dimensions: []string{"tenant"}, Trace: span.TraceID{1}.String(),
				From: start.Add(-time.Hour).Unix(), To: start.Add(2 * time.Hour).Unix(),
			}
			ranges = append(ranges, slices.DeleteFunc(subject.Requests(), func(r routes.Request) bool {
				return strings.Contains(r.Route, "/real") || r.Route == "GET /ui/api/trace" || r.Route == "GET /ui/api/intake_costs" // they read no sums
			}))
		}
		s.Deliver("r1", spool.Window{Start: end.Add(-window), Model: querytest.Fit(t, window)})
		time.Sleep(5 * time.Minute)
		if r := s.Ledger.Cached().Region("r1"); r.Horizon.Folded.Before(end.Add(-2*day+4*time.Hour)) || len(r.CoarseRuns(r.First, r.Next)) < 2 {
			t.Fatalf("the history is not in blocks: %+v, %v", r.Horizon, r.CoarseRuns(r.First, r.Next))
		}
		for i, all := range ranges {
			showing := routes.Showing(t, s.client, address, word, all) // which also fills the caches
			for _, part := range []string{"/tracefold/v1/operations", "/tracefold/v1/edges", "/ui/api/values", "/ui/api/profile", "/api/v1/query_range", "/tempo/api/metrics", "/LabelValues"} {
				if !slices.ContainsFunc(showing, func(r routes.Request) bool { return strings.Contains(r.Target, part) }) {
					t.Errorf("range %d: before the drop, no request with %q shows the value", i, part)
				}
			}
		}
		if drop(plantedKeys...); b != nil {
			time.Sleep(10 * time.Second)
			s.Stop()
			s = siteOf(t, querytest.New(t, cfg))
			time.Sleep(time.Second)
		}
		for i, all := range ranges {
			if leaks := routes.Showing(t, s.client, address, word, all); len(leaks) > 0 {
				t.Errorf("range %d: the value shows in %q", i, leaks)
			}
			if kept := routes.Showing(t, s.client, address, "GET", all); len(kept) == 0 {
				t.Errorf("range %d: the spans are gone too", i)
			}
		}
	})
}
