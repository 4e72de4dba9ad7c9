package regen

import (
	"math"
	"slices"
	"strings"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model"
	"tracefold/internal/model/group"
	"tracefold/internal/model/shared"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
	spans "tracefold/internal/span/search"
)

// UnknownOld is why a search by tags may miss spans of a model of version 2.
const UnknownOld = "some of these windows were stored by an earlier release, which did not count attributes for each operation"

// tagged is what a search knows of its tags in one row.
type tagged struct {
	tags     []values.Tag // those that the row's dimensions leave open
	never    bool         // a dimension rules one out
	verdicts map[int]*values.Verdict
}

func (s *search) tagged(op *opView) *tagged {
	t := s.byRow[op]
	if t == nil {
		t = &tagged{verdicts: map[int]*values.Verdict{}}
		for _, tag := range s.Tags {
			if tag.Key == KeyCloudRegion && (tag.Value == "" || tag.Value == op.source.Region) {
				continue
			}
			if key, value := span.AsDimension(tag.Key, tag.Value); value == "" || value != op.row.Value(key) {
				t.tags, t.never = append(t.tags, tag), t.never || span.IsOwnValue(tag.Key) && rulesOut(op.row.Value(tag.Key), tag.Text())
			}
		}
		s.byRow[op] = t
	}
	return t
}

// rulesOut reports whether a dimension's value shows that its attribute has no such text. One that was cut short may lack an array's last elements.
func rulesOut(dimension, text string) bool {
	return dimension != "" && len(text) < span.MaxDimensionBytes && !strings.Contains(dimension, "…") && !spans.ValueOf(text).MayBeIn(dimension)
}

var noMatch = &values.Verdict{}

// verdict judges a class of a row, or a status in a model of version 2, and passes on what the model cannot know.
func (s *search) verdict(op *opView, class int) *values.Verdict {
	t := s.tagged(op)
	if t.never {
		return noMatch
	}
	v := t.verdicts[class]
	if v != nil {
		return v
	}
	if table := op.table(); table == nil {
		v = s.judgeOld(op, span.Status(class), t.tags)
	} else {
		if s.searches[table] == nil {
			s.searches[table] = table.Search(s.least, s.most)
		}
		v = s.searches[table].Judge(class, t.tags)
		if v.Unknown == "" && s.Unknown != nil && !table.ByWindow() && v.Assigned() && s.mixesWindows(op) {
			v.Unknown = UnknownWindow
		}
		if v.Assigned() && s.Dealt != nil {
			s.Dealt(op.source.Region)
		}
	}
	if t.verdicts[class] = v; v.Unknown != "" && s.Unknown != nil {
		s.Unknown(v.Unknown)
	}
	return v
}

// judgeOld vouches for a value that was counted for the whole service only if the query asks no more than that.
func (s *search) judgeOld(op *opView, status span.Status, tags []values.Tag) *values.Verdict {
	r, v, varying := must(op.service.Values()), &values.Verdict{Some: true}, 0
	for _, tag := range tags {
		counts, exact := []values.Count(nil), true
		for _, key := range tag.Keys() {
			more, sure := r.Counts(int(op.number), key)
			counts, exact = append(counts, more...), exact && sure
		}
		counts = slices.DeleteFunc(counts, func(c values.Count) bool { return (c.Status == span.StatusError) != (status == span.StatusError) })
		some := slices.ContainsFunc(counts, func(c values.Count) bool { return tag.Matches(c.Pair) })
		if !some && (exact || len(counts) > 0) && !slices.ContainsFunc(counts, func(c values.Count) bool { return c.Opaque }) {
			return noMatch
		}
		if !exact || len(counts) > 1 {
			varying, v.Unknown = varying+1, UnknownOld
		}
		v.Some = v.Some && some && (exact || s.Operation == "" && s.Rows == nil)
	}
	v.Some = v.Some && varying+bit(s.least > 0 || s.most < math.MaxInt64) <= 1
	return v
}

// mayHaveTags reports whether any span of a row and status may be a match.
func (s *search) mayHaveTags(op *opView, status span.Status) (some bool) {
	if len(s.Tags) == 0 {
		return true
	}
	from, to := int(status), int(status)+1
	if t := op.table(); t != nil {
		if from, to = t.Classes(int(op.number), status); from == to {
			from, to = -1, 0
		}
	}
	for class := from; class < to; class++ {
		some = s.verdict(op, class).Some || some
	}
	return some
}

// cellHasTags reports, without assigning its block, whether a cell may have a match.
func (s *search) cellHasTags(g *groupView, block int, c *group.Cell) bool {
	op := g.ops[c.Path]
	if len(s.Tags) == 0 || op.table() == nil {
		return s.mayHaveTags(op, g.Paths[c.Path].Status)
	}
	class := g.class(c.Path)
	v := s.verdict(op, class)
	if !v.Some || op.table().Bands(class) == 0 || g.source.agrees() { // whose tuples may be anywhere
		return v.Some
	}
	if v.Shared() {
		return s.treesHaveTags(g, block, c.Path, v)
	}
	first := g.ordinals(nil, &op.table().Layout, c.Path, class, block)
	counts := make([]uint32, len(first))
	model.CountBands(counts, g.Group, c, &op.table().Layout, class)
	for band, n := range counts {
		if v.Among(band, first[band], n) {
			return true
		}
	}
	return false
}

// scopedBlock is the shared values of the block that a search looked at last.
type scopedBlock struct {
	blockKey
	sites        []group.Site
	scopes       []shared.Scope
	sets         shared.Sets
	last, before []int32 // by path and by site: the last site of that path so far, plus one
}

// treesHaveTags is cellHasTags for a verdict that goes by shared values.
func (s *search) treesHaveTags(g *groupView, block int, path int32, v *values.Verdict) bool {
	b := &s.scoped
	if key := (blockKey{g.groupKey, block}); b.blockKey != key {
		b.sets.Reset()
		b.blockKey, b.sites = key, g.Sites(b.sites, &g.Blocks[block])
		b.scopes, b.last, b.before = g.scopes(b.scopes, block, b.sites, &b.sets), reuse.Resize(b.last, len(g.Paths)), reuse.Resize(b.before, len(b.sites))
		for _, c := range g.Blocks[block].Cells {
			b.last[c.Path] = 0
		}
		for i, site := range b.sites {
			b.before[i], b.last[site.Path] = b.last[site.Path], int32(i+1)
		}
	}
	for at := b.last[path]; at > 0; at = b.before[at-1] {
		if scope := b.scopes[at-1]; v.MayHold(g.ops[path].table(), &values.Home{Resource: scope.Resource, Shared: b.sets.Pairs(scope.Set)}) {
			return true
		}
	}
	return false
}

// hasTags reports whether a span is a match that the model vouches for. In a
// model of version 2 it may be one, and showsTags decides once it has its values.
func (s *search) hasTags(op *opView, status span.Status, find func() recipient) bool {
	if len(s.Tags) == 0 || !s.mayHaveTags(op, status) || op.table() == nil {
		return s.mayHaveTags(op, status)
	}
	at := find()
	return s.verdict(op, at.class).Holds(at.valueSet, at.recipient, at.band)
}

func (s *search) showsTags(op *opView, sp *Span) bool {
	return !slices.ContainsFunc(s.tagged(op).tags, func(tag values.Tag) bool {
		return !slices.ContainsFunc(sp.Resource.Attrs, tag.Matches) && !slices.ContainsFunc(sp.Attrs, func(a span.Attr) bool { return tag.Matches(a.Pair) })
	})
}
