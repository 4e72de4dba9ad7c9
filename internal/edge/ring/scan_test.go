package ring

import (
	"encoding/base64"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/base/vfs"
	"tracefold/internal/edge/intake"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
	"tracefold/internal/span/search"
)

// scan returns the traces that match, which it asks for three at a time, and how many requests that read.
func (r *rig) scan(s search.Sought) (ids []span.TraceID, read int64) {
	r.t.Helper()
	program, err := search.Compile(s, nil)
	if err != nil {
		r.t.Fatal(err)
	}
	r.current(r.t.Context())
	var reads atomic.Int64
	r.disk.SetFault(func(op vfs.Op, name string) error {
		if op == vfs.OpRead && strings.HasSuffix(name, dataSuffix) {
			reads.Add(1)
		}
		return nil
	})
	for found := (Scanned{Next: End}); !found.Done; {
		found = r.Scan(r.t.Context(), Scan{Program: program, Leads: 1, Until: End.Arrival, From: found.Next, Want: 3})
		for _, hit := range found.Hits {
			ids = append(ids, hit.Trace)
		}
	}
	return ids, reads.Load() / 2
}

func having(all ...search.Condition) search.Sought { return search.Sought{Query: search.Spans(all...)} }

// addSpans adds one request, whose spans are of the traces from first on.
func (r *rig) addSpans(first, n int, fill func(i int, s ptrace.Span)) {
	td := ptrace.NewTraces()
	spans := td.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans()
	for i := first; i < first+n; i++ {
		s := spans.AppendEmpty()
		s.SetTraceID(pcommon.TraceID(idOf(i)))
		s.SetSpanID(pcommon.SpanID{1})
		s.SetStartTimestamp(pcommon.NewTimestampFromTime(time.Now()))
		s.SetEndTimestamp(s.StartTimestamp())
		fill(i, s)
	}
	request, _ := new(ptrace.ProtoMarshaler).MarshalTraces(td) // the parser reports a bad one
	b, err := record.NewParser(nil).Traces(request)
	if err != nil {
		r.t.Fatal(err)
	}
	r.Add(intake.Request{Body: request}, b)
	time.Sleep(time.Second)
}

func TestAScanReadsOnlyTheRequestsThatMayMatch(t *testing.T) {
	withRing(t, Config{Bytes: 32 << 20}, func(r *rig) {
		began := time.Now()
		for request := range 300 {
			r.addSpans(1+100*request, 100, func(i int, s ptrace.Span) {
				s.Attributes().PutStr("order", fmt.Sprint("o", i))
				s.Attributes().PutInt("tenant", int64(i%10))
				if i%100 == 1 || i == 5557 { // every request has a slow failure, but of another tenant
					s.Status().SetCode(ptrace.StatusCodeError)
					s.SetStartTimestamp(s.EndTimestamp() - 1e9)
				}
			})
		}
		inTime := having(search.Condition{Field: search.OfSpan, Op: search.Matches, Value: "o5+7"})
		inTime.From, inTime.To = began.Add(55*time.Second).UnixNano(), began.Add(56*time.Second).UnixNano()
		for name, s := range map[string]search.Sought{
			"by key": having(search.Has("order", "o5557")), "under any key": having(search.Has("", "o5557")), "by time": inTime,
			"failed": having(search.Has("tenant", "7"), search.Is(search.Status, "error")),
			"slow":   having(search.Has("tenant", "7"), search.Condition{Field: search.Duration, Op: search.Greater, Value: "900ms"}),
		} {
			if ids, read := r.scan(s); !slices.Equal(ids, []span.TraceID{idOf(5557)}) || read > 2 {
				t.Errorf("%s: it read %d requests, and found %v", name, read, ids)
			}
		}
		if ids, _ := r.scan(having(search.Has("tenant", "7"))); len(ids) != 3000 {
			t.Errorf("going on within requests gives %d traces", len(ids))
		}
	})
}

