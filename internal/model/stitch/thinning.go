package stitch

// Thinning says which keys a span index does without. A region gives those up before it would refuse data for lack of room.
type Thinning uint8

// The steps of thinning.
const (
	Unthinned Thinning = iota
	NoSpares           // those of spans that are not known to call anything
	Thinnest           // those of calls that were answered in their own piece too
)

// GoneAt returns the step that takes the key out of its span index, or Unthinned if none does.
func (s SpanKey) GoneAt() Thinning {
	switch {
	case s.Stays:
		return Unthinned
	case s.Caller():
		return Thinnest
	}
	return NoSpares
}

// Thin leaves out the keys that go at a step or before it, but for those of the Spans that are wanted, which stay for good.
// The keys that are left and not wanted lose their stamps' details. It reports whether any key went.
func (k *Keys) Thin(step Thinning, wanted func(i int) bool) (lacking bool) {
	n, places := 0, k.Places[:0]
	for i, s := range k.Spans {
		switch {
		case s.word == 0:
			continue
		case wanted(i):
			s.Stays = true
		case s.Stays || s.GoneAt() > step:
			s.stamp = s.stamp.Plain()
		default:
			lacking = true
			continue
		}
		k.Spans[n], places, n = s, append(places, k.place(i)), n+1
	}
	if k.Spans, k.Places = k.Spans[:n], places; k.Flat || n > 0 && places[n-1] == uint32(n-1) {
		k.Places = places[:0]
	}
	return lacking
}
