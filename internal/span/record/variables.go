package record

import (
	"tracefold/internal/base/reuse"
	"tracefold/internal/span"
)

// variables reads a span's variables into the batch's, from first on. It returns where they end.
func (u *Unpacker) variables(r *addedRun, t *template, first, at int) int {
	b, v := u.batch, &u.reader
	v.readings, b.Digests = &readings[t.facts/templateWide&1], reuse.Extend(b.Digests, len(b.Variables)+choicesAtOnce)
	for done := 0; done < int(t.variables); done += choicesAtOnce {
		if v.tags = t.tags; done > 0 {
			copy(v.tags[:], u.moreTags[int(t.more)+done-choicesAtOnce:])
		}
		out := (*[choicesAtOnce]span.Variable)(b.Variables[first+done : cap(b.Variables)])
		v.first, v.digests = first+done, (*[choicesAtOnce]uint64)(b.Digests[first+done:])
		v.choices, v.next, v.end = load(u.data[at:]), 0, min(int(t.variables)-done, choicesAtOnce)
		for at += (v.end + 3) / 4; ; v.next++ {
			if at += v.read((*variablesRoom)(u.data[at:]), out, r.dict.usual); v.next == v.end {
				break
			}
			in := cursor(u.data[min(at+choiceBytes(choiceLong), r.to):r.to])
			out[v.next] = b.Variable(b.NumberText(b.Form(t.form).Variable(done+v.next), in.sized()))
			v.last[v.tags[v.next]], v.choices, at = out[v.next], v.choices>>2, r.to-len(in)
		}
		at = min(at, r.to)
	}
	return at
}

// A variable whose code is not among the usual is pending: it is first read as that code and
// the place of its run, above a byte that no finished one has.
const pendingMark, pendingRunShift, pendingCodeShift = 0xff, 8, 40

// usual has the variables that have aliases, each at its code's remainder and with the rest of that code. It stays in the cache.
type usual [usualCodes]span.Variable

const usualCodes = 1 << 11

func usualTag(code uint64) uint16 { return uint16(code/usualCodes) + 1 }

// lookUp finishes the pending variables. They are rare values, so it first loads them in a short loop, in which the waits overlap.
func (u *Unpacker) lookUp(variables []span.Variable) {
	u.pending = reuse.Resize(u.pending, len(variables))
	pending, n := u.pending, 0
	for i, v := range variables {
		pending[n] = uint32(i)
		n += int(one(uint8(v) == pendingMark))
	}
	dict := func(v span.Variable) *Dict { return u.runs[min(int(uint32(v>>pendingRunShift)), len(u.runs)-1)].dict }
	for _, i := range pending[:n] {
		pairs := dict(variables[i]).numbers.pairs
		u.loaded += uint32(pairs[min(int(variables[i]>>pendingCodeShift), len(pairs)-1)])
	}
	for _, i := range pending[:n] {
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
	mark      span.Variable // of the run's pending variables
	readings  *[4]reading
	digests   *[choicesAtOnce]uint64
	first     int // the place of those in the batch's
}

// read reads variables, without a branch, until one is inline. It returns the bytes that it used.
//
//go:noinline
func (v *variableReader) read(in *variablesRoom, out *[choicesAtOnce]span.Variable, known *usual) (used int) {
	choices, i := v.choices, v.next
	for _, _, _ = in[0], out[0], known[0]; i < v.end; i++ {
		how := &v.readings[choices&3]
		x := load(in[uint8(used):])
		code := x & how.code
		if code == inlineCode {
			break
		}
		before := &v.last[v.tags[i&(choicesAtOnce-1)]]
		digest := x << (how.shift & 63) & how.digest
		v.digests[i&(choicesAtOnce-1)] = digest
		value := span.OpaqueVariable(v.first+i)&-span.Variable(one(digest != 0)) | *before&how.same | span.Variable(code<<pendingCodeShift) | v.mark&how.coded
		found := known[code%usualCodes]
		value ^= (value ^ found) & -span.Variable(one(uint16(found>>16) == usualTag(code)))
		out[i&(choicesAtOnce-1)], *before = value, value
		choices, used = choices>>2, used+how.size
	}
	v.choices, v.next = choices, i
	return used
}

// reading has masks that pick out what a choice takes.
type reading struct {
	code, digest, shift uint64
	same, coded         span.Variable
	size                int
	_                   [2]uint64
}

// readings has those of a shape with short digests, and with wide ones.
var readings = func() (all [2][4]reading) {
	for wide, size := range [...]int{shortDigestBytes, digestBytes} {
		all[wide] = [4]reading{
			choiceSame:   {same: 1<<64 - 1},
			choiceShort:  {code: 1<<16 - 1, coded: 1<<64 - 1, size: choiceBytes(choiceShort)},
			choiceDigest: {digest: 1<<64 - 1, shift: uint64(64 - 8*size), size: size},
			choiceLong:   {code: 1<<24 - 1, coded: 1<<64 - 1, size: choiceBytes(choiceLong)},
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
