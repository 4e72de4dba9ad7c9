package sums

import (
	"testing"
	"time"

	disk "tracefold/internal/base/scratch"
	"tracefold/internal/model"
	"tracefold/internal/span"
)

// Each window's sums are all that the next one's node can learn from.
func TestSumsRepeatWhatTheirOpenCallsRestOn(t *testing.T) {
	for _, peer := range []string{"back", "10.0.0.7"} {
		start, known := time.Unix(1_800_000_000, 0), new(Known)
		for window := range 3 {
			at := start.Add(time.Duration(window) * time.Hour)
			client := span.Span{ID: 1, Start: at.UnixNano(), End: at.UnixNano() + 9, Op: span.NewOp("front", "GET", span.KindClient), Status: span.StatusError,
				Attrs: []span.Attr{{Pair: span.NewPair(span.DimPeer, span.TypeString, peer)}}}
			client.Derive()
			spans, f := []span.Span{client}, model.NewFitter(model.Config{})
			if window == 0 {
				spans = append(spans, span.Span{ID: 2, Parent: 1, Start: client.Start, End: client.End, Op: span.NewOp("back", "GET", span.KindServer)})
			}
			f.AddTrace(span.TraceID{1}, spans)
			known = learnOnly(t, f, at, known)
		}
		remembered := func() bool {
			_, seen := known.service(peer)
			return !seen.IsZero() || len(known.answerers(way{node{name: "front"}, peer, ""})) == 1
		}
		if !remembered() {
			t.Errorf("%s is forgotten", peer)
		}
		if known.Forget(start.Add(time.Minute)); remembered() {
			t.Errorf("%s passes for having been seen after it went down", peer)
		}
	}
}

// learnOnly returns what a node knows from one window's sums.
func learnOnly(t *testing.T, f *model.Fitter, start time.Time, before *Known) *Known {
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	data, err := model.Finish(model.Config{}, model.Budget{}, f.Seal())
	must(err)
	m, err := model.Open(data)
	must(err)
	finish, _, err := Begin(m, "r1", start, Memory{Known: before}, new(disk.File))
	must(err)
	file, known := finish(), new(Known)
	x, err := file.index()
	must(err)
	must(known.Learn("r1", x, file.Data[x.Offset(Deployments, 0):x.Offset(Deployments, x.Len())]))
	return known
}
