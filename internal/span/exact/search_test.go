package exact_test

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/archive"
	"tracefold/internal/edge/intake"
	"tracefold/internal/edge/supply"
	"tracefold/internal/span"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/exact/exacttest"
	"tracefold/internal/span/record"
	"tracefold/internal/span/search"
	"tracefold/internal/span/search/searchtest"
	"tracefold/internal/testenv"
)

var searchSeed = flag.Uint64("search-seed", 1, "the seed of the drawn traffic and queries")

// searched has no sample, and rings of many small files.
var searched = options{bits: 20e6, ring: 4 << 20, center: 1 << 30, oneIn: -1}

// shop sends orders, whose spans have every kind of value in every place.
type shop struct {
	*world
	all    searchtest.Sent
	orders []span.TraceID // order i has the id ORD-i
}

func (s *shop) one(from ...any) any { return from[s.rng.IntN(len(from))] }

func (s *shop) fill(m pcommon.Map) {
	n := func() int { return s.rng.IntN(40) }
	for _, a := range [][2]any{
		{"tenant", fmt.Sprint("t", n())}, {"count", s.one(n(), float64(n()), fmt.Sprint(n()), -n(), 1<<40+n())}, {"share", float64(n()) / 8},
		{"cached", s.one(true, false, "true")}, {"digest", []byte{byte(n()), 0xff}}, {"items", []any{fmt.Sprint("sku", n()), n(), []any{n() + 100}}},
		{"address", map[string]any{"city": fmt.Sprint("città ", n())}}, {"note", s.one("", nil, strings.Repeat("x", 150)+fmt.Sprint(n())+strings.Repeat("y", 150))},
		{s.one("http.status_code", "http.response.status_code"), s.one(200, 200, 404, "200", "503", 500)}, {"error", s.one(false, false, "no", true, "true")},
		{s.one("url.path", "http.route"), fmt.Sprint("/orders/", 12345+n())},
	} {
		if s.rng.IntN(5) == 0 {
			_ = m.PutEmpty(a[0].(string)).FromRaw(a[1]) // it knows all these types
		}
	}
}

// sell sends so many orders each second. Every fifth call goes to the other region.
func (s *shop) sell(seconds, each int) {
	for range seconds {
		var batches [2][4]ptrace.Traces
		var call func(trace span.TraceID, parent pcommon.SpanID, region, depth int) ptrace.Span
		call = func(trace span.TraceID, parent pcommon.SpanID, region, depth int) ptrace.Span {
			service := s.rng.IntN(4)
			td := &batches[region][service]
			if *td == (ptrace.Traces{}) {
				*td = ptrace.NewTraces()
				rs := td.ResourceSpans().AppendEmpty()
				rs.Resource().Attributes().PutStr("service.name", fmt.Sprint("service", service))
				rs.Resource().Attributes().PutStr("deployment.environment", s.one("prod", "staging").(string))
				scope := rs.ScopeSpans().AppendEmpty().Scope()
				scope.SetName(fmt.Sprint("library", s.rng.IntN(9)))
				s.fill(rs.Resource().Attributes())
				rs.Resource().Attributes().RemoveIf(func(key string, _ pcommon.Value) bool { return strings.HasPrefix(key, "http.") })
				s.fill(scope.Attributes())
			}
			sp := td.ResourceSpans().At(0).ScopeSpans().At(0).Spans().AppendEmpty()
			sp.SetTraceID(pcommon.TraceID(trace))
			sp.SetSpanID(pcommon.SpanID(binary.BigEndian.AppendUint64(nil, s.rng.Uint64())))
			sp.SetParentSpanID(parent)
			sp.SetName(fmt.Sprint("operation", s.rng.IntN(30)))
			sp.SetKind(ptrace.SpanKind(s.rng.IntN(6)))
			end := time.Now().Add(-time.Duration(s.rng.IntN(1e9)))
			sp.SetEndTimestamp(pcommon.NewTimestampFromTime(end))
			sp.SetStartTimestamp(pcommon.NewTimestampFromTime(end.Add(-time.Duration(s.rng.IntN(7)) * 100 * time.Millisecond)))
			switch s.fill(sp.Attributes()); s.rng.IntN(12) {
			case 0:
				sp.Status().SetCode(ptrace.StatusCodeError)
				sp.Status().SetMessage(fmt.Sprint("refused ", s.rng.IntN(9)))
			case 1:
				sp.Status().SetCode(ptrace.StatusCodeOk)
			case 2, 3:
				e := sp.Events().AppendEmpty()
				e.SetName(s.one("retry", "exception").(string))
				e.Attributes().PutStr("exception.type", s.one("Timeout", "Refused").(string))
				s.fill(e.Attributes())
			case 4:
				s.fill(sp.Links().AppendEmpty().Attributes())
			}
			for range s.rng.IntN(4 - depth) {
				call(trace, sp.SpanID(), (region+s.rng.IntN(5)/4)%2, depth+1)
			}
			return sp
		}
		for range each {
			id := s.randomID()
			call(id, pcommon.SpanID{}, len(s.orders)%2, 0).Attributes().PutStr("order.id", fmt.Sprint("ORD-", len(s.orders)))
			s.orders = append(s.orders, id)
		}
		for region, ofServices := range batches {
			for _, td := range ofServices {
				if td != (ptrace.Traces{}) {
					s.deliver(fmt.Sprint("r", region+1), td)
				}
			}
		}
		time.Sleep(time.Second)
	}
}

