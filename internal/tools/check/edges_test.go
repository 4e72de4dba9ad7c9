package check

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/center/mark"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/load/sent"
)

// call sends n spans of "callee" in a second. The center holds them all, and joins so many to their caller.
func (s *scene) call(second int64, from sent.Caller, n, joined int) {
	spans := slices.Repeat([]fact{{"callee", "op", (first + second) * 1e9, 5e6, false}}, n)
	r := s.send(first+second, sent.Acknowledged, spans...)
	for i := range r.Spans {
		r.Spans[i].Caller = from
	}
	s.spans = append(s.spans, spans...)
	s.edges = append(s.edges, joinedEdge{first + second, edge{Caller: from.Service, Callee: "callee", Count: int64(joined)}})
}

// abroad makes r2 a region whose records are not given, with spans in these windows.
func (s *scene) abroad(windows ...int64) {
	for _, i := range windows {
		s.elsewhere = append(s.elsewhere, window{Region: "r2", Start: time.Unix(first+i*length, 0), State: applied, Spans: 1})
	}
}

// countOnly has the window of a second say that so many spans of a service were only counted, and its edges have some marks.
func (s *scene) countOnly(second int64, service string, spans int64, marks ...mark.Code) {
	w := &s.windows[slices.IndexFunc(s.windows, func(w window) bool { return w.Start.Unix() == first+second/length*length })]
	w.Coarsened, w.Flagged, s.edgeMarks = true, []flagged{{Service: service, Error: 0.011, GaveUp: []string{lostTraces}, CountedOnly: spans}}, marks
}

