package group

import (
	"math/bits"

	"tracefold/internal/model/entropy"
)

// stream writes or reads a block, so that one function describes each part of
// the format in both directions. Each method returns the value: the one given
// when writing, and the one found when reading.
type stream struct {
	w *entropy.Writer
	r *entropy.Reader
}

func (s stream) reading() bool { return s.r != nil }
func (s stream) failed() bool  { return s.r != nil && s.r.Err() != nil }

// check fails a reader unless ok. It reports whether coding can go on.
func (s stream) check(ok bool, what string) bool {
	if !ok {
		s.r.Fail(what)
	}
	return !s.failed()
}

func (s stream) bool(c entropy.Column, v bool) bool {
	if s.r != nil {
		return s.r.Bool(c)
	}
	s.w.Bool(c, v)
	return v
}

// below codes a number from 0 to n-1, which takes no room if n is 1.
func (s stream) below(c entropy.Column, v, n int) int {
	switch {
	case n == 1:
		return 0
	case s.r != nil:
		return s.r.Below(c, n)
	}
	s.w.Uint(c, uint64(v))
	return v
}

func (s stream) count(c entropy.Column, n int) int {
	if s.r != nil {
		return s.r.Count(c)
	}
	s.w.Count(c, n)
	return n
}

func (s stream) int(c entropy.Column, v int64) int64 {
	if s.r != nil {
		return s.r.Int(c)
	}
	s.w.Int(c, v)
	return v
}

// bits codes the low n bits of v as they are.
func (s stream) bits(c entropy.Column, v uint64, n int) uint64 {
	if s.r != nil {
		return s.r.Bits(c, n)
	}
	s.w.Bits(c, v, n)
	return v & (1<<n - 1)
}

// written is about how many bytes a writer has written, and 0 for a reader.
func (s stream) written() int {
	if s.r != nil {
		return 0
	}
	return s.w.Len()
}

// guess predicts that a number will be what it has usually been.
type guess struct {
	value int32
	wrong uint16 // how often it has been, in 4,096ths
	uses  uint8  // that wrong rests on
}

const guessDoubts = 8

// doubt is a context that is higher if the guess is more likely to be wrong.
func (g *guess) doubt() int {
	return min(max(halfLog2(uint32(g.wrong+newness[g.uses])/128)-1, 0), guessDoubts-1)
}

var newness = func() (t [256]uint16) {
	for uses := range t {
		t[uses] = uint16(1400 / (uses + 1))
	}
	return t
}()

// guessed codes a number under n, as 0 if g is right.
func (s stream) guessed(c entropy.Column, g *guess, v, n int) int {
	const memory = 100
	guess := int(g.value)
	code := s.below(c, (v+boolInt(v < guess))*boolInt(v != guess), n)
	if s.reading() {
		if v = code - boolInt(code <= guess); code == 0 {
			v = guess
		}
		if !s.check(v < n, "a guess out of range") {
			return 0
		}
	}
	g.uses = min(g.uses+1, memory)
	g.wrong = uint16(int32(g.wrong) + (4096*int32(min(code, 1))-int32(g.wrong))/int32(g.uses+1))
	if g.wrong >= 2048 {
		g.value, g.wrong = int32(v), 1800-800*uint16(boolInt(g.uses == 1))
	}
	return v
}

func log2(n uint32) int { return bits.Len32(n) }

// halfLog2 is a logarithm with two steps to an octave.
func halfLog2(n uint32) int {
	if n < 4 {
		return int(n)
	}
	l := bits.Len32(n)
	return 2*l - 2 + int(n>>(l-2)&1)
}