// deliver gives a request to a node as intake does. The Collector writes fields last to first, and SDKs first to last.
func (s *shop) deliver(region string, td ptrace.Traces) {
	request, err := new(ptrace.ProtoMarshaler).MarshalTraces(td)
	if ordered := new(tracepb.TracesData); err == nil && s.rng.IntN(2) == 0 && proto.Unmarshal(request, ordered) == nil {
		request, err = proto.Marshal(ordered)
	}
	b, parsing := record.NewParser(nil).Traces(request)
	if err := errors.Join(err, parsing); err != nil {
		s.t.Fatal(err)
	}
	s.all.Add(region, td)
	s.sent.Add(region, request)
	b.Detach(func(span.TraceID) bool { return false })
	for range 1 + s.rng.IntN(5)/4 { // some are resent
		anyUp[*supply.Node](s.world, s.regions[region].Group).OnStored(intake.Request{Encoding: intake.Gzip, Body: exacttest.Gzip(request)}, b)
	}
}

var bubbleStart = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)

func (w *world) search(q archive.RingQuery) (*archive.RingResults, []string) {
	w.t.Helper()
	q.From = cmp.Or(q.From, bubbleStart)
	found, err := w.archive().SearchRings(w.t.Context(), q)
	if err != nil {
		w.t.Fatal(err)
	}
	var ids []string
	for _, m := range found.Traces {
		w.judge(m.Trace.TraceID, m.Trace, nil)
		ids = append(ids, m.ID)
	}
	slices.Sort(ids)
	return found, ids
}

func TestASearchFindsExactlyWhatAScanOfTheSentRequestsFinds(t *testing.T) {
	testenv.Long(t)
	simulate(t, searched, func(w *world) {
		t := w.t
		w.rng = rand.New(rand.NewPCG(*searchSeed, 35))
		s := &shop{world: w}
		s.sell(100, 4)
		some := 0
		for range 400 {
			c := s.all.Draw(w.rng)
			found, ids := w.search(archive.RingQuery{Query: c.Query, From: c.From, To: c.To, Regions: c.Regions, Limit: archive.MaxTraces, Budget: time.Minute})
			if text, _ := json.Marshal(c.Query); !slices.Equal(ids, c.Want) || found.Complete == cmp.Or(c.From, bubbleStart).Before(bubbleStart) {
				t.Fatalf("%s in %v from %s to %s: found %d traces, want %d; complete %t, %q", text, c.Regions, c.From, c.To, len(ids), len(c.Want), found.Complete, found.Notes)
			}
			if len(ids) > 0 && len(ids) < len(s.orders) {
				some++
			}
		}
		if some < 200 {
			t.Errorf("only %d queries told the traces apart", some)
		}
	})
}

func order(i int) archive.RingQuery {
	return archive.RingQuery{Query: search.Spans(search.Has("", fmt.Sprint("ORD-", i)))}
}

