package stacks

import (
	"path"
	"slices"
	"strings"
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

func (s source) symbol() string {
	switch {
	case s.depth > 0:
		return s.name + fileMark + s.file + fileMark + string(rune(s.depth))
	case s.file != "":
		return s.name + fileMark + s.file
	}
	return s.name
}

// needsFile reports whether another function may have the same name. Those of Go, Java and .NET mostly say which package they are from,
// and one may then come with several files, as with generated code. A compiler's suffix, as in "f.part.0", is no package, and "?" is no function.
func (s source) needsFile() bool {
	name := strings.TrimRight(s.name, ".0123456789?")
	for _, suffix := range []string{".part.", ".isra.", ".constprop.", ".lto_priv.", ".<locals>."} {
		name, _, _ = strings.Cut(name, suffix)
	}
	return name != "" && strings.Count(name, ".") < 2 && !strings.Contains(name, "/")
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
// It asks use before each look at a function's text, and gives up if that refuses.
func noteNamesakes(all []source, use func(bytes int) bool) {
	if !slices.ContainsFunc(all, func(s source) bool { return s.file != "" }) {
		return
	}
	var open []*source // those that may have namesakes at this depth
	for i := range all {
		if s := &all[i]; s.file != "" {
			open = append(open, s)
		} else if s.name != "" && s.needsFile() {
			s.depth = 1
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

// namesakes adds up the total times of each name, as pprof does. It is nil if no symbol has a file.
func (t *tree) namesakes(of []times) (byName map[string]uint64) {
	if !slices.ContainsFunc(t.names, func(symbol string) bool { return strings.Contains(symbol, fileMark) }) {
		return nil
	}
	byName = map[string]uint64{}
	for fn, symbol := range t.names {
		name := sourceOf(symbol).name
		byName[name] = Plus(byName[name], of[fn].total)
	}
	return byName
}