func TestEdges(t *testing.T) {
	testenv.Long(t)
	near, late, far := sent.Caller{Service: "service0"}, sent.Caller{Service: "service0", Lag: 15}, sent.Caller{Service: "service0", Region: "r2"}
	for _, c := range []struct {
		name   string
		change func(*scene)
		fails  bool
		says   string
	}{
		{"all joined", func(s *scene) { s.call(70, near, 500, 500) }, false, "ok    " + Edges},
		{"one missing within a model", func(s *scene) { s.call(70, near, 500, 499) }, true, "service0 -> callee lacks 1"},
		{"one too many", func(s *scene) { s.call(70, near, 500, 501) }, true, "at most 500"},
		{"a success counted as an error", func(s *scene) { s.call(70, near, 500, 500); s.edges[0].Errors = 1 }, true, "with 1 errors"},
		{"the wrong caller", func(s *scene) { s.call(70, near, 5, 5); s.edges[0].Caller = "service1" }, true, "service1 -> callee"},
		{"the wrong window", func(s *scene) { s.call(70, near, 5, 5); s.edges[0].end += length }, true, ""},
		{"1% missing across a seal", func(s *scene) { s.call(70, late, 500, 495) }, false, "5 of 500 cut"},
		{"more missing across a seal", func(s *scene) { s.call(70, late, 500, 494) }, true, "within r1"},
		{"a late caller that no seal cut", func(s *scene) { s.call(90, late, 500, 499) }, true, ""},
		{"1% missing across a border", func(s *scene) { s.abroad(0, 1, 2); s.call(70, far, 500, 495) }, false, "5 of 500 cut"},
		{"more missing across a border", func(s *scene) { s.abroad(0, 1, 2); s.call(70, far, 500, 494) }, true, "other regions"},
		{"a border excuses nothing at home", func(s *scene) {
			s.abroad(0, 1, 2)
			s.call(70, sent.Caller{Service: "service1", Region: "r2"}, 500, 500)
			s.call(70, near, 5, 4)
		}, true, "within r1"},
		{"a region that began in the window", func(s *scene) { s.abroad(1, 2); s.call(70, far, 500, 200) }, false, "not required"},
		{"a region of the same sender", func(s *scene) {
			s.call(70, far, 500, 200)
			s.send(first+70, sent.Acknowledged).Region, s.send(first+70, sent.Acknowledged).Region, s.cfg.Regions = "r2", "r2", []string{"r1"}
		}, true, "other regions"},
		{"a caller that was not answered", func(s *scene) { s.call(70, near, 5, 0); s.send(first+71, sent.Unanswered, odd(71)) }, false, ""},
		{"a slow caller that was not answered", func(s *scene) {
			s.call(10, sent.Caller{Service: "service0", Lag: 115}, 5, 0)
			s.send(first+125, sent.Unanswered, odd(10))
		}, false, ""},
		{"a caller that was sent late and not answered", func(s *scene) {
			s.call(10, near, 5, 0)
			s.send(first+125, sent.Unanswered, odd(10)).Behind = 115 * time.Second
		}, false, ""},
		{"an unanswered request that cannot have held the caller", func(s *scene) { s.call(70, near, 5, 0); s.send(first+90, sent.Unanswered, odd(90)) }, true, "lacks 5"},
		{"callees that were only counted", func(s *scene) { s.call(70, near, 500, 200); s.countOnly(70, "callee", 300, mark.CountedOnly) }, false, ""},
		{"more missing than were only counted", func(s *scene) { s.call(70, near, 500, 199); s.countOnly(70, "callee", 300, mark.CountedOnly) }, true, "lacks 1"},
		{"only counted, but the answer has no mark", func(s *scene) { s.call(70, near, 500, 200); s.countOnly(70, "callee", 300) }, true, "lacks 300"},
		{"another service was only counted", func(s *scene) {
			s.call(70, near, 500, 200)
			s.countOnly(70, "service1", 300, mark.CountedOnly, mark.KeysGivenUp)
		}, true, "lacks 300"},
		{"callers that were only counted", func(s *scene) { s.call(70, near, 500, 200); s.countOnly(130, "service0", 300, mark.KeysGivenUp) }, false, ""},
		{"one too many, though some were only counted", func(s *scene) { s.call(70, near, 500, 501); s.countOnly(70, "callee", 300, mark.CountedOnly) }, true, "at most 500"},
		{"a caller due after the sender stopped", func(s *scene) { s.call(170, late, 5, 0) }, false, ""},
		{"calls that are joined while waiting", func(s *scene) { s.call(70, near, 5, 5); s.joiningFor, s.cfg.Wait = 3, time.Minute }, false, ""},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			s := newScene()
			c.change(s)
			result, err := s.run(t)
			if err != nil {
				t.Fatal(err)
			}
			if result.Passed == c.fails || result.Verdict(Edges).Failed > 0 != c.fails || !strings.Contains(result.String(), c.says) {
				t.Errorf("want failure: %t, and a mention of %q, but got:\n%v", c.fails, c.says, result)
			}
		})
	}
}

// K10. The mark of a coarsened model never goes.
func TestNoWaitForCallsThatAreNotJudged(t *testing.T) {
	s := newScene()
	s.call(70, sent.Caller{Service: "service0"}, 5, 0)
	for i := range s.windows {
		s.windows[i].Coarsened, s.windows[i].Flagged = true, []flagged{{Service: "callee", Error: 0.011}}
	}
	const marked = 1000
	s.joiningFor, s.cfg.Wait = marked, 10*time.Second
	if _, err := s.run(t); err != nil {
		t.Fatal(err)
	}
	if asked := marked - s.joiningFor; asked > len(s.windows) {
		t.Errorf("it asked %d times for the edges of %d windows", asked, len(s.windows))
	}
}

// K720. Nor does the mark that another region only counted some traces.
func TestNoWaitForCallsWhoseOtherEndWasOnlyCounted(t *testing.T) {
	s := newScene()
	s.call(70, sent.Caller{Service: "service0"}, 500, 200)
	s.countOnly(70, "service0", 300, mark.KeysGivenUp, mark.OtherCounted)
	s.cfg.Wait = 2 * time.Minute
	began := time.Now()
	if result, err := s.run(t); err != nil || !result.Passed || time.Since(began) >= s.cfg.Wait {
		t.Errorf("after %v: %v, %v", time.Since(began), result, err)
	}
}
