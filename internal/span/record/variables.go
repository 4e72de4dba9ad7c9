package record

import (
	"github.com/zeebo/xxh3"

	"tracefold/internal/base/prefetch"
	"tracefold/internal/base/reuse"
	"tracefold/internal/span"
)

// variables reads a span's variables into the batch's, from first on. It returns where they end.
func (u *Unpacker) variables(r *addedRun, t *template, first, at int) int {
	b, v := u.batch, &u.reader
	v.readings = &readings[t.facts/templateWide&1]
	for done := 0; done < int(t.variables); done += choicesAtOnce {
		if v.tags = t.tags; done > 0 {
			copy(v.tags[:], u.moreTags[int(t.more)+done-choicesAtOnce:])
		}
		out := (*[choicesAtOnce]span.Variable)(b.Variables[first+done : cap(b.Variables)])
		v.choices, v.next, v.end = load(b.Packed[at:]), 0, min(int(t.variables)-done, choicesAtOnce)
		for at += (v.end + 3) / 4; ; v.next++ {
			if at += v.read((*variablesRoom)(b.Packed[at:]), at, out, r.dict.usual); v.next == v.end {
				break
			}
			in := cursor(b.Packed[min(at+choiceBytes(choiceLong), r.to):r.to])
			out[v.next] = u.text(t, done+v.next, v.tags[v.next], in.sized())
			v.last[v.tags[v.next]], v.choices, at = out[v.next], v.choices>>2, r.to-len(in)
		}
		at = min(at, r.to)
	}
	return at
}

// text returns the Variable of a value that is inline. Once a key's texts have mostly been new to the catalog, as ids are,
// they are spelled and stay out of it. A sample still goes in, to show if they begin to recur.
func (u *Unpacker) text(t *template, variable int, tag uint8, text []byte) span.Variable {
	const manyNew, sample = 4096, 64
	b, novelty := u.batch, &u.novelty[tag]
	if *novelty >= manyNew && len(text) <= span.MaxSpelledBytes && xxh3.Hash(text)%sample != 0 {
		return b.TextVariable(text)
	}
	before := b.Values()
	v := b.NumberText(b.Form(t.form).Variable(variable), text)
	if b.Values() > before {
		*novelty = min(*novelty+2, manyNew+manyNew/4)
	} else {
		*novelty = max(*novelty, 1) - 1
	}
	return b.Variable(v)
}

// A code from literalCode on, other than inlineCode, is in no dictionary. The rest of it is the value of an integer key.
const literalCode = 1 << 23

// A variable whose code is not among the usual is pending: it is first read as that code and
// the place of its run, above a byte that no finished one has.
const pendingMark, pendingRunShift, pendingCodeShift = 0xff, 8, 40

// usual has the variables that have aliases, each at its code's remainder and with the rest of that code. It stays in the cache.
type usual [usualCodes]span.Variable

const (
	usualBits  = 11
	usualCodes = 1 << usualBits
)

func usualTag(code uint64) uint16 { return uint16(code/usualCodes) + 1 }

// lookUp finishes the pending variables. They are rare values, so it first prefetches them all.
func (u *Unpacker) lookUp(variables []span.Variable) {
	u.pending = reuse.Resize(u.pending, len(variables))
	pending, n := u.pending, 0
	for i, v := range variables {
		pending[n] = uint32(i)
		n += int(one(uint8(v) == pendingMark))
	}
	dict := func(v span.Variable) *Dict { return u.runs[min(int(uint32(v>>pendingRunShift)), len(u.runs)-1)].dict }
	coded := pending[:0]
	for _, i := range pending[:n] {
		if code := uint32(variables[i] >> pendingCodeShift); code >= literalCode {
			variables[i] = span.IntegerVariable(code - literalCode)
		} else {
			prefetch.At(dict(variables[i]).numbers.pairs, int(code))
			coded = append(coded, i)
		}
	}
	for _, i := range coded {
		d, code := dict(variables[i]), uint64(variables[i]>>pendingCodeShift)
		if code >= uint64(len(d.numbers.pairs)) || d.numbers.pairs[code] == 0 {
			code = u.pair(d, code)
		}
		if variables[i] = d.numbers.pairs[code]; uint8(variables[i]) < span.ByNumber && code > 0 {
			d.usual[code%usualCodes] = variables[i] | span.Variable(usualTag(code))<<16
		}
	}
}

// variableReader reads a group of a span's variables.
type variableReader struct {
	last      [256]span.Variable // by a key's tag
	tags      [choicesAtOnce]uint8
	choices   uint64
	next, end int
	mark      span.Variable // of the run's pending variables. No batch has so many runs that it needs over 32 bits
	readings  *[4]reading
}

// readGo reads variables, without a branch, until one is inline. in is at that place in the batch's Packed. It returns the bytes that it used.
func (v *variableReader) readGo(in *variablesRoom, place int, out *[choicesAtOnce]span.Variable, known *usual) (used int) {
	choices, i := v.choices, v.next
	for ; i < v.end; i++ {
		how := &v.readings[choices&3]
		code := load(in[uint8(used):]) & how.code
		if code == inlineCode {
			break
		}
		before := &v.last[v.tags[i&(choicesAtOnce-1)]]
		value := (span.OpaqueVariable(place+used, 0)|v.mark)&how.kept | *before&how.same | span.Variable(code<<pendingCodeShift) | how.always
		found := known[code%usualCodes&(code/literalCode-1)] // literals would touch all of it
		value ^= (value ^ found) & -span.Variable(one(uint16(found>>16) == usualTag(code)))
		out[i&(choicesAtOnce-1)], *before = value, value
		choices, used = choices>>2, used+how.size
	}
	v.choices, v.next = choices, i
	return used
}

// reading has masks that pick out what a choice takes. It fills one cache line.
type reading struct {
	code   uint64
	same   span.Variable
	kept   span.Variable // of the place of a digest, and below that the run's mark
	always span.Variable
	size   int
	_      [3]uint64
}

// readings has those of a shape with short digests, and with wide ones.
var readings = func() (all [2][4]reading) {
	const mark = 1<<32 - 1
	for wide, size := range [...]int{shortDigestBytes, digestBytes} {
		all[wide] = [4]reading{
			choiceSame:   {same: 1<<64 - 1},
			choiceShort:  {code: 1<<16 - 1, kept: mark, size: choiceBytes(choiceShort)},
			choiceDigest: {kept: mark << 32, always: span.OpaqueVariable(0, size), size: size},
			choiceLong:   {code: 1<<24 - 1, kept: mark, size: choiceBytes(choiceLong)},
		}
	}
	return all
}()

// pair numbers the first variable that has a code, and returns that code or, if it is too large, another.
func (u *Unpacker) pair(d *Dict, code uint64) uint64 {
	code = min(code, maxCodes)
	p, n := d.pairs[kindPair].get(code), &d.numbers
	if p == nil || p.Opaque {
		p = unknownPairs[0]
	}
	n.pairs = reuse.Extend(n.pairs, int(code)+1)
	n.pairs[code] = u.batch.Variable(u.batch.NumberPair(p))
	return code
}
