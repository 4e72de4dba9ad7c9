package check

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/testenv"
	"tracefold/internal/tools/load/sent"
)

const (
	first   = 1_800_000_000 // the start of the first window
	length  = 60
	perTurn = 12 // spans in a request
)

// scene is what was sent, and a center that holds it rightly until a test changes it.
type scene struct {
	naiveCenter
	requests []*sent.Request
	relayed  []*sent.Request // through a Collector
	cfg      Config
}

// newScene sends a request in each second of three windows, but for a pause from second 100 to 110.
func newScene() *scene {
	s, r := &scene{cfg: Config{MaxError: 0.011, Wait: time.Nanosecond}}, rand.New(rand.NewPCG(1, 1))
	for second := int64(first + 5); second < first+3*length-5; second++ {
		if second >= first+100 && second < first+110 {
			continue
		}
		var spans []fact
		for range perTurn {
			spans = append(spans, fact{fmt.Sprint("service", second%3), fmt.Sprint("op", r.IntN(1+r.IntN(8))),
				second*1e9 - r.Int64N(3e9), int64(1e6 * math.Exp(r.NormFloat64())), r.IntN(20) == 0})
		}
		s.spans = append(s.spans, spans...)
		p := sent.Profile{Service: spans[0].service, End: second, Samples: 100, Nanos: 1e9}
		s.send(second, sent.Acknowledged, spans...).Profiles, s.profiles = []sent.Profile{p}, append(s.profiles, p)
	}
	for start := int64(first); start < first+4*length; start += length {
		s.windows = append(s.windows, window{Region: "r1", Start: time.Unix(start, 0), State: applied, AppliedAt: time.Unix(start+85, 0)})
	}
	return s
}

func (s *scene) send(second int64, outcome sent.Outcome, spans ...fact) *sent.Request {
	r := &sent.Request{Region: "r1", Sent: time.Unix(second, 0), Answered: time.Unix(second, 5e6), Attempts: 1, Outcome: outcome}
	for _, f := range spans {
		r.Spans = append(r.Spans, sent.Span{Service: f.service, Name: f.name, End: f.end / 1e9, Duration: sent.DurationOf(f.duration), Error: f.failed})
	}
	s.requests = append(s.requests, r)
	return r
}

// run splits the requests over two records, as two senders would.
func (s *scene) run(t *testing.T) (*Result, error) {
	slices.SortStableFunc(s.requests, func(a, b *sent.Request) int { return a.Answered.Compare(b.Answered) })
	var parts [2][]*sent.Request
	for i, r := range s.requests {
		parts[i%2] = append(parts[i%2], r)
	}
	s.cfg.ViaCollectors = []string{writeRecord(t, s.relayed)}
	s.cfg.Records = append(s.cfg.Records, writeRecord(t, parts[0]), writeRecord(t, parts[1]), s.cfg.ViaCollectors[0])
	server := httptest.NewServer(&s.naiveCenter)
	defer server.Close()
	s.cfg.Center, s.cfg.Export = server.URL, s.export
	return Run(t.Context(), s.cfg)
}

func writeRecord(t *testing.T, requests []*sent.Request) string {
	f, err := os.Create(filepath.Join(t.TempDir(), "record"))
	if err != nil {
		t.Fatal(err)
	}
	w := sent.NewWriter(f)
	for _, r := range requests {
		w.Add(r)
	}
	if err := errors.Join(w.Close(), f.Close()); err != nil {
		t.Fatal(err)
	}
	return f.Name()
}

// relay has a Collector acknowledge a request in that second.
func (s *scene) relay(second int64) *sent.Request {
	at := time.Unix(first+second, 0)
	r := &sent.Request{Region: "r1", Sent: at, Answered: at, Attempts: 1, Outcome: sent.Acknowledged}
	s.relayed = append(s.relayed, r)
	return r
}

func scale(factor float64) func([]fact) []fact {
	return func(spans []fact) []fact {
		for i := range spans {
			spans[i].duration = int64(float64(spans[i].duration) * factor)
		}
		return spans
	}
}

// odd is a span that the scene does not have.
func odd(second int64) fact { return fact{"service0", "odd", (first + second) * 1e9, 5e6, false} }

// sendBadClock sends a span dated years ago, just before the second window.
func (s *scene) sendBadClock() { s.send(first+59, sent.Acknowledged, odd(-1e8)) }

func (s *scene) shutOut() {
	s.requests[0].ShutOut = []int64{first + 102, first + 103, first + 105, first + 107}
}

func (s *scene) fold(flag bool) {
	for i, f := range s.spans {
		if f.service == "service1" && f.name != "op0" {
			s.spans[i].name = "(other)"
		}
	}
	for i := range s.windows {
		if flag {
			s.windows[i].Coarsened, s.windows[i].Flagged = true, []flagged{{Service: "service1", Error: 0.011}}
		}
	}
}

