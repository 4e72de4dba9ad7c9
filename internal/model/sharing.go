package model

import (
	"tracefold/internal/model/tree"
	"tracefold/internal/span"
)

// learnShared shows the trace at hand to the finder, which learns from it which keys a trace's spans share.
func (f *Fitter) learnShared(spans []span.Skeleton) { f.finder.Learn(f.batch, spans, f.linker.Order) }

// share puts a piece's shared values into its head if they fit. If not, it flags the service of the span blame.
func (f *Fitter) share(head *tree.Head, piece []int32, fits bool, blame int32) {
	if found := f.finder.Find(f.batch, f.skeletons, piece, func(i int32) uint32 { return f.records[i].Size }); fits {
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
