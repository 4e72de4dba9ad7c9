package otlpfile

import (
	"bytes"
	"fmt"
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
	return s.depth == 0
}

var structural = [256]bool{'"': true, '\\': true, '{': true, '}': true, '[': true, ']': true}
