package record

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"tracefold/internal/base/reuse"
	"tracefold/internal/span"
)

// Run is some spans of one trace and one resource, still packed. It needs nothing but its
// dictionary, so it goes from the writer to the shard's memory as it is.
type Run struct {
	Trace    span.TraceID
	Earliest int64  // of their ends
	Data     []byte // a copy can be given to an Unpacker at any later time
}

// Spans is how many it has.
func (r *Run) Spans() int { return int(r.Data[runPrefix-1]) }

const (
	maxRunSpans      = 255
	runPrefix        = 9  // the earliest end, and the count of spans
	columnBytes      = 12 // a span's head and its id
	digestBytes      = 8
	shortDigestBytes = 6 // unless the shape has wideDigests
)

// A span's head is the code of its shape, and these.
const (
	headShapeBits     = 20
	headStatusShift   = 20
	headFlagShift     = 22
	headEndShift      = 24 // a width
	headDurationShift = 26 // a width
	headParentShift   = 28

	// extended stands where the flags would, for the rare span that has more to say than two bits hold.
	// A byte of flags and the hash of its content, or 0, then follow its times.
	extended      = 3
	extendedBytes = 1 + 8
	// hasFormer, in that byte, says that the span's former fingerprints follow.
	hasFormer = 0x80
)

// A parent's id is spelled out, absent, that of the span before, or the id of a span at most parentReach places from here.
const (
	parentSpelled = iota
	parentAbsent
	parentSame
	parentReach = 6
	parentHere  = parentSame + 1 + parentReach
)

// widthBytes is the size of a time of each width.
func widthBytes(width uint32) int { return int(widthSizes[width&3]) }

var widthSizes = [4]uint8{0, 3, 4, 8}

func widthOf(time uint64) uint32 {
	return uint32(one(time != 0) + one(time >= 1<<24) + one(time >= 1<<32))
}

// A choice says how a variable is spelled out.
const (
	choiceSame   = iota // as the last in the run that had its key's tag
	choiceShort         // a code of 2 bytes
	choiceDigest        // it is opaque
	choiceLong          // a code of 3 bytes, or inlineCode and then the value

	inlineCode = 1<<24 - 1
	// choicesAtOnce variables have their choices in front of them.
	choicesAtOnce = 32
)

func choiceBytes(choice uint) int { return int(choiceSizes[choice&3]) }

var choiceSizes = [4]uint8{choiceShort: 2, choiceDigest: digestBytes, choiceLong: 3}

func choiceOfCode(code uint32) uint {
	if code < 1<<16 {
		return choiceShort
	}
	return choiceLong
}

// keyTagOf returns the byte by which a run tells keys apart, given the KeyHash.
func keyTagOf(keyHash uint64) uint8 { return uint8(keyHash) }

// skeleton is what a run has of a span besides its shape and variables.
type skeleton struct {
	id, parent uint64
	start, end uint64
	content    uint64 // see hashContents
	former     uint32 // a place in formerPrints, or 0
	status     span.Status
	flags      span.Flags
}

// runWriter writes runs, one at a time.
type runWriter struct {
	spans    []*skeleton
	places   [256]uint8 // by a hash of an id, the span that may have it
	start    int        // of the run's data
	earliest uint64
	former   formerPrints
}

// begin starts the run of w.spans.
func (w *runWriter) begin(dst []byte, trace *span.TraceID, resource []byte) []byte {
	n := len(w.spans)
	w.start = len(dst) + keyBytes + 2
	dst = slices.Grow(dst, keyBytes+2+runPrefix+n*columnBytes)[:w.start+runPrefix+n*columnBytes]
	*(*span.TraceID)(dst[w.start-keyBytes-2:]) = *trace
	earliest, ids := int64(w.spans[0].end), dst[w.start+runPrefix+4*n:]
	for i, s := range w.spans {
		earliest, w.places[s.id*odd>>56] = min(earliest, int64(s.end)), uint8(i)
		binary.LittleEndian.PutUint64(ids[8*i:], s.id)
	}
	w.earliest, dst[w.start+8] = uint64(earliest), byte(n)
	binary.LittleEndian.PutUint64(dst[w.start:], w.earliest)
	return append(dst, resource...)
}

