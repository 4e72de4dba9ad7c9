package ledger_test

import (
	"testing"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/link"
	"tracefold/internal/link/coverage"
)

// idleUntil delivers empty windows after a parcel, by the same sealer, and waits for the owner. It returns the last.
func (c center) idleUntil(last link.SentWindow, to int) link.SentWindow {
	more := sealedBy(last.Sealer, nil, c.chain(0, last.Hash(), c.idle(int(last.End().Sub(at(0))/time.Minute), to)...))
	time.Sleep(time.Until(at(to)))
	c.send(more...)
	time.Sleep(time.Minute)
	return more[len(more)-1]
}

func TestAModelForAFoldedWindowCountsOnlyIfItReplaysNothing(t *testing.T) {
	for writer, want := range map[string]uint64{"own": 2, "stranger": 5} {
		t.Run(writer, func(t *testing.T) {
			run(t, fewRecords, func(t *testing.T, c center) {
				own := sealedBy("own", nil, c.chain(0, "a", until(59, by("own", c.window(0, 0))), until(59, by("own", c.window(1, 1)))))
				c.send(own...)
				last := c.idleUntil(own[1], 240)
				if h := c.horizon(); h.Deleted.Before(at(10)) {
					t.Fatalf("too little is folded: %+v", h)
				}
				second := sealedBy("restored", own[:1], c.chain(0, own[0].Hash(), until(59, by(writer, callsInWindow1(t, 3)))))
				for _, next := range []int{241, 300, 301} { // its own record goes too
					c.send(second...)
					if last = c.idleUntil(last, next); c.calls() != want || len(c.windows(1, 2)[0].Incomplete) == 0 {
						t.Errorf("at minute %d there are %d calls, not %d, in %+v", next, c.calls(), want, c.windows(1, 2))
					}
				}
			})
		})
	}
}

// covering gives a parcel the coverage of one segment's first bytes.
func covering(p link.SentWindow, id coverage.ID, bytes int64) link.SentWindow {
	took := coverage.Ranges{{Segment: "writer-1", To: bytes}}
	p.Coverage, p.Arrived = (&coverage.Record{ID: id, Took: took, Whole: took}).Encode(), p.Start
	return p
}

// A model of window 200 has a call that is 199 windows late. Another has that call, and one more of its own window.
func TestAModelIsReplacedInEveryBlockUnlessOneIsTheOnlyCopy(t *testing.T) {
	for name, given := range map[string]struct {
		cfg ledger.Config
		own uint64
	}{"not folded": {ledger.Config{}, 2}, "folded": {fewRecords, 1}} {
		t.Run(name, func(t *testing.T) {
			run(t, given.cfg, func(t *testing.T, c center) {
				first := sealedBy("own", nil, c.chain(0, "a", c.window(0)))[0]
				c.send(first)
				before := c.idleUntil(first, 200)
				part := covering(sealedBy("own", nil, c.chain(0, before.Hash(), by("writer", c.window(200, 1, 200))))[0], "part", 100)
				whole := covering(sealedBy("other", nil, c.chain(0, before.Hash(), by("writer", c.window(200, 1, 200, 200))))[0], "whole", 200)
				c.send(part)
				last := c.idleUntil(part, 290)
				c.send(whole)
				for _, next := range []int{290, 291} {
					if next > 290 {
						c.idleUntil(last, next)
					}
					answer, err := c.Sums(t.Context(), query.SumsQuery{Filter: query.Filter{From: at(180), To: at(240)}})
					must(t, err)
					if own := answer.Series[0].Points[0].Count / 2; c.calls() != 1 || own != given.own || len(answer.Incomplete) == 0 {
						t.Errorf("there are %d late calls and %d others, with the marks %v", c.calls(), own, answer.Incomplete)
					}
				}
			})
		})
	}
}
