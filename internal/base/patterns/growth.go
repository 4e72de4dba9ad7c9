package patterns

import (
	"regexp"
	"regexp/syntax"
	"strings"
)

// wideRange matches the end of a range that may reach past ASCII.
var wideRange = regexp.MustCompile(`-(?:\\x\{|[^\x00-\x7f])`)

// Growth is how much larger than their texts some patterns are, once their repeats and classes are written out.
type Growth int

// Add counts one more pattern, and reports whether all are still within a limit. It does not parse one that is plainly past it.
func (g *Growth) Add(text string, limit int) bool {
	const unicodeClass, foldedRange = 128, 10_000 // each costs the parser as much as so many instructions do
	n := int(*g) + unicodeClass*(strings.Count(text, `\p`)+strings.Count(text, `\P`))
	if IgnoresCase(text) && strings.Contains(text, "[") {
		n += foldedRange * len(wideRange.FindAllStringIndex(text, limit/foldedRange+1))
	}
	if n <= limit {
		if tree, err := syntax.Parse(text, syntax.Perl); err == nil {
			n += max(Instructions(tree)-2*len(text), 0)
		}
	}
	*g = Growth(n)
	return n <= limit
}