// appendSpan writes a span's head, parent and times. Its shape must follow if the code is 0, and then its variables.
func (w *runWriter) appendSpan(dst []byte, i int, shape uint32) []byte {
	s, j := w.spans[i], min(int(w.places[w.spans[i].parent*odd>>56]), len(w.spans)-1)
	where := uint64(j-i+parentHere) & -(one(w.spans[j].id == s.parent) & one(uint(j-i+parentReach) <= 2*parentReach))
	where = max(where, parentSame*one(w.spans[max(i-1, 0)].parent == s.parent)*one(i > 0), parentAbsent*one(s.parent == 0))
	end, duration := s.end-w.earliest, s.end-s.start
	endWidth, durationWidth := widthOf(end), widthOf(duration)
	flags := min(s.flags|extended*span.Flags(one(s.content|uint64(s.former) != 0)), extended)
	binary.LittleEndian.PutUint32(dst[w.start+runPrefix+4*i:], shape|uint32(s.status)<<headStatusShift|uint32(flags)<<headFlagShift|
		endWidth<<headEndShift|durationWidth<<headDurationShift|uint32(where)<<headParentShift)

	dst = slices.Grow(dst, 40)
	rest, used := (*[40]byte)(dst[len(dst):len(dst)+40]), 8*int(one(where == parentSpelled))
	binary.LittleEndian.PutUint64(rest[:], s.parent)
	binary.LittleEndian.PutUint64(rest[used&15:], end)
	used += widthBytes(endWidth)
	binary.LittleEndian.PutUint64(rest[used&31:], duration)
	dst = dst[:len(dst)+used+widthBytes(durationWidth)]
	if flags == extended {
		dst = binary.LittleEndian.AppendUint64(append(dst, byte(s.flags)|hasFormer*byte(one(s.former != 0))), s.content)
		dst = append(dst, w.former.formerOf(s)...)
	}
	return dst
}

// end writes the run's size, which takes at least 2 bytes so that the data seldom has to move.
func (w *runWriter) end(dst []byte) []byte {
	size := uint64(len(dst) - w.start)
	dst[w.start-2], dst[w.start-1] = byte(size)|0x80, byte(size>>7)
	if size < 1<<14 {
		return dst
	}
	dst[w.start-1] |= 0x80
	return slices.Insert(dst, w.start, binary.AppendUvarint(nil, size>>14)...)
}

// appendLone writes a run of one span, whose shape is inline and whose variables are all opaque.
func (w *runWriter) appendLone(dst []byte, trace *span.TraceID, s *skeleton, resource, shape []byte, digests []uint64) []byte {
	w.spans = append(w.spans[:0], s)
	dst = w.appendSpan(w.begin(dst, trace, resource), 0, 0)
	dst = append(binary.AppendUvarint(dst, uint64(len(shape))), shape...)
	for some := range slices.Chunk(digests, choicesAtOnce) {
		const allDigests = choiceDigest * 0x5555555555555555
		dst = appendLow(dst, allDigests>>(2*(choicesAtOnce-len(some))), (len(some)+3)/4)
		for _, digest := range some {
			dst = appendLow(dst, digest, digestBytes)
		}
	}
	return w.end(dst)
}

func appendLow(dst []byte, v uint64, bytes int) []byte {
	return binary.LittleEndian.AppendUint64(dst, v)[:len(dst)+bytes]
}

