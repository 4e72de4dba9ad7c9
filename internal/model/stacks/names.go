package stacks

import (
	"encoding/binary"
	"path"
	"regexp"
	"strconv"
	"strings"

	"tracefold/internal/span"
)

// A name of over maxName bytes keeps its start, a digest of the whole, and its end, where a generic's method is named.
const (
	nameStart = 1024
	nameEnd   = 100
	maxName   = 1152
)

// generated lists some names that a runtime numbers anew in each process. Stored fingerprints depend on it, so add new ones to generated.go.
var generated = []numbering{
	numbered("$$Lambda", ``, `\$\d+(?:[./](?:0x[0-9a-f]+|\d+))?|[./]0x[0-9a-f]+`),
	numbered("LambdaForm$", `[A-Z]+`, `[./](?:0x[0-9a-f]+|\d+)`),
	numbered("Generated", `(?:Method|Constructor|SerializationConstructor)Accessor`, `\d+`),
	numbered("$Proxy", ``, `\d+`),
	numbered("CGLIB$$", ``, `[0-9a-f]+\b`),
	numbered("lib", `[\w.-]*?`, `\d{12,}`), // a JNI library unpacked to a temporary file
}

type numbering struct {
	prefix  string
	pattern *regexp.Regexp // its first group is kept, and the rest becomes "_"
}

func numbered(prefix, kept, number string) numbering {
	return numbering{prefix, regexp.MustCompile("(" + regexp.QuoteMeta(prefix) + kept + ")(?:" + number + ")")}
}

// Normalize returns the name by which a function goes into a Fingerprint: valid UTF-8 of
// at most maxName bytes, without the numbers that generated lists. A symbol keeps its file.
func Normalize(symbol string) string {
	s := sourceOf(symbol)
	if normal := (source{normalize(s.name), normalize(s.file), s.depth}); normal != s {
		return normal.symbol()
	}
	return symbol
}

func normalize(name string) string {
	ascii, digits := scan(name)
	if !ascii && len(name) <= maxName {
		name = strings.ToValidUTF8(name, "\uFFFD")
	}
	if digits && (strings.IndexByte(name, '$') >= 0 || strings.Contains(name, "Generated") || strings.Contains(name, ".so")) {
		for _, g := range generated {
			if strings.Contains(name, g.prefix) && (g.prefix != "lib" || strings.Contains(name, ".so")) {
				name = g.pattern.ReplaceAllString(name, "${1}_")
			}
		}
	}
	if len(name) <= maxName {
		return name
	}
	const gap = "…"
	return span.Shorten(name, maxName-nameEnd-len(gap)) + gap + strings.ToValidUTF8(name[len(name)-nameEnd:], "")
}

// scan looks at eight bytes at a time, since it runs on every name of every
// profile. A name of under eight bytes counts as having anything.
func scan(s string) (ascii, digits bool) {
	const ones = 0x0101010101010101
	if len(s) < 8 {
		return false, true
	}
	var all, digit uint64
	for at := 0; at < len(s); at += 8 {
		word := binary.LittleEndian.Uint64([]byte(s[min(at, len(s)-8):][:8]))
		// After the XOR a digit is under 10, and subtracting 10 sets its top bit.
		x := word ^ ones*'0'
		all |= word
		digit |= (x - ones*10) &^ x
	}
	return all&(ones*0x80) == 0, digit&(ones*0x80) != 0
}

// IsAnonymous reports whether a name is what a runtime calls any function that has none of its own.
func IsAnonymous(name string) bool {
	switch name {
	case "(anonymous)", "<anonymous>", "anonymous", "{closure}", "<lambda>", "<module>", "<genexpr>", "<listcomp>", "<dictcomp>", "<setcomp>":
		return true
	}
	return false
}

// PlacedName tells an anonymous function from others by its file and first line, as far as they are known.
func PlacedName(name, file string, line int64) string {
	switch {
	case file == "" || !IsAnonymous(name):
		return name
	case line > 0:
		file += ":" + strconv.FormatInt(line, 10)
	}
	return name + " " + file
}

// placeOf takes a PlacedName apart. The line has its colon. The file is empty for any other name.
func placeOf(placed string) (name, file, line string) {
	name, file, _ = strings.Cut(placed, " ")
	if !IsAnonymous(name) {
		return placed, "", ""
	}
	if path, ok := strings.CutSuffix(strings.TrimRight(file, "0123456789"), ":"); ok {
		return name, path, file[len(path):]
	}
	return name, file, ""
}

// AddressName names a frame that has no symbol. Within a mapped file it uses
// the offset, which unlike the address is the same in every process.
func AddressName(address uint64, file string, start, offset uint64) string {
	if file == "" || address < start {
		return "0x" + strconv.FormatUint(address, 16)
	}
	return baseName(file) + "+0x" + strconv.FormatUint(address-start+offset, 16)
}

// baseName returns the short name of a mapped file, or "" for none.
func baseName(file string) string {
	if file == "" {
		return ""
	}
	return span.Shorten(path.Base(file), 100)
}
