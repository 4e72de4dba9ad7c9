package stacks

import (
	"hash/maphash"
	"path"
	"slices"
	"strings"
	"unsafe"

	"tracefold/internal/base/reuse"
)

// A symbol is what a series knows a function by: its name and, each after a zero byte, its file and its depth if it has them.
// One function may have several, as its directory differs from build to build. An answer decides which are one; see functions.
const fileMark = "\x00"

// source is the parts of a symbol.
type source struct {
	name, file string
	// depth is how many of the path's last parts told the function from namesakes in its profile, if the base name did not.
	// It is 1 for a function that has no file though its profile gives files.
	depth int
}

const maxDepth = 64

func sourceOf(symbol string) source {
	name, rest, _ := strings.Cut(symbol, fileMark)
	file, depth, _ := strings.Cut(rest, fileMark)
	if len(depth) != 1 {
		return source{name: name, file: file}
	}
	return source{name, file, min(int(depth[0]), maxDepth)}
}

// nameOf is the name of sourceOf, and quicker.
func nameOf(symbol string) string {
	if end := strings.IndexByte(symbol, fileMark[0]); end >= 0 { //nolint:modernize // strings.Cut takes two calls more
		return symbol[:end]
	}
	return symbol
}

func (s source) symbol() string {
	var text []byte
	return s.symbolIn(&text)
}

// symbolIn returns the symbol. Unless that is just the name, it is appended to text, which must not be overwritten while it is in use.
func (s source) symbolIn(text *[]byte) string {
	if s.depth == 0 && s.file == "" {
		return s.name
	}
	start := len(*text)
	b := append(append(append(slices.Grow(*text, len(s.name)+len(s.file)+3), s.name...), fileMark...), s.file...)
	if s.depth > 0 {
		b = append(append(b, fileMark...), byte(s.depth))
	}
	*text = b
	return unsafe.String(&b[start], len(b)-start)
}

// needsFile reports whether another function may have the same name. Those of Go, Java and .NET mostly say which package they are from,
// and one may then come with several files, as with generated code. A compiler's suffix, as in "f.part.0", is no package, and "?" is no function.
func (s source) needsFile() bool {
	name := s.name
	for name != "" && (name[len(name)-1] == '.' || name[len(name)-1] == '?' || name[len(name)-1]-'0' <= 9) {
		name = name[:len(name)-1]
	}
	if hasEarlySuffix(name) {
		for _, suffix := range compilerSuffixes {
			name, _, _ = strings.Cut(name, suffix)
		}
	}
	return name != "" && strings.IndexByte(name, '/') < 0 && strings.Count(name, ".") < 2
}

var compilerSuffixes = [...]string{".part.", ".isra.", ".constprop.", ".lto_priv.", ".<locals>."}

// hasEarlySuffix reports whether one of compilerSuffixes starts at a name's first or second dot.
// A later one leaves two dots in the name anyway, and searching every name for each is slow.
func hasEarlySuffix(name string) bool {
	for range 2 {
		dot := strings.IndexByte(name, '.')
		if dot < 0 || dot+1 == len(name) {
			return false
		}
		for _, suffix := range &compilerSuffixes {
			if name[dot+1] == suffix[1] && strings.HasPrefix(name[dot:], suffix) {
				return true
			}
		}
		name = name[dot+1:]
	}
	return false
}

// isScript reports whether a file is in a language whose names do not say their module, however many dots they have.
func isScript(file string) bool {
	switch strings.ToLower(path.Ext(file[max(len(file)-5, 0):])) {
	case ".py", ".pyx", ".js", ".mjs", ".cjs", ".jsx", ".ts", ".mts", ".cts", ".tsx", ".rb", ".php", ".lua":
		return true
	}
	return false
}

// tail returns the last n parts of a path, with slashes between them.
func tail(path string, n int) string {
	at := len(path)
	for ; n > 0 && at >= 0; n-- {
		at = strings.LastIndexAny(path[:at], `/\`)
	}
	return strings.ReplaceAll(path[at+1:], `\`, "/")
}

// noteNamesakes sets the depths of a profile's functions. One process runs one build, so its namesakes are different functions.
// It asks use before each look at a function's text, and gives up if that refuses. byName is scratch space.
func noteNamesakes(all []source, byName *reuse.Numbers, use func(bytes int) bool) {
	if !slices.ContainsFunc(all, func(s source) bool { return s.file != "" }) {
		return
	}
	var open []*source // those that may have namesakes at this depth
	shared := make([]bool, len(all))
	byName.Reset(len(all))
	for i := range all {
		if s := &all[i]; s.file != "" {
			if first := int(byName.Add(maphash.String(nameSeed, s.name), uint32(i+1)) - 1); first != i {
				shared[first], shared[i] = true, true
			}
		} else if s.name != "" && s.needsFile() {
			s.depth = 1
		}
	}
	for i := range all {
		if shared[i] {
			open = append(open, &all[i])
		}
	}
	for depth := 1; depth < maxDepth && len(open) > 0; depth++ {
		files := make(onlyOne[source], len(open))
		for _, s := range open {
			if !use(len(s.name) + len(s.file)) {
				return
			}
			files.add(s.within(depth), s.file)
		}
		open = slices.DeleteFunc(open, func(s *source) bool { return files[s.within(depth)] != several })
		for _, s := range open {
			s.depth = depth + 1
		}
	}
}

// within returns s with only so many of its path's last parts.
func (s source) within(depth int) source { return source{name: s.name, file: tail(s.file, depth)} }

// onlyOne has the one text that each key came with, or several.
type onlyOne[K comparable] map[K]string

const several = fileMark

func (o onlyOne[K]) add(key K, text string) {
	if first, ok := o[key]; !ok {
		o[key] = text
	} else if first != text {
		o[key] = several
	}
}

// withNamesakes returns each function's total time added to that of the others of its name, as pprof counts them. It is nil if no symbol has a file.
func (w *weighed) withNamesakes(of []times) []uint64 {
	if !slices.ContainsFunc(w.names, func(symbol string) bool { return strings.Contains(symbol, fileMark) }) {
		return nil
	}
	b := newBuilder()
	defer b.release()
	b.byName.Grow(len(w.names))
	b.rank, b.hashes = reuse.Resize(b.rank, len(w.names)), reuse.Zeroed(b.hashes, len(w.names))
	names, byName := b.rank, b.hashes
	for fn, symbol := range w.names {
		names[fn] = b.name(nameOf(strings.TrimPrefix(symbol, overlapMark)))
		byName[names[fn]] = Plus(byName[names[fn]], of[fn].total)
	}
	w.named = reuse.Resize(w.named, len(names))
	for fn, name := range names {
		w.named[fn] = byName[name]
	}
	return w.named
}
