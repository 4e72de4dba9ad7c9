package regen

import (
	"cmp"
	"slices"
	"time"

	"tracefold/internal/model"
)

// Models before version 5 did not count values by window. Only those need this file.

// UnknownWindow is why a search by tags may have too few or too many of a row's spans in such a model.
const UnknownWindow = "some of these spans came late or early, and the earlier release that stored them did not count which windows' spans had this value"

// punctual reports whether a window is a source's own or the next, into which its traces run on.
func (s *source) punctual(window int64) bool {
	own := cmp.Or(s.Sealed, s.home).UnixNano() / s.length
	return window == own || window == own+1
}

// mixesWindows reports whether late or early spans make a row share its values between the whole search's range and other windows.
func (s *search) mixesWindows(op *opView) bool {
	src, windows := op.source, s.rowWindows(op)
	within := func(window int64) bool {
		return time.Unix(0, src.end(window)).After(s.WholeFrom) && (s.WholeTo.IsZero() || time.Unix(0, window*src.length).Before(s.WholeTo))
	}
	return slices.ContainsFunc(windows, func(w int64) bool { return !src.punctual(w) }) &&
		slices.ContainsFunc(windows, func(w int64) bool { return within(w) != within(windows[0]) })
}

// rowWindows returns the windows in which a row has spans. It may return none if its whole service was punctual.
func (s *search) rowWindows(op *opView) []int64 {
	src := op.source
	if s.windows[op.service] == nil {
		byRow, catalog := map[uint32][]int64{}, src.catalog()
		add := func(row uint32, window int64) {
			if !slices.Contains(byRow[row], window) {
				byRow[row] = append(byRow[row], window)
			}
		}
		late := false
		for _, c := range src.flatForest().cells {
			if c.Row >= op.service.FirstRow && c.Row < op.service.EndRow {
				add(c.Row, c.Window)
				late = late || !src.punctual(c.Window)
			}
		}
		groups := catalog.With(op.service)
		if late || slices.ContainsFunc(groups, func(g int) bool { return !punctualGroup(src, &catalog.Groups[g]) }) {
			for _, number := range groups {
				g := s.group(src, number)
				for path, p := range g.Paths {
					add(p.Row, g.windows[path])
				}
			}
		}
		s.windows[op.service] = byRow
	}
	return s.windows[op.service][op.service.FirstRow+uint32(op.number)]
}

func punctualGroup(s *source, h *model.Heading) bool {
	return s.punctual(h.Oldest) && s.punctual(h.Newest)
}
