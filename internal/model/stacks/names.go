package stacks

import (
	"encoding/binary"
	"fmt"
	"path"
	"regexp"
	"strings"
	"unicode/utf8"
)

// Longer text is cut, at a character's boundary.
const (
	maxName  = 1024
	maxLabel = 256
)

// generated lists the names that a runtime numbers anew in each process. The
// first group of a pattern is kept, and the rest becomes "_". The hint is text
// that any match contains; it spares most names the pattern.
var generated = []struct {
	hint    string
	pattern *regexp.Regexp
}{
	{"$$Lambda", regexp.MustCompile(`(\$\$Lambda)(?:\$\d+(?:[./](?:0x[0-9a-f]+|\d+))?|[./]0x[0-9a-f]+)`)},
	{"LambdaForm$", regexp.MustCompile(`(LambdaForm\$[A-Z]+)[./](?:0x[0-9a-f]+|\d+)`)},
	{"Generated", regexp.MustCompile(`(Generated(?:Method|Constructor|SerializationConstructor)Accessor)\d+`)},
	{"$Proxy", regexp.MustCompile(`(\$Proxy)\d+`)},
	{"CGLIB$$", regexp.MustCompile(`(CGLIB\$\$)[0-9a-f]+\b`)},
	{".so", regexp.MustCompile(`(lib[\w.-]*?)\d{12,}`)}, // a JNI library unpacked to a temporary file
}

// Normalize returns the name under which a function is counted: valid UTF-8 of
// at most 1,024 bytes, without the numbers that differ from process to process.
func Normalize(name string) string {
	name = clean(name, maxName)
	if !hasDigit(name) {
		return name
	}
	for _, g := range generated {
		if strings.Contains(name, g.hint) {
			name = g.pattern.ReplaceAllString(name, "${1}_")
		}
	}
	return name
}

// hasDigit looks at eight bytes at a time, since it runs on every name of every profile.
func hasDigit(s string) bool {
	const ones = 0x0101010101010101
	for ; len(s) >= 8; s = s[8:] {
		// After the XOR a digit is under 10, and subtracting 10 sets its top bit.
		if x := binary.LittleEndian.Uint64([]byte(s[:8])) ^ ones*'0'; (x-ones*10)&^x&(ones*0x80) != 0 {
			return true
		}
	}
	for _, c := range []byte(s) {
		if c-'0' < 10 {
			return true
		}
	}
	return false
}

// AddressName names a frame that has no symbol. Within a mapped file it uses
// the offset, which unlike the address is the same in every process.
func AddressName(address uint64, file string, start, offset uint64) string {
	if file == "" || address < start {
		return fmt.Sprintf("%#x", address)
	}
	return fmt.Sprintf("%s+%#x", clean(path.Base(file), 100), address-start+offset)
}

func clean(s string, limit int) string {
	if !utf8.ValidString(s) {
		s = strings.ToValidUTF8(s, "\uFFFD")
	}
	if len(s) <= limit {
		return s
	}
	for !utf8.RuneStart(s[limit]) {
		limit--
	}
	return s[:limit]
}
