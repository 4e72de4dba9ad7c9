package formats

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// kind is what a fact is about.
type kind string

const (
	group    kind = "group"    // the group versions that the build supports
	format   kind = "format"   // a codec.Format, by its magic
	constant kind = "constant" // the version of something that has no codec.Format
	message  kind = "message"  // the fields of a type that is stored or sent as JSON
	key      kind = "key"      // the routes, etcd keys and file names that a package uses
	writer   kind = "writer"   // the calls by which a function writes binary data
	hash     kind = "hash"     // the statements in which a function calls a hash
	sample   kind = "sample"   // a digest of what is written for a fixed input, at one group version
)

// fact is one thing about a build's formats. It is one line of a file, as in "format TFMD: version 7; oldest 2; since 0".
type fact struct {
	kind  kind
	name  string
	items []string
	// gated means that the function looks at a version. It is not in the files.
	gated bool
}

// gone is the only item of a fact that the build no longer has.
const gone = "gone"

func (f fact) id() string     { return string(f.kind) + " " + f.name }
func (f fact) String() string { return f.id() + ": " + strings.Join(f.items, "; ") }

// number returns that of an item such as "version 7".
func (f fact) number(name string) (n int) {
	for _, item := range f.items {
		if text, ok := strings.CutPrefix(item, name+" "); ok {
			n, _ = strconv.Atoi(text) // the test wrote it
		}
	}
	return n
}

type facts []fact

// named returns the fact with an id, or nil.
func (all facts) named(id string) *fact {
	if i := slices.IndexFunc(all, func(f fact) bool { return f.id() == id }); i >= 0 {
		return &all[i]
	}
	return nil
}

func (all facts) String() string {
	var text strings.Builder
	for _, f := range slices.SortedFunc(slices.Values(all), func(a, b fact) int { return cmp.Compare(a.id(), b.id()) }) {
		fmt.Fprintln(&text, f)
	}
	return text.String()
}

// parseFacts passes over empty lines, and comments after a #.
func parseFacts(text string) (all facts) {
	for line := range strings.Lines(text) {
		if line = strings.TrimSpace(line); line != "" && line[0] != '#' {
			id, items, _ := strings.Cut(line, ": ")
			what, name, _ := strings.Cut(id, " ")
			all = append(all, fact{kind: kind(what), name: name, items: strings.Split(items, "; ")})
		}
	}
	return all
}
