package record

import (
	"math"
	"slices"
	"time"
	"unsafe"

	"tracefold/internal/base/reuse"
	"tracefold/internal/span"
)

// Contents is what the index of a ring keeps of a request.
type Contents struct {
	Terms             []Term // of all that View.Has can find, and of the names; most of them once
	FirstEnd, LastEnd int64
	Longest           time.Duration
	// Partial is set if a span or a resource is past a limit of the parser, so that Terms may lack some.
	Partial bool
}

// Contents describes the batch for an index. Call it after Scrub. It is valid until Release, and Detach keeps it.
func (b *Batch) Contents() *Contents {
	if len(b.contents.Terms) == 0 && b.buf != nil {
		f := termFinders.Get()
		f.find(b)
		termFinders.Put(f)
	}
	return &b.contents
}

// maxTerms bounds the memory that a request of very many small values takes. Past it, its Contents are Partial.
const maxTerms = 1 << 19

var termFinders reuse.Pool[termFinder]

// termFinder finds the terms of one batch at a time. Those of most attributes are in their infos.
type termFinder struct {
	*Batch
	seen  [1 << 10]uint64 // terms, and the hashes of texts
	fresh [256]uint8

	// For the attributes that are not in the batch's attrTable.
	otherTexts [64]text
	otherInfos [64]attrInfo
}

func (f *termFinder) find(b *Batch) {
	f.Batch = b
	clear(f.seen[:]) // which also brings it into this core's cache in one sweep
	defer func() { f.Batch = nil }()
	b.describe()
	b.contents.Partial = b.contents.Partial || len(b.infos) < len(b.texts)
	tagged := f.described(b.texts, b.infos, 0)
	f.spanNames(b.names, 0)
	f.pairs(b.others, 0)

	c := &b.contents
	first, last, longest := int64(math.MaxInt64), int64(math.MinInt64), int64(0)
	var classes [2]bool
	for i := range b.groups {
		g := &b.groups[i]
		service := term(keyServiceName, hashText(b.serviceOf(g)))
		f.add(service)
		var had [2]bool
		for at := g.spans.from; at < g.spans.to; at++ {
			s := &b.spans[at]
			took := int64(s.end - s.start) // no less than it is counted as
			first, last, longest = min(first, int64(s.end)), max(last, int64(s.end)), max(longest, took)
			is := [2]bool{s.status == span.StatusError || tagged && s.status == span.StatusUnset, took >= int64(SlowSpan)}
			if is == [2]bool{} {
				continue
			}
			for k, class := range termClasses {
				if !is[k] {
					continue
				}
				if !had[k] {
					had[k], classes[k] = true, true
					f.add(service ^ class)
					f.attributes(b.attrs[g.attrs.from:g.attrs.to], k)
				}
				f.attributes(b.attrs[s.attrs.from:s.attrs.to], k)
				f.spanNames(b.names[at:at+1], class)
			}
		}
	}
	for k, class := range termClasses {
		if classes[k] {
			f.add(class)
			f.pairs(b.others, class) // whose they are is not kept
		}
	}
	c.FirstEnd, c.LastEnd, c.Longest = first, last, time.Duration(longest)
}

var termClasses = [2]Term{OfFailed, OfSlow}

// add lists a term, unless it has just done so.
func (f *termFinder) add(t Term) {
	if len(f.contents.Terms) >= maxTerms {
		f.contents.Partial = true
	} else if slot := &f.seen[t%Term(len(f.seen))]; *slot != uint64(t)|1<<32 {
		*slot, f.contents.Terms = uint64(t)|1<<32, append(f.contents.Terms, t)
	}
}

// unseen returns the places of those of up to 255 texts that are new in a class. It has no branch that could be guessed wrong.
//
//go:noinline
func (f *termFinder) unseen(texts []text, class Term) []uint8 {
	var n uint8
	salt := uint64(class) << 32
	for i := range texts {
		hash := texts[i].hash + salt
		slot := &f.seen[hash>>54]
		f.fresh[n] = uint8(i)
		n += uint8(one(*slot != hash))
		*slot = hash
	}
	return f.fresh[:n]
}

