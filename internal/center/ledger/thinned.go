package ledger

import (
	"context"

	"tracefold/internal/center/mark"
	"tracefold/internal/link"
	"tracefold/internal/model/stitch"
)

// missedByThinning returns the windows that may lack calls because an answer of r came from a thinned span index.
//
// Most such losses leave a fragment without its parent, so only windows with one are marked. But a client and a root server that share
// an id both look whole. So if the keys of such servers went, the windows of the clients that sought theirs are marked, in both regions.
func (l *Ledger) missedByThinning(ctx context.Context, r *Region, askers []asker, a link.Answer) (ms missed, _ error) {
	if a.Lacking {
		ms = r.missedKeys(askers, a.Window, mark.SomeKeysGone)
	}
	for i := 0; i < len(askers) && a.LacksRoots; i++ {
		ends, err := l.openEnds(ctx, askers[i].region, askers[i].Record)
		if err != nil {
			return nil, err
		}
		windows, err := ends.Callees.WindowsOfSeekers()
		if err != nil {
			return nil, err
		}
		for _, w := range windows {
			if w.Sub(a.Window).Abs() <= stitch.Near+r.Length {
				ms = ms.add(r, askers[i].region, w, mark.KeysGone).add(r, r, Floor(w, r.Length), mark.KeysGone)
			}
		}
	}
	return ms, nil
}
