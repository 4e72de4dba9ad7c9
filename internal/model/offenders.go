package model

import (
	"slices"

	"tracefold/internal/model/names"
)

// A shard has limited memory for trees and their shared values. If a few very large services, here called offenders, have
// filled it, the others should not lose their trees too. What has been logged cannot be taken back. So the trees that
// have no span of an offender get as much memory again as the offenders took, and a third more at least.

// room is one of those bounds.
type room struct {
	used, limit int64
	judged      bool // offenders is set
	offenders   []*names.Owner
	more        int64 // for the others
}

// admits reports whether a room takes a piece of the trace at hand. If not, blame is the span whose service is
// to be flagged for that: an offender's, or else the top one.
func (f *Fitter) admits(r *room, piece []int32) (ok bool, blame int32) {
	if r.used < r.limit {
		return true, piece[0]
	}
	if !r.judged {
		offenders, share := findOffenders(f.names.SpansByService())
		r.judged, r.offenders, r.more = true, offenders, int64(max(share, 1.0/3)*float64(r.limit))
	}
	if len(r.offenders) == 0 {
		return false, piece[0]
	}
	for _, i := range piece {
		if slices.Contains(r.offenders, f.names.Service(f.records[i].Row)) {
			return false, i
		}
	}
	return r.used < r.limit+r.more, piece[0]
}

// findOffenders returns the services that have over an eighth of all spans, and over half as many as the largest, and their share of all.
// The second rule spares the caller of an offender whose trees have several spans.
func findOffenders(spans map[*names.Owner]uint64) (offenders []*names.Owner, share float64) {
	var all, most uint64
	for _, n := range spans {
		all, most = all+n, max(most, n)
	}
	for service, n := range spans {
		if 8*n > all && 2*n > most {
			offenders, share = append(offenders, service), share+float64(n)/float64(all)
		}
	}
	return offenders, share
}
