package group

import (
	"math/bits"

	"tracefold/internal/model/entropy"
)

// stream adds some ways to predict a number.
type stream struct{ entropy.Stream }

// written is about how many bytes a writer has written, and 0 for a reader.
func (s stream) written() int {
	if s.R != nil {
		return 0
	}
	return s.W.Len()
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
	code := s.Below(c, (v+boolInt(v < guess))*boolInt(v != guess), n)
	if s.Reading() {
		if v = code - boolInt(code <= guess); code == 0 {
			v = guess
		}
		if !s.Check(v < n, "a guess out of range") {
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

// around codes a number under n by its distance from a guess, to either side while there are both.
func (s stream) around(c entropy.Column, v, guess, n int) int {
	near, code := min(guess, n-1-guess), max(v-guess, guess-v)
	if code <= near {
		code = 2*code - boolInt(v < guess)
	} else {
		code += near
	}
	return Around(s.Below(c, code, n), guess, n)
}

// Around returns the number under n that has a code, which counts outwards from a guess.
func Around(code, guess, n int) int {
	switch near := min(guess, n-1-guess); {
	case code <= 2*near:
		return guess + (code+1)/2*(1-2*(code&1))
	case guess == near:
		return code
	}
	return n - 1 - code
}
