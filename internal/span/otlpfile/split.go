package otlpfile

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
)

// MaxRequestBytes is the size of the largest request that a file may hold.
const MaxRequestBytes = 512 << 20

// splitter finds the top-level JSON objects of a text. What joins them into an
// array is skipped, so that the output of `jq -s` reads as well.
type splitter struct {
	line  int // of the next byte that has not been consumed
	start int // the line on which the last object began

	// How far the present object has been scanned.
	pos, depth int
	inString   bool
}

func newSplitter() *splitter { return &splitter{line: 1} }

// split is a bufio.SplitFunc.
func (s *splitter) split(data []byte, atEOF bool) (int, []byte, error) {
	object := bytes.TrimLeft(data, " \t\r\n[],\ufeff\x1a\x1e")
	skipped := len(data) - len(object)
	s.line += bytes.Count(data[:skipped], []byte("\n"))
	if len(object) == 0 {
		return skipped, nil, nil
	}
	if object[0] != '{' && (atEOF || len(object) >= 16) {
		return 0, nil, fmt.Errorf("line %d: expected an OTLP/JSON object, found %.16q", s.line, object)
	}
	switch complete := object[0] == '{' && s.scan(object); {
	case s.depth > maxDepth:
		return 0, nil, fmt.Errorf("line %d: %w", s.line, errTooDeep)
	case complete:
		object, s.pos, s.start = object[:s.pos], 0, s.line
		s.line += bytes.Count(object, []byte("\n"))
		return skipped + len(object), object, nil
	case atEOF:
		return 0, nil, fmt.Errorf("line %d: the request that starts here is cut short", s.line)
	}
	return skipped, nil, nil
}

// scan goes on through an object, and reports whether it reached the end.
func (s *splitter) scan(object []byte) bool {
	for s.pos < len(object) {
		s.skipWords(object)
		if s.scanBytes(object[:min(s.pos+8, len(object))]); s.depth == 0 || s.depth > maxDepth {
			break
		}
	}
	return s.depth == 0
}

// skipWords goes on by eight bytes at a time, up to those that have a backslash, or that may end the object or nest too deeply.
func (s *splitter) skipWords(object []byte) {
	const ones = 0x0101010101010101
	// equal has a 1 in each byte of a word that is c.
	equal := func(word, c uint64) uint64 {
		word ^= ones * c
		return ^(word&(ones*0x7f) + ones*0x7f | word) >> 7 & ones
	}
	pos, depth, quotes := s.pos, s.depth, uint64(0)
	if s.inString {
		quotes = 1
	}
	for ; pos+8 <= len(object); pos += 8 {
		word := binary.LittleEndian.Uint64(object[pos:])
		quoted := (equal(word, '"') + quotes) * ones // each byte counts the quotes up to it
		folded := word | ones*('{'-'[')
		opens, closes := bits.OnesCount64(equal(folded, '{')&^quoted), bits.OnesCount64(equal(folded, '}')&^quoted)
		if equal(word, '\\') != 0 || closes >= depth || depth+opens > maxDepth {
			break
		}
		depth, quotes = depth+opens-closes, quoted>>56&1
	}
	s.pos, s.depth, s.inString = pos, depth, quotes == 1
}

// scanBytes goes on byte by byte, until the object or the bytes end.
func (s *splitter) scanBytes(object []byte) {
	pos, inString := s.pos, s.inString
	for done := false; pos < len(object) && !done; pos++ {
		switch c := object[pos]; {
		case !structural[c]:
		case c == '"':
			inString = !inString
		case inString:
			if c == '\\' {
				pos++
			}
		case c == '{' || c == '[':
			s.depth++
			done = s.depth > maxDepth
		case c == '}' || c == ']':
			s.depth--
			done = s.depth == 0
		}
	}
	s.pos, s.inString = pos, inString
}

var structural = [256]bool{'"': true, '\\': true, '{': true, '}': true, '[': true, ']': true}