func (f *termFinder) spanNames(names []text, class Term) {
	for some := range slices.Chunk(names, len(f.fresh)-1) {
		for _, i := range f.unseen(some, ^class) { // a name may have the bytes of an attribute
			f.contents.Terms = append(f.contents.Terms, term(NameKey, hashText(f.nameOf(&some[i])))^class)
		}
	}
}

// attributes lists, in one of termClasses, the terms at some places in texts.
func (f *termFinder) attributes(attrs []uint32, class int) {
	for _, t := range attrs {
		if int(t) >= len(f.infos) {
			continue
		}
		if g := &f.infos[t]; g.listed>>class&1 == 0 {
			if g.listed |= 1 << class; g.hasTerm {
				f.add(g.term ^ termClasses[class])
			} else {
				f.unusual(f.texts[t:], f.infos[t:], []uint8{0}, termClasses[class])
			}
		}
	}
}

// described lists the terms of some attributes, and reports whether one of them tells of a failure.
func (f *termFinder) described(texts []text, infos []attrInfo, class Term) (failure bool) {
	for len(infos) > 0 {
		n := min(len(infos), len(f.fresh)-1)
		failure = f.unusual(texts, infos, f.usual(infos[:n], class), class) || failure
		texts, infos = texts[n:], infos[n:]
	}
	return failure
}

// usual is add for the terms in up to 255 infos, without a branch. It returns the places of those that have none.
//
//go:noinline
func (f *termFinder) usual(infos []attrInfo, class Term) (others []uint8) {
	terms, n, left := f.contents.Terms, len(f.contents.Terms), uint8(0)
	if n >= maxTerms {
		f.contents.Partial = true
		return nil
	}
	terms = slices.Grow(terms, len(infos))
	for i := range infos {
		t, has := infos[i].term^class, one(infos[i].hasTerm)
		slot, mark := &f.seen[t%Term(len(f.seen))], uint64(t)|has<<32
		*at(unsafe.SliceData(terms), n), f.fresh[left] = t, uint8(i)
		n, left, *slot = n+int(has&one(*slot != mark)), left+uint8(has^1), mark
	}
	f.contents.Terms = terms[:n]
	return f.fresh[:left]
}

// unusual is described for the attributes at some places, whose infos lack their terms.
func (f *termFinder) unusual(texts []text, infos []attrInfo, places []uint8, class Term) (failure bool) {
	for _, i := range places {
		g, t := &infos[i], &texts[i]
		if data := f.bytes(t.extent()); t.note() >= madeScope {
			f.add(term(borrow(madeKeys[t.note()]), hashText(borrow(data))) ^ class)
		} else if g.typ == span.TypeDouble {
			f.add(TermOf(borrow(f.key(&g.attr)), Scalar{Type: span.TypeDouble, Float: math.Float64frombits(load(f.bytes(g.value)))}) ^ class)
		} else if f.pair(data, class) {
			failure = true
		}
	}
	return failure
}

// pair lists the terms of any KeyValue, and reports whether it tells of a failure.
func (f *termFinder) pair(pair []byte, class Term) (failure bool) {
	pairHas(pair, "", func(key string, value Scalar) bool {
		f.add(TermOf(key, value) ^ class)
		failure = failure || class == 0 && tellsFailure(key, value)
		return false
	})
	return failure
}

func (f *termFinder) pairs(pairs []text, class Term) {
	for some := range slices.Chunk(pairs, len(f.otherTexts)) {
		fresh := f.unseen(some, class)
		for n, i := range fresh {
			f.otherTexts[n] = some[i]
		}
		texts, infos := f.otherTexts[:len(fresh)], f.otherInfos[:len(fresh)]
		describe(f.buf, texts, infos)
		f.described(texts, infos, class)
	}
}
