package sums

import (
	"slices"
	"strings"
	"time"

	"tracefold/internal/span"
)

// Block is the rows of one service, or of one peer in Calls and Callers.
type Block struct {
	Service string
	Rows    []byte
}

// Drops is what must not show in one region's sums.
type Drops struct {
	Own    span.Dropped
	others map[string]span.Dropped // by region, of those that drop something that a call says of its ends
}

// AddOther takes in another region's keys.
func (d *Drops) AddOther(region string, dropped span.Dropped) {
	if !hadEnds(dropped) {
		return
	}
	if d.others == nil {
		d.others = map[string]span.Dropped{}
	}
	d.others[region] = dropped
}

func hadEnds(dropped span.Dropped) bool {
	return slices.ContainsFunc(EndDimensions, func(dimension string) bool { return hadIt(dropped, dimension, time.Time{}) })
}

func hadIt(dropped span.Dropped, dimension string, at time.Time) bool {
	return dropped.Before(at, func(key string) bool { return span.MayFeed(key, dimension) })
}

// remembered is how much older than a call its ends' dimensions can be: one that nobody answers gets its callee's from Known.
const remembered = 26 * time.Hour

// hideInCall reports whether a dimension of a call's row may come from a dropped key in another model than its own.
func (d Drops) hideInCall(k Key, dimension string, window time.Time) bool {
	at := window.Add(-remembered)
	if own, ok := strings.CutPrefix(dimension, AtCaller); ok {
		return dimension != CallerRegion && hadIt(d.others[k.Dimensions.Value(CallerRegion)], own, at)
	}
	if own, ok := strings.CutPrefix(dimension, AtCallee); ok && (k.Marks&(Open|CallerSide) != 0 || k.Status == Sent || k.Status == Counted || k.Status == LooseSent) && k.Dimensions.Value(dimension) != k.Dimensions.Value(AtCaller+own) {
		if hadIt(d.Own, own, at) {
			return true
		}
		for _, dropped := range d.others { // such a row does not say in which region its callee is
			if hadIt(dropped, own, at) {
				return true
			}
		}
	}
	return false
}

// Without returns a block as a query may see it, when its region has dropped some keys since it was stored.
// A row loses each dimension that may come from such a key, and is marked Unknown. Its spans still count.
// A peer that such a dimension names becomes OtherPeers or OtherTopics, so rows may move to a block of that name.
// A row of a block of history is dated at the start of its step, so all of a step is hidden if any of its windows is.
func (x *Index) Without(t Table, b Block, d Drops) ([]Block, error) {
	var hidden []string // in the window at hand
	var window time.Time
	keys := d.Own.Keys()
	blocks := []Block{{Service: b.Service}, {Service: OtherPeers}, {Service: OtherTopics}}
	err := x.Scan(b.Rows, new(Row), everyWindow, func(r *Row) {
		if !r.Window.Equal(window) {
			window, hidden = r.Window, x.hidden(d.Own, r.Window)
		}
		if t == Suspects {
			name, _ := SuspectOf(string(r.Name))
			if _, ok := d.Own[strings.TrimPrefix(name, span.ScopePrefix)]; ok || name == span.DimRoute && slices.Contains(hidden, name) { // which may be from a path
				return
			}
		}
		whole := r.Key()
		if t == Values {
			whole.Name = valueWithout(whole.Name, keys)
		}
		k, service := whole.without(t, b.Service, func(dimension string) bool { return slices.Contains(hidden, dimension) }, func(dimension string) bool { return d.hideInCall(whole, dimension, window) })
		to := &blocks[slices.IndexFunc(blocks, func(b Block) bool { return b.Service == service })].Rows
		*to = x.appendRow(*to, r, k)
	})
	return slices.DeleteFunc(blocks, func(b Block) bool { return b.Rows == nil }), err
}

// MayShow reports whether a table may show something of dropped keys, so that its blocks need Without.
func (x *Index) MayShow(t Table, d Drops) bool {
	const oldestRow = 4 * 24 * time.Hour // before its file's start: a late span, whose call was joined after a long cut
	switch {
	case (t == Calls || t == Callers) && (len(d.others) > 0 || hadEnds(d.Own)):
		return true
	case len(d.Own) == 0:
		return false
	case t == Rows || t == Brief || t == Calls || t == Callers:
		return len(x.hidden(d.Own, x.base.Add(-oldestRow))) > 0
	}
	return t == Suspects || t == Values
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
func (k Key) without(t Table, service string, isHidden, hiddenInCall func(dimension string) bool) (Key, string) {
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
		gone := isHidden(key)
		if t == Calls || t == Callers {
			gone = key != CallerRegion && isHidden(strings.TrimPrefix(strings.TrimPrefix(key, AtCaller), AtCallee)) || hiddenInCall(key)
		}
		if gone {
			k.Marks |= Unknown
		} else {
			k.Dimensions = k.Dimensions.With(key, value)
		}
	}
	return k, service
}
