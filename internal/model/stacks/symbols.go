package stacks

import (
	"slices"
	"strings"
)

// A symbol is what a series knows a function by: its name, and a zero byte and its file if that may be needed to tell it from others.
const fileMark = "\x00"

// source is a function's name and file.
type source struct{ name, file string }

func sourceOf(symbol string) source {
	name, file, _ := strings.Cut(symbol, fileMark)
	return source{name, file}
}

func (s source) symbol() string {
	if s.file == "" {
		return s.name
	}
	return s.name + fileMark + s.file
}

// needsFile reports whether another function may have the same name. Those of Go, Java and .NET mostly say which package they are from,
// and one may then come with several files, as with generated code. A compiler's suffix, as in "f.part.0", is no package, and "?" is no function.
func (s source) needsFile() bool {
	name := strings.TrimRight(s.name, ".0123456789?")
	return name != "" && strings.Count(name, ".") < 2 && !strings.Contains(name, "/")
}

// identity keeps the base name of the file, if the name needs one. Directories differ from build to build.
func (s source) identity() source {
	if s.file == "" || !s.needsFile() {
		return source{name: s.name}
	}
	return source{s.name, s.file[strings.LastIndexAny(s.file, `/\`)+1:]}
}

// onlyFiles has the one file that each name came with, or several.
type onlyFiles map[string]string

const several = fileMark

func (o onlyFiles) add(name, file string) {
	switch first := o[name]; {
	case file == "" || file == first:
	case first == "":
		o[name] = file
	default:
		o[name] = several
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

// ShareTitles makes mergers that are compared show each function alike.
func ShareTitles(all ...*Merger) {
	for _, m := range all {
		m.titledWith = all
	}
}

// titles returns what shows each of the merger's symbols: its name, followed by its file if another file has that name too.
func (m *Merger) titles() func(symbol string) string {
	files, all := onlyFiles{}, m.titledWith
	if all == nil {
		all = []*Merger{m}
	}
	for _, m := range all {
		m.each(func(_ group, s *Series) {
			for _, symbol := range s.names {
				s := sourceOf(symbol)
				files.add(s.name, s.file)
			}
		})
	}
	return func(symbol string) string {
		s := sourceOf(symbol)
		if s.file != "" && files[s.name] == several {
			return s.name + " " + s.file
		}
		return s.name
	}
}
