package gunzip

import (
	"encoding/binary"
	"io"
)

// stream is a position in the input and the output of one DEFLATE stream.
type stream struct {
	src, dst []byte
	in, out  int
	// bits holds count bits from before src[in], the next one lowest. Past the end
	// of src they are zeros, and overrun tells if any of those was used.
	bits  uint64
	count uint
}

type inflater struct {
	stream
	literals, distances table
}

// fill makes at least 56 bits ready.
func (s *stream) fill() {
	for ; s.count < 56; s.count, s.in = s.count+8, s.in+1 {
		if s.in < len(s.src) {
			s.bits |= uint64(s.src[s.in]) << s.count
		}
	}
}

func (s *stream) overrun() bool { return s.in-int(s.count/8) > len(s.src) }

func (s *stream) skip(n uint) { s.bits, s.count = s.bits>>n, s.count-n }

func (s *stream) take(n uint) int {
	if s.count < n {
		s.fill()
	}
	v := s.bits & (1<<n - 1)
	s.skip(n)
	return int(v)
}

// align moves to the next whole byte, and gives back those that were read ahead.
func (s *stream) align() { s.in, s.bits, s.count = s.in-int(s.count/8), 0, 0 }

func (f *inflater) inflate() (err error) {
	for last := false; !last; {
		last = f.take(1) == 1
		switch kind := f.take(2); {
		case kind == 0:
			err = f.storedBlock()
		case kind == 1:
			err = f.block(fixedLiterals, fixedDistances)
		case kind == 2 && f.readCodes():
			err = f.block(&f.literals, &f.distances)
		default:
			err = errData
		}
		if f.overrun() {
			return io.ErrUnexpectedEOF
		}
		if err != nil {
			return err
		}
	}
	f.align()
	return nil
}

func (s *stream) storedBlock() error {
	if s.align(); s.in+4 > len(s.src) {
		return io.ErrUnexpectedEOF
	}
	size, data := binary.LittleEndian.Uint16(s.src[s.in:]), s.src[s.in+4:]
	switch {
	case ^size != binary.LittleEndian.Uint16(s.src[s.in+2:]):
		return errData
	case int(size) > len(data):
		return io.ErrUnexpectedEOF
	case int(size) > len(s.dst)-s.out:
		return io.ErrShortBuffer
	}
	s.in, s.out = s.in+4+int(size), s.out+copy(s.dst[s.out:], data[:size])
	return nil
}

var lengthsOrder = [len(lengthsSymbols)]uint8{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15}

// readCodes reads the two codes of a dynamic block, and reports whether they are valid.
func (f *inflater) readCodes() bool {
	const maxLiterals, maxDistances = 286, 30
	literals, distances := 257+f.take(5), 1+f.take(5)
	var buf [maxLiterals + maxDistances]uint8
	for _, s := range lengthsOrder[:4+f.take(4)] {
		buf[s] = uint8(f.take(3))
	}
	code := &f.distances // free until the end
	if literals > maxLiterals || distances > maxDistances || !code.build(buf[:len(lengthsOrder)], lengthsSymbols[:], lengthsBits) {
		return false
	}
	lengths := buf[:literals+distances]
	for i := 0; i < len(lengths); {
		if f.count < lengthsBits {
			f.fill()
		}
		e := code[f.bits&(1<<lengthsBits-1)]
		f.skip(uint(e & 63))
		length, times := uint8(e>>16), 1
		switch {
		case e&isInvalid != 0, length == 16 && i == 0:
			return false
		case length == 16:
			length, times = lengths[i-1], 3+f.take(2)
		case length == 17:
			length, times = 0, 3+f.take(3)
		case length == 18:
			length, times = 0, 11+f.take(7)
		}
		if times > len(lengths)-i {
			return false
		}
		for ; times > 0; times, i = times-1, i+1 {
			lengths[i] = length
		}
	}
	return f.literals.build(lengths[:literals], literalSymbols[:], literalBits) &&
		f.distances.build(lengths[literals:], distanceSymbols[:], distanceBits)
}

// block decodes a compressed block. It takes one symbol at a time wherever run stops.
func (s *stream) block(literals, distances *table) error {
	for !s.overrun() {
		s.run(literals, distances)
		s.fill()
		e := literals.find(s.bits, literalBits)
		length := e.value(s.bits)
		s.skip(uint(e & 63))
		switch {
		case e&isEnd != 0:
			return nil
		case e&isInvalid != 0:
			return errData
		case s.out == len(s.dst):
			return io.ErrShortBuffer
		case e&isLiteral != 0:
			s.dst[s.out] = byte(e >> 16)
			s.out++
			continue
		}
		e = distances.find(s.bits, distanceBits)
		from := s.out - e.value(s.bits)
		s.skip(uint(e & 63))
		if e&isInvalid != 0 || from < 0 {
			return errData
		}
		if length > len(s.dst)-s.out {
			return io.ErrShortBuffer
		}
		for end := s.out + length; s.out < end; {
			s.out += copy(s.dst[s.out:end], s.dst[from:s.out])
		}
	}
	return io.ErrUnexpectedEOF
}

const (
	chunk = 32 // a match is copied in pieces of this size, and may run over by one
	slack = 258 + 2*chunk
)

// run decodes the usual symbols while neither buffer is near its end. It stops
// before any other: an end of block, an error, or a match that overlaps itself.
func (s *stream) run(literals, distances *table) {
	src, dst, in, out, b, count := s.src, s.dst, s.in, s.out, s.bits, s.count
	for in <= len(src)-8 && out <= len(dst)-slack {
		// Bits above count may be set already, but only to what this sets them to.
		b |= binary.LittleEndian.Uint64(src[in:in+8:in+8]) << (count & 63)
		in, count = in+int(63-count)>>3, count|56

		e := literals[b&(1<<literalBits-1)]
		if e&isLiteral != 0 {
			room := (*[5]byte)(dst[out : out+5 : out+5]) // 56 bits hold five codes of the first table
			for i := range room {
				room[i], b, count = byte(e>>16), b>>(e&63), count-uint(e&63)
				out++
				if e = literals[b&(1<<literalBits-1)]; e&isLiteral == 0 {
					break
				}
			}
			continue
		}
		if e&(isLink|isEnd|isInvalid) != 0 {
			if e = literals.find(b, literalBits); e&isLiteral != 0 {
				dst[out], b, count = byte(e>>16), b>>(e&63), count-uint(e&63)
				out++
				continue
			} else if e&(isEnd|isInvalid) != 0 {
				break
			}
		}
		length, after := e.value(b), b>>(e&63)
		d := distances.find(after, distanceBits)
		distance := d.value(after)
		if d&isInvalid != 0 || distance > out || distance < min(length, chunk) {
			break
		}
		b, count = after>>(d&63), count-uint(e&63+d&63)
		end := out + length
		for {
			piece := *(*[chunk]byte)(dst[out-distance : out-distance+chunk])
			*(*[chunk]byte)(dst[out : out+chunk]) = piece
			if out += chunk; out >= end {
				break
			}
		}
		out = end
	}
	s.in, s.out, s.bits, s.count = in, out, b, count
}
