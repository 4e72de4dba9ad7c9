package otlpfile

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/bits"

	"github.com/go-faster/jx"
)

// tokens reads JSON. It takes punctuation and plain strings itself, which are nearly all
// of a request, and gives every other value to the library. journal/otlp-json.md says why.
type tokens struct {
	text    []byte
	pos     int
	library jx.Decoder

	between func() error // see AppendProtoInSteps
	stepped int          // pos at its last call
}

// peek skips space, and returns the next byte. At the end that is 0.
func (t *tokens) peek() byte {
	for ; t.pos < len(t.text); t.pos++ {
		if c := t.text[t.pos]; c > ' ' || c != ' ' && c != '\n' && c != '\r' && c != '\t' {
			return c
		}
	}
	return 0
}

func (t *tokens) ended() bool { return t.peek() == 0 && t.pos == len(t.text) }

// take reports whether c is next, and if so steps over it.
func (t *tokens) take(c byte) bool {
	if t.peek() != c {
		return false
	}
	t.pos++
	return true
}

// literal is take for some bytes, with no space before them.
func (t *tokens) literal(s string) bool {
	if rest := t.text[t.pos:]; len(rest) < len(s) || string(rest[:len(s)]) != s {
		return false
	}
	t.pos += len(s)
	return true
}

func (t *tokens) expected(what string) error {
	if t.ended() {
		return io.ErrUnexpectedEOF
	}
	return fmt.Errorf("at byte %d, expected %s and found %q", t.pos, what, t.text[t.pos])
}

// list reads an array's elements or an object's members, with a call of one for each.
func (t *tokens) list(open, end byte, one func() error) error {
	if !t.take(open) {
		return t.expected(string(open))
	}
	for first := true; !t.take(end); first = false {
		if !first && !t.take(',') {
			return t.expected(", or " + string(end))
		}
		if err := one(); err != nil {
			return err
		}
		if t.pos-t.stepped >= stepBytes && t.between != nil {
			if err := t.between(); err != nil {
				return err
			}
			t.stepped = t.pos
		}
	}
	return nil
}

// name reads what comes before a member's value.
func (t *tokens) name() ([]byte, error) {
	name, err := t.str()
	if err == nil && !t.take(':') {
		err = t.expected(":")
	}
	return name, err
}

// str reads a string.
func (t *tokens) str() ([]byte, error) {
	if !t.take('"') {
		return nil, t.expected("a string")
	}
	if s, ok := t.plain(); ok {
		return s, nil
	}
	t.pos--
	raw, err := t.raw()
	if err != nil {
		return nil, err
	}
	t.library.ResetBytes(raw)
	return t.library.StrBytes()
}

// plain reads the rest of a string, if that has no escapes and is not at the very end of the text.
func (t *tokens) plain() (s []byte, ok bool) {
	const ones = 0x0101010101010101
	rest := t.text[t.pos:]
	for n := 0; n+8 <= len(rest); n += 8 {
		// A top bit is set for the first quote, backslash or control character, and maybe for later bytes.
		x := binary.LittleEndian.Uint64(rest[n:])
		if stops := ((x ^ '"'*ones - ones) | (x ^ '\\'*ones - ones) | (x - ' '*ones)) &^ x & (0x80 * ones); stops != 0 {
			if n += bits.TrailingZeros64(stops) / 8; rest[n] != '"' {
				break
			}
			t.pos += n + 1
			return rest[:n], true
		}
	}
	return nil, false
}

// raw reads any value, and returns its text.
func (t *tokens) raw() ([]byte, error) {
	if t.ended() {
		return nil, io.ErrUnexpectedEOF
	}
	t.library.ResetBytes(t.text[t.pos:])
	raw, err := t.library.Raw()
	t.pos += len(raw)
	return raw, err
}
