package model

import (
	"tracefold/internal/model/shared"
	"tracefold/internal/model/tree"
	"tracefold/internal/span"
)

// learnShared shows the trace at hand to the finder, which learns from it which keys a trace's spans share.
func (f *Fitter) learnShared(spans []span.Skeleton) {
	f.finder.Learn(f.batch, f.trace.Hash, spans, f.linker.Order)
}

// share puts a piece's shared values into its head if they fit. If not, it flags the service of the span blame.
func (f *Fitter) share(head *tree.Head, piece []int32, fits bool, blame int32) {
	found := f.finder.Find(f.batch, &shared.Piece{Spans: f.skeletons, Order: piece,
		Size:     func(i int32) uint32 { return f.records[i].Size },
		Awaits:   func(i int32) bool { return f.awaitsCallee(f.skeletons, i) },
		MayGuess: f.sharedRoom.used < f.sharedRoom.limit/2, // the rest is for values that are known to be shared
	})
	if fits {
		head.Logged = found
	} else if f.unshare(piece); len(found.Changes) > 0 && (len(piece) > 1 || head.Fragment || len(head.Anchors) > 0) { // a lone span has none to agree with
		f.mark(blame, markShared)
	}
}

// unshare has the services of some spans count their shared values, as no tree keeps those.
func (f *Fitter) unshare(piece []int32) {
	for _, i := range piece {
		f.values.Unshare(f.nodes[i].Service)
	}
}
