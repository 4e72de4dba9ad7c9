package sums

import (
	"math/rand/v2"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/call"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// Y1096: every run of a job has the same ids, and calls a service whose span is in another model. Every tenth call fails.
func TestRunsWithTheSameIDsAreEachJoinedWithLittleWork(t *testing.T) {
	const runs, key = 3000, stitch.Key(7)
	rng, start := rand.New(rand.NewPCG(5, 6)), time.Unix(1_800_000_000, 0)
	job, scorer := &Party{Start: start, Reach: stitch.Reach}, &Party{Start: start, Reach: stitch.Reach, order: 1}
	var ends []*end
	callerOf := map[*end]*end{}
	for piece, run := range rng.Perm(runs) {
		ended := start.UnixNano() + int64(run)*int64(10*time.Millisecond)
		client := &end{party: job, key: key, group: uint64(piece)<<32 | 1, stamp: stitch.AnchorStamp(span.KindClient, ended) + 1, side: &side{
			node: node{name: "job"}, window: start.UnixMilli(), target: node{name: "10.0.0.1", kind: ToHost},
			Facts: model.Facts{Role: model.Anchor, Open: true, Failed: run%10 == 0},
			Span:  call.Span{Service: "job", Kind: span.KindClient, Target: call.Request, To: "10.0.0.1"},
		}}
		server := &end{party: scorer, key: key, group: uint64(run) << 32, stamp: stitch.FragmentStamp(span.KindServer, ended-2e6, ended-1e6) + 1, side: &side{
			node: node{name: "scorer"}, window: start.UnixMilli(), Facts: model.Facts{Role: model.Top}, Span: call.Span{Service: "scorer", Kind: span.KindServer},
		}}
		ends, callerOf[server] = append(ends, client, server), client
	}
	sortEnds(ends)
	s, counts := new(settling), map[change]int{}
	for c := range s.settle(ends) {
		if counts[c.what]++; c.what == called && (c.other != callerOf[c.span] || c.failed != c.other.Failed) || c.what == closed && c.other == nil {
			t.Fatalf("a call has the wrong ends: %+v", c)
		}
	}
	if counts[called] != runs || counts[closed] != runs || counts[orphan] > 0 {
		t.Errorf("%d calls were found and %d closed, and %d servers have no caller", counts[called], counts[closed], counts[orphan])
	}
	met := 0
	for server, client := range callerOf {
		met += len(s.nearCallers(server)) + len(s.callersFor(server, toPair)) + len(s.kindsOfCallers(server)) + len(inPiece(s.callers[key], client))
	}
	if met > 30*runs {
		t.Errorf("%d servers meet %d callers", runs, met)
	}
}