// everyOrder has no use of the index.
var everyOrder = archive.RingQuery{Query: search.Spans(search.Condition{Field: search.Attribute, Key: "order.id", Op: search.Exists}), Limit: archive.MaxTraces}

func TestAnOrderIsFoundWithinASecondAndFewBytes(t *testing.T) {
	simulate(t, searched, func(w *world) {
		t := w.t
		s := &shop{world: w}
		s.sell(60, 4)
		for _, i := range []int{0, 101, len(s.orders) - 1} {
			began, sent := time.Now(), w.regions["r1"].wan.Sent()
			found, ids := w.search(order(i))
			if !slices.Equal(ids, []string{s.orders[i].String()}) || !found.Complete || found.Traces[0].Matches != 1 || w.judge(s.orders[i], found.Traces[0].Trace, nil) > 0 {
				t.Errorf("order %d: %+v", i, found)
			}
			if took, bytes := time.Since(began), w.regions["r1"].wan.Sent()-sent; took > time.Second || bytes > 20<<10 {
				t.Errorf("order %d took %s and %d bytes", i, took, bytes)
			}
		}
		found, ids := w.search(archive.RingQuery{Query: search.Spans()})
		if len(ids) != 20 || found.Complete || len(found.Notes) > 0 || found.Regions[0].State != archive.AtLimit {
			t.Errorf("a search for anything gives %d traces, and %+v", len(ids), found.Regions)
		}
		for _, m := range found.Traces {
			if age := time.Since(m.Start); age < exact.Lag || age > 2*exact.Lag {
				t.Errorf("a trace is %s old, and so not among the newest whose spans have all come", age)
			}
		}
	})
}

// slowDisks makes each read of a ring's requests take a while, and counts them.
func (w *world) slowDisks(each time.Duration) *atomic.Int64 {
	reads := new(atomic.Int64)
	for _, r := range w.regions {
		for _, name := range r.Names {
			r.Up(name).Disk.SetFault(func(op vfs.Op, file string) error {
				if op == vfs.OpRead && strings.HasSuffix(file, ".requests") {
					reads.Add(1)
					time.Sleep(each)
				}
				return nil
			})
		}
	}
	return reads
}

func TestASearchSaysWhatItDidNotCover(t *testing.T) {
	simulate(t, searched, func(w *world) {
		t := w.t
		s, began := &shop{world: w}, time.Now()
		s.sell(200, 4)
		// Each order that is not found must have come at a time that the answer does not claim for its region.
		want := func(q archive.RingQuery, words string, states ...archive.SearchState) {
			t.Helper()
			found, ids := w.search(q)
			if said := strings.Join(found.Notes, "; "); found.Complete != (words == "") || !strings.Contains(said, words) || (len(ids) == len(s.orders)) != (words == "" || !q.From.IsZero()) {
				t.Errorf("it finds %d of %d and says %q, complete %t; want %q", len(ids), len(s.orders), said, found.Complete, words)
			}
			for i, id := range s.orders {
				r, arrived := found.Regions[i%2], began.Add(time.Duration(i/4)*time.Second)
				inGap := slices.ContainsFunc(r.Gaps, func(g archive.Gap) bool { return !arrived.Before(g.From) && !arrived.After(g.To) })
				if covered := arrived.After(r.SearchedFrom) && !arrived.After(r.SearchedTo) && !inGap; r.State != states[i%2] || covered && !slices.Contains(ids, id.String()) {
					t.Fatalf("%q: order %d of %s is missing, or the state is wrong: %+v", words, i, arrived, r)
				}
			}
		}
		want(everyOrder, "", archive.Finished, archive.Finished)
		early := everyOrder
		early.From = began.Add(-time.Hour)
		want(early, "r2: its rings hold every span only since", archive.Finished, archive.Finished)

		w.slowDisks(20 * time.Millisecond)
		short := everyOrder
		short.Budget = 2 * time.Second
		want(short, "r1: the search's budget was spent, and it covered only", archive.OutOfBudget, archive.OutOfBudget)
		w.slowDisks(0)

		w.regions["r2"].wan.Cut()
		watched, asked, first := everyOrder, time.Now(), time.Duration(0)
		watched.Progress = func(so *archive.RingResults) {
			if first == 0 && len(so.Traces) > 0 && !so.Done && so.Regions[1].State == archive.Searching {
				first = time.Since(asked)
			}
		}
		if want(watched, "r2: it did not answer in time", archive.Finished, archive.Unreachable); first == 0 || first > time.Second {
			t.Errorf("with a silent region, the first results came after %s", first)
		}
		time.Sleep(time.Minute)
		want(everyOrder, "r2: its link to the center is down", archive.Finished, archive.Unreachable)
		w.regions["r2"].wan.Heal()
		time.Sleep(time.Minute)

		r1 := w.regions["r1"]
		other := r1.Names[(slices.Index(r1.Names, r1.shipper())+1)%3]
		r1.Net.Isolate(other)
		want(everyOrder, "r1: node "+other+" did not answer", archive.Finished, archive.Finished)
		r1.Net.Heal()
		time.Sleep(time.Minute)

		dead := r1.shipper()
		_ = r1.Kill(dead) // it has no error to tell
		time.Sleep(time.Minute)
		want(everyOrder, "r1: node "+dead+" did not answer", archive.Finished, archive.Finished)
		r1.Start(dead)
		time.Sleep(time.Minute)
		want(everyOrder, "r1: its rings hold every span only since", archive.Finished, archive.Finished) // it lost power
	})
}