func TestAScanFindsWhatIsPastTheParsersLimitsOrHasABadClock(t *testing.T) {
	withRing(t, Config{Bytes: 64 << 20}, func(r *rig) {
		from := time.Now().UnixNano()
		for i, fill := range []func(ptrace.Span){
			func(s ptrace.Span) {
				for n := range record.MaxSpanAttributes {
					s.Attributes().PutInt(fmt.Sprint("key", n), 1)
				}
				s.Attributes().PutStr("last", "sought")
			},
			func(s ptrace.Span) {
				for n := range record.MaxEventNames {
					s.Events().AppendEmpty().SetName(fmt.Sprint("event", n))
				}
				s.Events().AppendEmpty().SetName("sought")
			},
			func(s ptrace.Span) {
				list := s.Attributes().PutEmptySlice("list")
				for n := range 600_000 {
					list.AppendEmpty().SetInt(int64(n))
				}
				list.AppendEmpty().SetStr("sought")
			},
			func(s ptrace.Span) { s.SetEndTimestamp(5); s.Attributes().PutStr("early", "sought") },
		} {
			r.addSpans(i+1, 1, func(_ int, s ptrace.Span) { fill(s) })
		}
		s := having(search.Has("", "sought"))
		s.From = from
		if ids, _ := r.scan(s); len(ids) != 4 {
			t.Errorf("it finds %v", ids)
		}
	})
}

// Earlier releases wrote no index of terms.
func TestAScanNeedsNoGoodIndexOfTerms(t *testing.T) {
	cfg := Config{Bytes: 1 << 20}
	withRing(t, cfg, func(r *rig) {
		r.add(120, 1000)
		r.stop()
		for i, name := range slices.DeleteFunc(r.disk.Files(), func(name string) bool { return !strings.HasSuffix(name, termsSuffix) }) {
			if i%4 == 0 {
				_ = r.disk.Remove(name) // it is there
			} else {
				r.disk.Flip(name, []int64{1: 20, 60, 480}[i%4]) // the header, the summaries, a bucket
			}
		}
		r.start(cfg)
		for i := 1; i < len(r.payloads); i++ {
			if ids, _ := r.scan(having(search.Has("payload", base64.StdEncoding.EncodeToString(r.payloads[i])))); !slices.Equal(ids, []span.TraceID{idOf(i)}) {
				t.Fatalf("request %d: %v", i, ids)
			}
		}
	})
}

func TestBorrowsTheDiskThatNothingElseNeeds(t *testing.T) {
	var spare atomic.Int64
	spare.Store(3 << 20)
	withRing(t, Config{Bytes: 1 << 20, Spare: spare.Load}, func(r *rig) {
		takes := func(when string, want int64) {
			time.Sleep(2 * time.Second)
			if used := r.used(); used > want || used < want*8/10 || r.Size() > want || r.Size() < used-vfs.Block {
				t.Errorf("%s it takes %d bytes, and says %d; want %d", when, used, r.Size(), want)
			}
			r.check()
		}
		r.add(1000, 5000)
		takes("at first", 4<<20)
		r.disk.SetCapacity(4 << 20)
		takes("on a small disk", 3<<20)
		spare.Store(1 << 20)
		takes("with less to spare", 2<<20)
		spare.Store(-1 << 30)
		takes("with nothing to spare", 1<<20)
	})
}

func TestTheNextFileTakesOverTheMemoryOfTermsUnlessASearchHasThem(t *testing.T) {
	withRing(t, Config{Bytes: 32 << 20, FileBytes: 64 << 10}, func(r *rig) {
		// next fills the open file, and returns the terms of the one after it.
		next := func() []record.Term {
			for first, tries := uint64(math.MaxUint64), 0; ; tries++ {
				r.addSpans(1+100*tries, 100, func(i int, s ptrace.Span) { s.Attributes().PutStr("order", fmt.Sprint(time.Now(), i)) })
				r.Find(r.t.Context(), Search{})
				r.Ring.disk.Lock()
				f := r.open()
				r.Ring.disk.Unlock()
				if f == nil {
					continue
				}
				if first = min(first, f.number); f.number > first {
					return f.terms.terms
				}
			}
		}
		if a, b := next(), next(); &a[0] != &b[0] {
			t.Error("the memory was not used again")
		}
		files, _ := r.current(r.t.Context())
		searched := files[len(files)-1].terms.terms
		want := slices.Clone(searched)
		if next(); !slices.Equal(searched, want) {
			t.Error("the terms changed under a search")
		}
	})
}
