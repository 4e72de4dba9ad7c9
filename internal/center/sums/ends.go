package sums

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/model"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// A model's own ends are three parts: its pools, the list of its callees, and the list of those callers that it brought unasked.

// assignedCall names an open call of a model.
type assignedCall struct {
	group uint64
	place uint32
}

// addEnds adds some boundaries that came with an answer. Open calls that are not in assigned get their durations in the order in which they come.
func (g *graph) addEnds(w *listWriter, cuts iter.Seq[model.Boundary], ds pools, assigned map[assignedCall]uint16, answer uint32) {
	type like struct {
		row, caller *span.Row
		window      int64
		status      span.Status
		model.Facts
	}
	type kind struct {
		side      uint32
		pool      *pool
		sampledAs uint64
	}
	kinds := map[like]kind{}
	for c := range cuts {
		id := like{c.Row, c.Caller, c.Window.UnixMilli(), c.Status, c.Facts}
		k, ok := kinds[id]
		if !ok {
			s := g.sideOf(c, ds)
			if s.Open {
				k.pool = ds.get(poolOf(c.End))
			}
			k.side, k.sampledAs = w.side(&s), s.sampleHash()
			kinds[id] = k
		}
		if call := (assignedCall{c.Group, c.Place}); k.pool != nil {
			if _, ok = assigned[call]; !ok {
				assigned[call] = k.pool.assign(&c)
			}
			c.Bucket = assigned[call]
		}
		if k.sampledAs != 0 {
			w.sample(k.sampledAs, answer, c.Key.Prefix())
		}
		w.add(entry{key: c.Key, check: c.Check, stamp: c.Stamp, group: c.Group, side: k.side, number: answer, bucket: c.Bucket}, c.Claim)
	}
}

// encodeEnds returns a list of some cuts that came with their model. It lets them go before the list takes memory of its own.
func (g *graph) encodeEnds(cuts model.Boundaries, ds pools) []byte {
	w := &listWriter{keyed: make([]entry, 0, cuts.Len())}
	g.addEnds(w, g.weighPairs(cuts), ds, map[assignedCall]uint16{}, 0)
	clear(cuts)
	return w.finish()
}

// OpenEnds opens the list of the callees, or else of the callers, of the model of the window at start.
func OpenEnds(size int64, read ReadFunc, callees bool, start time.Time) (*Ends, error) {
	if l, err := openList(size, read); l != nil || err != nil {
		return l, err
	}
	return openConverted(size, read, func(old []byte) ([]byte, error) { return convertEnds(old, callees, start, nil) })
}

// AskFor adds the keys of the list's ends to an ask.
func (l *Ends) AskFor(a *stitch.Asking) error {
	defer l.release()
	err := l.expect(l.keyed)
	for i := 0; i < l.keyed && err == nil; i++ {
		var e entry
		e, err = l.entry(i)
		a.Add(e.key, e.check)
	}
	return err
}

// withKeys returns the ends that have some keys.
func (l *Ends) withKeys(keys []stitch.Key) ([]end, error) {
	places, err := l.with(keySetOf(keys))
	if err != nil || len(places) == 0 {
		return nil, err
	}
	ends, err := l.ends(places)
	sorted := slices.Sorted(slices.Values(keys))
	return slices.DeleteFunc(ends, func(e end) bool { _, ok := slices.BinarySearch(sorted, e.key); return !ok }), err
}

// WindowsOfKeys returns, in order, the windows of the ends that have some keys.
func (l *Ends) WindowsOfKeys(keys []stitch.Key) ([]time.Time, error) {
	return windowsOf(l.withKeys(keys))
}

func windowsOf(ends []end, err error) ([]time.Time, error) {
	if err != nil {
		return nil, err
	}
	windows := map[int64]time.Time{}
	for _, e := range ends {
		windows[e.window] = time.UnixMilli(e.window).UTC()
	}
	return slices.SortedFunc(maps.Values(windows), time.Time.Compare), nil
}

// Services returns those that have an end in a window.
func (l *Ends) Services(window time.Time) (map[string]bool, error) {
	services := map[string]bool{}
	return services, l.eachSide(func(s *side) {
		if s.window == window.UnixMilli() {
			services[s.name] = true
		}
	})
}

func (l *Ends) eachSide(fn func(*side)) error {
	sides, err := l.section(sideSection)
	for all := codec.NewReader(sides); all.Len() > 0 && err == nil; {
		in := codec.NewReader(all.Bytes())
		s := readSide(in)
		if err = cmp.Or(all.Err(), in.Err()); err == nil {
			fn(s)
		}
	}
	return err
}