func TestASearchEndsWhenNobodyWaits(t *testing.T) {
	simulate(t, searched, func(w *world) {
		t := w.t
		(&shop{world: w}).sell(200, 4)
		reads := w.slowDisks(20 * time.Millisecond)
		ctx, leave := context.WithTimeout(w.t.Context(), time.Second)
		defer leave()
		if _, err := w.archive().SearchRings(ctx, everyOrder); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatal(err)
		}
		time.Sleep(2 * time.Second)
		before := reads.Load()
		if time.Sleep(time.Minute); before == 0 || reads.Load() != before {
			t.Errorf("the nodes had read %d requests, and went on to %d", before, reads.Load())
		}
	})
}

// The index was made before the key was dropped, so it knows the values.
func TestADroppedKeyIsNeitherFoundNorConfirmed(t *testing.T) {
	o := searched
	o.dropKeys = new([]string)
	simulate(t, o, func(w *world) {
		(&shop{world: w}).sell(30, 4)
		*o.dropKeys = []string{"order.id"}
		for _, r := range w.regions {
			for _, name := range r.Names {
				_ = r.Kill(name) // it has no error to tell
				time.Sleep(time.Second)
				for _, file := range r.Disks[name].Files() { // Start cuts the power
					if f, err := r.Disks[name].Append(file); err != nil || errors.Join(f.Sync(), f.Close(), r.Disks[name].SyncDir(path.Dir(file))) != nil {
						t.Fatal("cannot sync", file)
					}
				}
				r.Start(name)
			}
		}
		time.Sleep(time.Minute)
		if all, err := w.archive().SearchRings(w.t.Context(), archive.RingQuery{Query: search.Spans(), Limit: archive.MaxTraces}); err != nil || len(all.Traces) != 30*4 {
			t.Fatal("the rings do not hold every order after the restart", err)
		}
		reads := w.slowDisks(0)
		for _, key := range []string{"order.id", ""} {
			var answers [2][]byte
			for i, value := range []string{"ORD-7", "ORD-never"} {
				found, ids := w.search(archive.RingQuery{Query: search.Spans(search.Has(key, value))})
				if len(ids) > 0 || key != "" && (reads.Load() > 0 || !slices.Contains(found.Notes, `r2: it drops the key "order.id", so no span has it`)) {
					t.Errorf("%s=%s read %d requests, and gives %v, %q", key, value, reads.Load(), ids, found.Notes)
				}
				for i := range found.Regions {
					found.Regions[i].SearchedTo = time.Time{}
				}
				answers[i], _ = json.Marshal(found)
			}
			if !slices.Equal(answers[0], answers[1]) {
				t.Errorf("a value that was sent gives\n%s\nand one that was not\n%s", answers[0], answers[1])
			}
		}
	})
}
