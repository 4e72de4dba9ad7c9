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

// guess predicts that a number will be what it has usually been.
type guess struct {
	value   int32
	history uint8 // a leading 1, then a bit for each of the last few times: was it wrong?
}

const histories = 32

// guessed codes a number under n: whether g is right, and if not, the number.
func (s stream) guessed(right, wrong entropy.Column, g *guess, v, n int) int {
	history := max(g.history, 1) << 1
	if s.bool(right.In(int(g.history)), v == int(g.value)) {
		v = int(g.value)
		s.check(v < n, "a guess out of range")
	} else if v, history = s.below(wrong, v, n), history|1; g.history <= 1 || g.history&1 == 1 {
		g.value = int32(v)
	}
	if history >= histories {
		history = history%(histories/2) + histories/2
	}
	g.history = history
	if s.failed() {
		return 0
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
