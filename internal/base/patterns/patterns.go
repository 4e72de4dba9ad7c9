// Package patterns says what a regular expression would cost, before it is compiled.
package patterns

import (
	"regexp"
	"regexp/syntax"
)

var ignoresCase = regexp.MustCompile(`\(\?[msU]*i`)

// IgnoresCase reports whether a part of a pattern may. The parser then visits every letter of each range.
func IgnoresCase(text string) bool { return ignoresCase.MatchString(text) }

// Instructions estimates the size of an expression once its repeats are written out.
func Instructions(e *syntax.Regexp) int {
	n := 1
	if e.Op == syntax.OpLiteral {
		n = len(e.Rune)
	}
	for _, sub := range e.Sub {
		n += Instructions(sub)
	}
	if e.Op == syntax.OpRepeat {
		n *= max(e.Min, e.Max, 1)
	}
	return n
}
