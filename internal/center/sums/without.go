package sums

import (
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/codec"
	"tracefold/internal/span"
)

// Block is the rows of one service, or of one peer in Calls and Callers.
type Block struct {
	Service string
	Rows    []byte
}

// Without returns a block as a query may see it, when its region has dropped some keys since it was stored.
// A row loses each dimension that may come from such a key, and is marked Unknown. Its spans still count.
// A peer that such a dimension names becomes OtherPeers or OtherTopics, so rows may move to a block of that name.
func (x *Index) Without(t Table, b Block, dropped span.Dropped) ([]Block, error) {
	var hidden []string // in the window at hand
	var window time.Time
	blocks := []Block{{Service: b.Service}, {Service: OtherPeers}, {Service: OtherTopics}}
	err := x.Scan(b.Rows, new(Row), func(time.Time) bool { return true }, func(r *Row) {
		if !r.Window.Equal(window) {
			window, hidden = r.Window, x.hidden(dropped, clock.Earlier(r.Window, x.base))
		}
		if t == Suspects {
			name, _ := SuspectOf(string(r.Name))
			if _, ok := dropped[strings.TrimPrefix(name, span.ScopePrefix)]; ok {
				return
			}
		}
		k, service := r.Key().without(t, b.Service, hidden)
		to := &blocks[slices.IndexFunc(blocks, func(b Block) bool { return b.Service == service })].Rows
		if x.old { // which has neither marks nor dimensions
			*to = append(codec.AppendBytes(binary.AppendVarint(*to, r.Window.Sub(x.base).Milliseconds()), k.Name), byte(k.Kind), byte(k.Status))
		} else {
			*to = appendKey(*to, r.Window.Sub(x.base), k)
		}
		*to = codec.AppendBytes(*to, r.encoded)
	})
	return slices.DeleteFunc(blocks, func(b Block) bool { return b.Rows == nil }), err
}

// MayShow reports whether a table may show something of dropped keys, so that its blocks need Without.
func (x *Index) MayShow(t Table, dropped span.Dropped) bool {
	const oldestRow = 4 * 24 * time.Hour // before its file's start: a late span, whose call was joined after a long cut
	switch {
	case len(dropped) == 0:
		return false
	case t == Rows || t == Brief || t == Calls || t == Callers:
		return len(x.hidden(dropped, x.base.Add(-oldestRow))) > 0
	}
	return t == Suspects
}

// hidden returns those of the file's dimensions that rows of some time must not show.
func (x *Index) hidden(dropped span.Dropped, at time.Time) []string {
	return slices.DeleteFunc(slices.Concat(DefaultDimensions, x.Dimensions), func(dimension string) bool { return !dropped.Hides(dimension, at) })
}

// namedBy has the dimensions that give a node of the service graph its name.
var namedBy = map[span.Kind][]string{
	ToHost: {span.DimPeer}, ToDatabase: {span.DimDatabase, span.DimPeer}, ToTopic: {span.DimTopic}, FromTopic: {span.DimTopic},
}

// without returns a row's key without some dimensions, and the name to file it under in place of service.
func (k Key) without(t Table, service string, hidden []string) (Key, string) {
	isHidden := func(dimension string) bool { return slices.Contains(hidden, dimension) }
	if (t == Calls || t == Callers) && slices.ContainsFunc(namedBy[k.Kind], isHidden) {
		peer := &k.Name
		if (k.Kind == FromTopic) == (t == Calls) {
			peer = &service
		}
		if k.Kind == ToTopic || k.Kind == FromTopic {
			*peer = OtherTopics
		} else if *peer != CalleeNotSeen {
			*peer = OtherPeers
		}
	}
	all := k.Dimensions
	k.Dimensions = ""
	for key, value := range all.All() {
		own := key
		if t == Calls || t == Callers {
			own = strings.TrimPrefix(strings.TrimPrefix(key, AtCaller), AtCallee)
		}
		if isHidden(own) {
			k.Marks |= Unknown
		} else {
			k.Dimensions = k.Dimensions.With(key, value)
		}
	}
	return k, service
}