// appendRuns writes the spans of the present group.
func (e *Encoder) appendRuns(dst []byte) []byte {
	spans, first, w := e.batch.spans, e.group.spans.from, &e.run
	w.former = e.batch.formerPrints
	e.spellings = reuse.Extend(e.spellings, len(e.words)) // it keeps those of the earlier groups
	e.spell(e.group.texts)
	e.spell(between(len(e.batch.texts)+1, len(e.words)))
	const usualBytes = 56 // of a span
	dst = reuse.Reserve(dst, usualBytes*e.group.spans.len())
	for i := first; i < e.group.spans.to; i++ {
		for next, more := i, !spans[i].follows; more; {
			at := next
			for w.spans = w.spans[:0]; more && len(w.spans) < maxRunSpans; more = next != 0 {
				w.spans, next = append(w.spans, &spans[next].skeleton), spans[next].next
			}
			dst, e.putter.mark = w.begin(dst, &spans[i].trace, e.resource), e.putter.mark+odd
			for j := range w.spans {
				s := &e.spans[at-first]
				if dst, at = w.appendSpan(dst, j, s.code), spans[at].next; s.code == 0 {
					dst = append(binary.AppendUvarint(dst, uint64(s.inline.len())), e.shapes[s.inline.from:s.inline.to]...)
				}
				for v := s.variables.from; v < s.variables.to; v += choicesAtOnce {
					dst = e.appendVariables(dst, e.variables[v:min(v+choicesAtOnce, s.variables.to)])
				}
			}
			dst = w.end(dst)
		}
	}
	clear(w.spans[:cap(w.spans)])
	return dst
}

// spelling is how a run has a variable that is not the same as the last.
type spelling struct {
	bytes             uint64
	size, choice, tag uint8
	inline            bool // its value follows
}

// spell sets the spellings of some words, and notes that the batch uses their codes.
func (e *Encoder) spell(places extent) {
	words, spellings, n := e.words[places.from:places.to], e.spellings[places.from:places.to], len(e.batch.uses[kindPair])
	uses := slices.Grow(e.batch.uses[kindPair], len(words))
	for i, w := range words {
		choice, code := w.choice(), w.code()
		isDigest, inline := -one(choice == choiceDigest), w&inlined == inlined
		s := &spellings[i]
		s.bytes = e.digests[uint64(code)&isDigest]&isDigest | (uint64(code)|inlineCode*one(inline))&^isDigest
		s.size, s.choice, s.tag, s.inline = choiceSizes[choice], uint8(choice), uint8(w>>tagShift), inline
		*at(unsafe.SliceData(uses), n) = code
		n += int(one(w&(isUncoded|literalCode) == 0))
	}
	e.batch.uses[kindPair] = uses[:n]
}

// appendVariables writes up to choicesAtOnce variables.
func (e *Encoder) appendVariables(dst []byte, variables []uint32) []byte {
	start, n, p := len(dst), len(variables), &e.putter
	for dst = appendLow(dst, 0, (n+3)/4); ; variables = variables[1:] {
		dst = slices.Grow(dst, choicesAtOnce*8)
		done, used := p.put(variables, &e.spellings[0], &dst[:len(dst)+1][len(dst)])
		if dst, variables = dst[:len(dst)+used], variables[done:]; len(variables) == 0 {
			break
		}
		a, _ := e.batch.readAt(e.words[variables[0]].code(), new(attr))
		dst = e.batch.appendValue(dst, a)
	}
	binary.LittleEndian.PutUint64(dst[start:start+8], load(dst[start:start+8])|p.choices>>((64-2*n)&63))
	return dst
}

// putter spells out variables.
type putter struct {
	last    [256]uint64 // by a key's tag: the place of its last value, plus mark
	mark    uint64      // differs for each run
	choices uint64      // the latest at the top
}

// put writes variables, and stops after one whose value must follow. It returns how many came before that, and the bytes of all.
//
//go:noinline
func (p *putter) put(variables []uint32, spellings *spelling, out *byte) (done, size int) {
	choices, mark := p.choices, p.mark
	for ; done < len(variables); done++ {
		s, marked := at(spellings, variables[done]), uint64(variables[done])+mark
		isNew := -one(p.last[s.tag] != marked)
		p.last[s.tag] = marked
		binary.LittleEndian.PutUint64((*[8]byte)(unsafe.Pointer(at(out, size)))[:], s.bytes)
		choices, size = choices>>2|uint64(s.choice)<<choiceShift&isNew, size+int(uint64(s.size)&isNew)
		if s.inline && isNew != 0 {
			break
		}
	}
	p.choices = choices
	return done, size
}
