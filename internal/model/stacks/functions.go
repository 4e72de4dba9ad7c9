package stacks

import (
	"slices"
)

// ShareTitles makes mergers that are compared show each function alike.
func ShareTitles(all ...*Merger) {
	for _, m := range all {
		m.titledWith = all
	}
}

// functions says which of an answer's symbols are one function.
//
// Within a version of a service, another path is another function. But the next version may be installed in another
// directory, and its functions must still be compared with the last one's. So a function is known by its name and by the
// end of its path: the shortest end that it shares only with other versions of the same service.
type functions struct {
	ends     map[source]string // the end of each path, by name and whole path
	fileless map[string]bool   // names that came in profiles without files, where they stand for all their namesakes
	files    onlyOne[string]   // by name
	places   onlyOne[string]   // the whole paths of anonymous functions, by their ends
}

// sighting is a function that a version of a service has.
type sighting struct {
	source
	service, version string
}

func (m *Merger) functions() *functions {
	all := m.titledWith
	if all == nil {
		all = []*Merger{m}
	}
	f := &functions{map[source]string{}, map[string]bool{}, onlyOne[string]{}, onlyOne[string]{}}
	byBase := map[source][]sighting{}
	for _, m := range all {
		m.each(func(g group, series *Series) {
			for _, symbol := range series.names {
				symbol = invariant(symbol)
				s := sourceOf(symbol)
				if _, file, _ := placeOf(s.name); file != "" {
					s = source{file: file} // all of a file's anonymous functions go together
				}
				if s.file != "" {
					byBase[s.within(1)] = append(byBase[s.within(1)], sighting{s, g.service, g.version})
				} else if symbol == s.name {
					f.fileless[s.name] = true
				}
			}
		})
	}
	for _, namesakes := range byBase {
		f.tellApart(namesakes, 1)
	}
	return f
}

// tellApart gives each of some namesakes the end of its path. Their paths have the same last parts, as many as depth.
func (f *functions) tellApart(namesakes []sighting, depth int) {
	if depth < maxDepth && needLongerPaths(namesakes, depth) {
		byEnd := map[string][]sighting{}
		for _, s := range namesakes {
			end := tail(s.file, depth+1)
			byEnd[end] = append(byEnd[end], s)
		}
		for _, same := range byEnd {
			f.tellApart(same, depth+1)
		}
		return
	}
	end := tail(namesakes[0].file, depth)
	for _, s := range namesakes {
		f.ends[source{name: s.name, file: s.file}] = end
		if s.name == "" {
			f.places.add(end, s.file)
		}
	}
	f.files.add(namesakes[0].name, end)
}

// needLongerPaths reports whether so many last parts of their paths would make one function of two.
func needLongerPaths(namesakes []sighting, depth int) bool {
	// A profile may have had a namesake that was too small to be kept.
	if slices.ContainsFunc(namesakes, func(s sighting) bool { return s.depth > depth }) {
		return true
	}
	first := namesakes[0]
	if !slices.ContainsFunc(namesakes, func(s sighting) bool { return s.file != first.file }) {
		return false
	}
	files := onlyOne[string]{} // by version
	return slices.ContainsFunc(namesakes, func(s sighting) bool {
		files.add(s.version, s.file)
		return s.service != first.service || files[s.version] == several
	})
}

// of returns a function with as much of its path as tells it from others.
// An anonymous one has the path in its name, and keeps all of it unless versions differ in it.
func (f *functions) of(s source) source {
	if name, file, line := placeOf(s.name); file != "" {
		if end := f.ends[source{file: file}]; f.places[end] == several {
			file = end
		}
		return source{name: name + " " + file + line}
	}
	return source{name: s.name, file: f.ends[source{name: s.name, file: s.file}]}
}

func (f *functions) symbol(symbol string) string { return f.of(sourceOf(invariant(symbol))).symbol() }

// title returns a function's name, followed by its file if another function has that name too.
func (f *functions) title(symbol string) string {
	s := sourceOf(invariant(symbol))
	if s.file != "" && f.files[s.name] == several && !f.fileless[s.name] {
		return s.name + " " + f.of(s).file
	}
	return f.of(s).name
}
