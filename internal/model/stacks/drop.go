package stacks

import (
	"fmt"
	"io"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"

	"tracefold/internal/base/patterns"
	"tracefold/internal/span"
)

// A dropper applies drop_frames and keep_frames as the pprof tool does. Few profiles have any.
type dropper struct {
	drop, keep *pattern // keep may be nil
	verdicts   map[string]bool
}

func (s *Spent) dropperFor(drop, keep string) (_ *dropper, err error) {
	if d := s.droppers[[2]string{drop, keep}]; d != nil {
		return d, nil
	}
	drop, keep = strings.Clone(drop), strings.Clone(keep) // they outlive the profile
	d, before := &dropper{verdicts: map[string]bool{}}, s.steps
	if d.drop, err = s.compile(drop); err == nil && keep != "" {
		d.keep, err = s.compile(keep)
	}
	if err != nil {
		return nil, err
	}
	if s.droppers == nil {
		s.droppers = map[[2]string]*dropper{}
	}
	s.droppers[[2]string{drop, keep}] = d
	s.held += (s.steps - before) / stepsPerHeldByte
	return d, nil
}

// drops reports whether a function is dropped, with all that it calls.
func (p *parser) drops(name string) bool {
	if name == "" || !p.useText(len(name)) {
		return false
	}
	d := p.dropper
	verdict, known := d.verdicts[name]
	if !known {
		bare := withoutArguments(strings.TrimPrefix(name, "."))
		verdict = d.drop.matches(bare) && (d.keep == nil || !d.keep.matches(bare))
		p.spent.held += len(name) + useBytes
		if d.verdicts[strings.Clone(name)] = verdict; !p.spent.takeSteps(0) {
			p.fail(errCostlyPattern)
		}
	}
	return verdict
}

// withoutArguments cuts a name at its first parenthesis that is not part of a C++ name.
func withoutArguments(name string) string {
	for i := range len(name) {
		if name[i] == '(' && !strings.HasPrefix(name[i:], "(anonymous namespace)") &&
			(!strings.HasSuffix(name[:i], "operator") || !strings.HasPrefix(name[i:], "()")) {
			return name[:i]
		}
	}
	return name
}

// A dropEffect says what a location does to a stack that has passed one that drops nothing.
type dropEffect uint8

const (
	dropNothing dropEffect = iota
	dropAfter              // a function that is inlined in it is dropped
	dropHere               // its outermost function is dropped
)

// undropped returns what is left of a stack's locations, which start at the leaf.
func (p *parser) undropped(places []uint32) []uint32 {
	begun := false
	for i, place := range slices.Backward(places) {
		switch c := p.dropEffects[place]; {
		case c == dropNothing:
			begun = true
		case begun && c == dropHere:
			return places[i+1:]
		case begun:
			return places[i:]
		}
	}
	return places
}

// A pattern is a regular expression whose work is counted. A step is one of its instructions on one character.
type pattern struct {
	regexp *regexp.Regexp
	size   int // about its instructions
	spent  *Spent
	name   strings.Reader
}

// What compiling costs, in steps.
const (
	stepsPerByte        = 1 << 13 // a Unicode class has a short name and hundreds of ranges
	stepsPerFoldedRange = 1 << 19 // to ignore case, each of a range's characters is looked up
	stepsPerInstruction = 1 << 9
	stepsPerHeldByte    = 8 // of the compiled pattern, at least
)

func (s *Spent) compile(text string) (*pattern, error) {
	if !s.takeSteps(len(text)*stepsPerByte) || patterns.IgnoresCase(text) && !s.takeSteps(strings.Count(text, "-")*stepsPerFoldedRange) {
		return nil, errCostlyPattern
	}
	p, text := &pattern{spent: s}, "^("+text+")$"
	tree, err := syntax.Parse(text, syntax.Perl)
	if err == nil {
		if p.size = patterns.Instructions(tree); !s.takeSteps(p.size * stepsPerInstruction) {
			return nil, errCostlyPattern
		}
		p.regexp, err = regexp.Compile(text)
	}
	if err != nil {
		return nil, fmt.Errorf("not a valid pprof profile: failed to compile drop_frames or keep_frames: %s", span.Shorten(err.Error(), 200))
	}
	return p, nil
}

// matches pays only for the characters that it reads, and most names fail at their first. Once the steps have run out, its result means nothing.
func (p *pattern) matches(name string) bool {
	p.name.Reset(name)
	return p.regexp.MatchReader(p)
}

// ReadRune gives the next character of the name.
func (p *pattern) ReadRune() (r rune, size int, err error) {
	if !p.spent.takeSteps(p.size) {
		return 0, 0, io.EOF
	}
	return p.name.ReadRune()
}
