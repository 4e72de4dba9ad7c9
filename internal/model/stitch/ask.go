package stitch

import (
	"cmp"
	"encoding/binary"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
)

// PrefixBits is the size of a TracePrefix, and of the prefix of a key.
const PrefixBits = 40

// Prefix returns the top PrefixBits of a key.
func (k Key) Prefix() uint64 { return uint64(k) >> (KeyBits - PrefixBits) }

// TracePrefix is the hash of a trace by which a span index finds its pieces. From the lowest bit,
// it is the trace's Tag, the low byte of its checks, and the bits that only an AskingCheck has.
type TracePrefix uint64

// Tag returns the trace's.
func (t TracePrefix) Tag() Tag { return Tag(t) }

// Prefix returns the trace's.
func (t Trace) Prefix() TracePrefix { return prefixOf(Key(tagOf(t.Hash)), t.sharedCheck()) }

func prefixOf(k Key, asking Check) TracePrefix {
	return TracePrefix(asking>>askingAt)<<(tagBits+8) | TracePrefix(uint8(asking))<<tagBits | TracePrefix(k.Tag())
}

// askedBits is how much of a key an ask by trace has. It picks the parent among the spans of its trace,
// which has millions if a program reuses its id.
const askedBits = 24

// Asked returns the number by which an ask by trace names one of the trace's spans.
func (t TracePrefix) Asked(k Key) uint64 {
	return uint64(t)<<askedBits | uint64(k)>>(KeyBits-askedBits)
}

// Ask is what asks a region for the parents of one model's fragments. It is a list of numbers in order.
type Ask struct {
	// ByTrace means that each number is a TracePrefix.Asked. Otherwise it is the Prefix of a key.
	// That is all that can be said of the models of releases up to 1672ed94, and all that their span indexes understand.
	ByTrace bool
	Steps   []byte // from each number to the next
}

// AskFor returns the ask with the keys of some ends. It is by trace if that is wanted, and each has an AskingCheck.
func AskFor(ends []End, byTrace bool) Ask {
	a := Asking{ByTrace: byTrace}
	for _, e := range ends {
		a.Add(e.Key, e.Check)
	}
	return a.Ask()
}

// Asking is AskFor for keys that come one by one.
type Asking struct {
	ByTrace          bool
	prefixes, traced []uint64
}

// Add adds a key.
func (a *Asking) Add(k Key, c Check) {
	a.prefixes = append(a.prefixes, k.Prefix())
	if a.ByTrace = a.ByTrace && c.asks(); a.ByTrace {
		a.traced = append(a.traced, prefixOf(k, c).Asked(k))
	}
}

// Ask returns the ask, after the last Add.
func (a *Asking) Ask() Ask {
	ask, numbers := Ask{ByTrace: a.ByTrace, Steps: []byte{}}, a.prefixes
	if a.ByTrace {
		numbers = a.traced
	}
	slices.Sort(numbers)
	var last uint64
	for _, n := range slices.Compact(numbers) {
		ask.Steps, last = binary.AppendUvarint(binary.LittleEndian.AppendUint16(ask.Steps, uint16(n-last)), (n-last)>>16), n
	}
	return ask
}

// Pack returns the ask for UnpackAsk.
func (a Ask) Pack() []byte { return append(slices.Clip(a.Steps), byte(bit(a.ByTrace))) }

// UnpackAsk returns the ask that was packed.
func UnpackAsk(b []byte) Ask {
	if len(b) == 0 {
		return Ask{}
	}
	return Ask{ByTrace: b[len(b)-1] == 1, Steps: b[:len(b)-1]}
}

// shift returns how many bits of each number follow its prefix.
func (a Ask) shift() uint32 { return askedBits * bit(a.ByTrace) }

// eachAsked calls fn with each number of some asks, and its prefix.
func eachAsked(asks []Ask, fn func(prefix, whole uint64)) error {
	for _, ask := range asks {
		var number uint64
		for b, shift := ask.Steps, ask.shift(); len(b) > 0; {
			high, n := binary.Uvarint(b[min(2, len(b)):])
			if n <= 0 {
				return codec.ErrCorrupt
			}
			number, b = number+(high<<16|uint64(binary.LittleEndian.Uint16(b))), b[2+n:]
			fn(number>>shift, number)
		}
	}
	return nil
}

// SortByKey sorts ends by all their fields, the key first.
func SortByKey(ends []End) {
	const many = 1 << 18
	var scratch []End
	var split func(ends []End, bits int)
	split = func(ends []End, bits int) { // in place, so that millions of ends need no scratch of their own size
		if len(ends) <= many || bits == 0 {
			scratch = reuse.Resize(scratch, min(len(ends), many))
			sortFrom(ends, scratch, bits)
			return
		}
		low := 0
		for i := range ends {
			if ends[i].Key>>(bits-1)&1 == 0 {
				ends[low], ends[i], low = ends[i], ends[low], low+1
			}
		}
		split(ends[:low], bits-1)
		split(ends[low:], bits-1)
	}
	split(ends, KeyBits)
}

// sortFrom sorts ends whose keys agree in all but so many low bits. Keys are hashes, so their top bits spread them evenly.
func sortFrom(ends, scratch []End, bits int) {
	const digit = 8
	if len(ends) <= 24 || bits < digit {
		slices.SortFunc(ends, func(a, b End) int {
			if a.Key != b.Key {
				return cmp.Compare(a.Key, b.Key)
			}
			return cmp.Or(cmp.Compare(a.Piece, b.Piece), cmp.Compare(a.Node, b.Node), cmp.Compare(a.Stamp, b.Stamp))
		})
		return
	}
	bits -= digit
	var next [1 << digit]int
	for i := range ends {
		next[uint8(ends[i].Key>>bits)]++
	}
	from := 0
	for d, n := range next {
		next[d], from = from, from+n
	}
	for _, e := range ends {
		d := uint8(e.Key >> bits)
		scratch[next[d]] = e
		next[d]++
	}
	copy(ends, scratch)
	from = 0
	for _, to := range next {
		if to > from+1 {
			sortFrom(ends[from:to], scratch, bits)
		}
		from = to
	}
}