func (s *scene) version(sent, queried, exported string) {
	s.versions = [2]string{queried, exported}
	for _, r := range s.requests {
		for i := range r.Spans {
			r.Spans[i].Row.Version = sent
		}
	}
}

func TestVerdicts(t *testing.T) {
	testenv.Long(t)
	counts, durations := []string{Counts, Regenerated}, []string{Percentiles, Regenerated}
	for _, c := range []struct {
		name   string
		change func(*scene)
		fails  []string
		says   string
	}{
		{"nothing wrong", func(*scene) {}, nil, "ok    " + Regenerated},
		{"a dropped span", func(s *scene) { s.spans = slices.Delete(s.spans, 700, 701) }, counts, "r1 2027-01-15T08:01:00Z: service"},
		{"a doubled batch", func(s *scene) { s.spans = append(s.spans, s.spans[:perTurn]...) }, counts, "were acknowledged"},
		{"an error counted as a success", func(s *scene) { s.spans[9].failed = !s.spans[9].failed }, counts, "errors"},
		{"a span in the wrong window", func(s *scene) { s.spans[9].end += length * 1e9 }, counts, ""},
		{"an invented span", func(s *scene) { s.spans = append(s.spans, odd(70)) }, counts, `"odd" has 1 spans`},
		{"another sender's span", func(s *scene) {
			s.spans, s.cfg.OtherSenders = append(s.spans, fact{"theirs", "op", first * 1e9, 1, false}), true
		}, nil, ""},

		{"the version that was sent", func(s *scene) { s.version("2", "2", "2") }, nil, "ok    " + Rows},
		{"another version in queries", func(s *scene) { s.version("2", "1", "2") }, []string{Rows}, ""},
		{"no version in regenerated traces", func(s *scene) { s.version("2", "2", "") }, []string{Rows}, ""},
		{"a version that the center does not know", func(s *scene) { s.version("2", "", ""); s.unknown = true }, nil, "upper bounds"},
		{"another version beside unknown dimensions", func(s *scene) { s.version("2", "1", ""); s.unknown = true }, []string{Rows}, ""},

		{"a skipped window", func(s *scene) { s.windows = slices.Delete(s.windows, 1, 2) }, []string{Order}, "skipped"},
		{"a repeated window", func(s *scene) { s.windows = slices.Insert(s.windows, 1, s.windows[1]) }, []string{Order}, "repeated"},
		{"windows applied out of order", func(s *scene) {
			s.windows[2].AppliedAt = s.windows[3].AppliedAt.Add(time.Second)
			s.cfg.MaxAge = time.Hour
		}, []string{Order}, "before the window"},
		{"a lost window", func(s *scene) { s.windows[1].State = lost }, []string{Order}, "lost"},
		{"a window that stays pending", func(s *scene) { s.pendingFor = 99 }, []string{Order}, "pending"},
		{"a window that comes while waiting", func(s *scene) { s.pendingFor, s.cfg.Wait = 3, time.Minute }, nil, ""},
		{"old data", func(s *scene) {
			s.windows[2].AppliedAt, s.windows[3].AppliedAt = time.Unix(first+240, 0), time.Unix(first+265, 0)
		}, []string{Age}, "after 1m59s"},

		{"durations 1% off", func(s *scene) { scale(1.01)(s.spans) }, nil, ""},
		{"durations 1.3% off", func(s *scene) { scale(0.987)(s.spans) }, durations, ""},
		{"durations 8% off, by default", func(s *scene) { scale(1.08)(s.spans); s.cfg.MaxError = 0 }, durations, "the limit is 5.00%"},
		{"only regenerated durations 8% off", func(s *scene) { s.regenerated, s.cfg.MaxError = scale(0.92), 0 }, []string{Regenerated}, "p50"},
		{"a regenerated span missing", func(s *scene) { s.regenerated = func(f []fact) []fact { return f[1:] } }, []string{Regenerated}, ""},
		{"sampled services 8% off", func(s *scene) { s.regenerated, s.cfg.ExportSpans = scale(1.08), 100 }, []string{Regenerated}, "only"},
		{"a zero that is not exact", func(s *scene) {
			s.send(first+9, sent.Acknowledged, fact{"service0", "odd", (first + 9) * 1e9, -4, false})
			s.spans = append(s.spans, fact{"service0", "odd", (first + 9) * 1e9, 1, false})
		}, durations, ""},

		{"an unanswered span left out", func(s *scene) { s.send(first+9, sent.Unanswered, odd(9)) }, nil, "and 1 were not"},
		{"an unanswered span counted once", func(s *scene) { s.requests[3].Outcome = sent.Unanswered }, nil, ""},
		{"an unanswered span counted twice", func(s *scene) {
			s.send(first+9, sent.Unanswered, odd(9))
			s.spans = append(s.spans, odd(9), odd(9))
		}, counts, "1 more"},
		{"a duplicate counted once", func(s *scene) {
			s.send(first+9, sent.Unanswered, odd(9)).Spans[0].Identity = 7
			s.send(first+9, sent.Acknowledged, odd(9)).Spans[0].Identity = 7
			s.spans = append(s.spans, odd(9))
		}, nil, ""},
		{"a duplicate counted twice", func(s *scene) {
			s.send(first+9, sent.Acknowledged, odd(9)).Spans[0].Identity = 7
			s.send(first+9, sent.Acknowledged, odd(9)).Spans[0].Identity = 7
			s.spans = append(s.spans, odd(9), odd(9))
		}, counts, ""},
		{"a late span before the first window", func(s *scene) { s.send(first+9, sent.Acknowledged, odd(-900)); s.spans = append(s.spans, odd(-900)) }, nil, ""},
		{"a late span dropped", func(s *scene) { s.send(first+9, sent.Acknowledged, odd(-900)) }, counts, ""},
		{"a bad clock counted on arrival", func(s *scene) { s.sendBadClock(); s.spans = append(s.spans, odd(60)) }, nil, ""},
		{"a bad clock dropped", (*scene).sendBadClock, []string{Counts}, "bad clock"},
		{"a bad clock counted in two windows", func(s *scene) { s.sendBadClock(); s.spans = append(s.spans, odd(59), odd(60)) }, []string{Counts}, "bad clock"},

		{"names folded and flagged", func(s *scene) { s.fold(true) }, nil, "coarsened"},
		{"names folded, and flagged only for shared values", func(s *scene) {
			s.fold(true)
			for _, w := range s.windows {
				w.Flagged[0].GaveUp = []string{lostShared}
			}
		}, counts, "(other)"},
		{"names folded without a flag", func(s *scene) { s.fold(false) }, counts, "(other)"},
		{"a folded service short of a span", func(s *scene) { s.fold(true); s.spans = slices.Delete(s.spans, 2*perTurn, 2*perTurn+1) }, counts, "(all operations)"},
		{"a flag where none is allowed", func(s *scene) { s.fold(true); s.cfg.DenyCoarsened = true }, []string{Percentiles}, "coarsened"},

		{"models that have expired", func(s *scene) {
			s.profiles, s.regenerated = nil, func([]fact) []fact { return nil }
			for i := range s.windows {
				s.windows[i].SumsOnly = true
			}
		}, nil, "only its sums"},
		{"a dropped span in a window that has only sums", func(s *scene) { s.spans, s.windows[0].SumsOnly = s.spans[1:], true }, []string{Counts}, ""},
		{"a dropped profile", func(s *scene) { s.profiles = s.profiles[1:] }, []string{Profiles}, "samples"},
		{"a doubled profile", func(s *scene) { s.profiles = append(s.profiles, s.profiles[80]) }, []string{Profiles}, "nanoseconds"},
		{"an invented profile", func(s *scene) { s.profiles = append(s.profiles, sent.Profile{Service: "new", End: first, Samples: 1}) }, []string{Profiles}, "of new"},
		{"stacks that pass their totals", func(s *scene) { s.extraSamples = 1 }, []string{Profiles}, "samples"},
		{"a final error", func(s *scene) { s.send(first+9, sent.Rejected, odd(9)) }, []string{Refusals}, "final error"},
		{"an outage that is not declared", (*scene).shutOut, []string{Refusals}, "not marked incomplete"},
		{"an outage of only the Collectors", func(s *scene) { s.relay(110).ShutOut = []int64{first + 102, first + 103, first + 105, first + 107} }, nil, ""},
		{"an outage that Collectors hide", func(s *scene) { s.shutOut(); s.relay(103); s.relay(106) }, []string{Refusals}, "not marked incomplete"},
		{"an outage that is declared", func(s *scene) { s.shutOut(); s.windows[1].Incomplete = []string{"pushed back"} }, nil, "pushed back"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			s := newScene()
			c.change(s)
			result, err := s.run(t)
			if err != nil {
				t.Fatal(err)
			}
			var failed []string
			for _, v := range result.Verdicts {
				if v.Failed > 0 {
					failed = append(failed, v.Name)
				}
			}
			if !slices.Equal(failed, c.fails) || result.Passed != (c.fails == nil) || !strings.Contains(result.String(), c.says) {
				t.Errorf("want %q to fail and a mention of %q, but got:\n%v", c.fails, c.says, result)
			}
		})
	}
}

func TestNothingToCheckIsNoPass(t *testing.T) {
	s := newScene()
	s.requests = nil
	if _, err := s.run(t); err == nil {
		t.Error("empty records gave a result")
	}
	s = newScene()
	s.cfg.Regions = []string{"r9"}
	if _, err := s.run(t); err == nil {
		t.Error("a region that was never sent gave a result")
	}
	s = newScene()
	for i := range s.windows {
		s.windows[i].State = expired
	}
	if _, err := s.run(t); err == nil {
		t.Error("windows that have all expired gave a result")
	}
}
