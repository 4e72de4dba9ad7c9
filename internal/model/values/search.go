package values

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"tracefold/internal/span"
	"tracefold/internal/span/search"
)

// Tag is a key of a span, its scope or its resource, and a value as text. An empty one stands for any.
type Tag struct{ Key, Value string }

// EmptyText is the Value of a Tag that asks for the empty string, and not for any value. It is not UTF-8, so it is no attribute's text.
const EmptyText = "\xff"

// KeyEvent is a Tag's key for an attribute named "event" and for the name of an event, which Jaeger shows under that key.
const KeyEvent = "event or " + span.KeyEventName

// Keys returns the keys that a tag stands for.
func (t Tag) Keys() []string {
	if t.Key == KeyEvent {
		return []string{"event", span.KeyEventName}
	}
	return []string{t.Key}
}

func (t Tag) names(key string) bool {
	if t.Key == KeyEvent {
		return slices.ContainsFunc(t.Keys(), func(each string) bool { return Tag{Key: each}.names(key) })
	}
	bare, scoped := strings.CutPrefix(key, span.ScopePrefix)
	if key == t.Key || bare == t.Key {
		return true
	}
	if len(t.Key) <= span.MaxKeyBytes || !strings.Contains(key, "…") {
		return false
	}
	return key == span.Shorten(t.Key, span.KeyLimit(t.Key)) || scoped && key == span.Shorten(span.ScopePrefix+t.Key, span.KeyLimit(key))
}

// Text returns the text that a tag asks for, unless it asks for any.
func (t Tag) Text() string { return strings.TrimPrefix(t.Value, EmptyText) }

// Matches reports whether a pair has the tag's key and its value.
func (t Tag) Matches(p *span.Pair) bool { return t.names(p.Key) && t.valueTest()(p) }

func (t Tag) valueTest() func(*span.Pair) bool {
	switch t.Value {
	case "":
		return func(*span.Pair) bool { return true }
	case unconventional:
		return func(p *span.Pair) bool { return !slices.Contains(span.ConventionalEvents, p.Value) }
	}
	text, want := t.Text(), search.ValueOf(t.Text())
	return func(p *span.Pair) bool {
		if p.Opaque {
			return standsFor(p, text)
		}
		return want.Matches(Value(p)) || text != "" && p.Text() == text // as a dimension shows an array
	}
}

// Test returns a test of an attribute of a decoded span, which may be real or regenerated. The caller has found it by the tag's key.
func (t Tag) Test() func(pcommon.Value) bool {
	want := search.ValueOf(t.Text())
	return func(v pcommon.Value) bool { return t.Value == "" || want.Matches(v) || t.HiddenIn(v.AsString()) }
}

// Why a search cannot know whether some spans match.
const (
	UnknownTogether = "the model counts these attributes apart, and does not know which spans had them together"
	UnknownDuration = "the model does not know how long the spans with this value took"
	UnknownCounts   = "the model was coarsened, and lacks some spans' attributes"
)

// UnknownValue says that a value may be among those of a key that were not kept.
func UnknownValue(key string) string {
	return fmt.Sprintf("the model does not keep every value of %q", key)
}

// Search finds tags in one Table. It is not safe for concurrent use.
type Search struct {
	table       *Table
	least, most int64
	found       map[Tag][]presence // by pair
}

// presence is whether something has a tag.
type presence uint8

const (
	lacks presence = iota
	mayHave
	has
)

// Search returns a search among the spans that took from least to most nanoseconds.
func (t *Table) Search(least, most int64) *Search {
	return &Search{t, least, most, map[Tag][]presence{}}
}

func (s *Search) pairs(tag Tag) []presence {
	found, ok := s.found[tag]
	if ok {
		return found
	}
	found, matches := make([]presence, len(s.table.pairs)), tag.valueTest()
	for _, k := range s.table.keys {
		pairs := s.table.pairs[k.first:k.end]
		if !tag.names(pairs[0].Key) {
			continue
		}
		var kept []span.Type
		for _, p := range pairs {
			if matches(p) && !slices.Contains(kept, p.Type) {
				kept = append(kept, p.Type)
			}
		}
		for i, p := range pairs {
			if matches(p) {
				found[int(k.first)+i] = has
			} else if isRemainder(p) && (len(kept) == 0 || k.short || p.Type == span.TypeOther || !slices.Contains(kept, p.Type) && canSpell(p.Type, tag.Value)) {
				found[int(k.first)+i] = mayHave
			}
		}
	}
	s.found[tag] = found
	return found
}

// Verdict says which spans of a class the model can vouch for as matches.
type Verdict struct {
	Some    bool   // it has any
	Unknown string // why others may have matched too, or ""

	pool   *pool // nil if all match
	factor int
	tuples []bool // by band and tuple
}

// Judge looks in a class for spans that have all the tags.
func (s *Search) Judge(class int, tags []Tag) *Verdict {
	t, v := s.table, &Verdict{factor: -1}
	if t.partial && len(tags) > 0 {
		v.Unknown = UnknownCounts
	}
	if class < 0 {
		v.Some = len(tags) == 0
		return v
	}
	c := &t.classes[class]
	// Each factor that some tags depend on, with what its tuples have of all those.
	depends, sure, unkept := map[int][]presence{}, true, ""
	for _, tag := range tags {
		everywhere, factors := s.locate(c, tag)
		if everywhere == has {
			continue
		}
		if len(factors) == 0 && everywhere == lacks {
			if !s.notModelled(c, tag.Key) {
				return v
			}
			everywhere = mayHave
		}
		if everywhere == mayHave || slices.ContainsFunc(factors, func(f located) bool { return slices.Contains(f.tuples, mayHave) }) {
			unkept = UnknownValue(tag.Key)
		}
		if len(factors) == 0 {
			sure = false
			continue
		}
		if len(factors) > 1 { // the key is both a span's and a resource's
			v.Unknown = UnknownTogether
		}
		f := factors[0]
		for tuple, p := range depends[f.factor] {
			f.tuples[tuple] = min(f.tuples[tuple], p)
		}
		depends[f.factor] = f.tuples
	}
	for i, tuples := range depends {
		if slices.Max(tuples) == lacks {
			return v
		} else if slices.Min(tuples) < has {
			sure, v.factor = sure && v.factor < 0, i
		}
	}
	if unkept != "" {
		v.Unknown = unkept
	} else if !sure {
		v.Unknown = UnknownTogether
	}
	if v.Some = sure; sure && v.factor >= 0 {
		s.vouch(v, c, depends[v.factor])
	}
	return v
}

const keyScopeVersion = "otel.scope.version"

// KeyCloudRegion is on every regenerated resource, whether or not it was sent.
const KeyCloudRegion = "cloud.region"

// notModelled reports whether a class's spans may have had a key where models keep none: as their scope's version or past its cap,
// or on their events. A key that the service has on spans or resources is not looked for on span.ConventionalEvents, unless it is one
// of theirs: intake notes any other.
func (s *Search) notModelled(c *Class, key string) bool {
	ofScopes := 0
	for _, k := range s.table.keys {
		ofScopes += bit(strings.HasPrefix(s.table.pairs[k.first].Key, span.ScopePrefix))
	}
	if key == keyScopeVersion || ofScopes >= span.MaxScopeAttrs {
		return true
	}
	ofSpans := key == KeyCloudRegion || slices.ContainsFunc(s.table.keys, func(k tableKey) bool { return s.table.pairs[k.first].Key == key })
	if ofSpans && (span.DimensionOf(key) != key || key == span.KeyScopeName) { // a dimension is only ever a span's, under any of its names
		return false
	}
	if everywhere, factors := s.locate(c, Tag{Key: span.KeyOmitted}); everywhere != lacks || len(factors) > 0 {
		return true
	}
	events := Tag{Key: span.KeyEventName}
	if ofSpans && !span.IsEventKey(key) {
		events.Value = unconventional
	}
	everywhere, factors := s.locate(c, events)
	return key != span.KeyEventName && (everywhere != lacks || len(factors) > 0)
}

// unconventional is the Value of a Tag that asks for any but span.ConventionalEvents. Like EmptyText, it is no attribute's text.
const unconventional = "\xfe"

// Assigned reports whether only some of the class's spans match, so that which ones is by chance.
func (v *Verdict) Assigned() bool { return v.Some && v.pool != nil }

type located struct {
	factor int
	tuples []presence
}

// locate returns whether all of a class's spans have a tag, and the factors in which some may.
func (s *Search) locate(c *Class, tag Tag) (everywhere presence, factors []located) {
	pairs := s.pairs(tag)
	in := func(column int, value uint32) (p presence) {
		for _, pair := range s.table.columns[column].values[value] {
			p = max(p, pairs[pair])
		}
		return p
	}
	for _, f := range c.fixed {
		everywhere = max(everywhere, in(f.column, f.value))
	}
	for i := range c.factors {
		f := &c.factors[i]
		tuples := make([]presence, len(f.counts))
		for tuple := range tuples {
			for j, value := range f.tuple(tuple) {
				tuples[tuple] = max(tuples[tuple], in(f.columns[j], value))
			}
		}
		if slices.Max(tuples) > lacks {
			factors = append(factors, located{i, tuples})
		}
	}
	return everywhere, factors
}

// vouch chooses the tuples of a verdict's factor that match. Under a filter on
// duration, only a cause's quotas can show that a span had both.
func (s *Search) vouch(v *Verdict, c *Class, tuples []presence) {
	f, anyLength := &c.factors[v.factor], s.least <= 0 && s.most == math.MaxInt64
	v.Some, v.pool, v.tuples = false, s.table.pool(c, f), make([]bool, len(c.bands)*len(tuples))
	for i, b := range c.bands {
		lo, hi := c.bounds(i)
		for p, subset := range f.subsets {
			if hi < s.least || lo > s.most || !anyLength && f.quotas != nil && f.band(i)[p] == 0 {
				continue
			}
			alike := f.quotas != nil && !slices.ContainsFunc(subset.tuples, func(tuple int32) bool { return tuples[tuple] != has })
			known := anyLength || alike && (lo >= s.least && hi <= s.most || f.band(i)[p] == b.n)
			for _, tuple := range subset.tuples {
				if tuples[tuple] == has && known {
					v.Some, v.tuples[i*len(tuples)+int(tuple)] = true, true
				} else if tuples[tuple] == has {
					v.Unknown = UnknownDuration
				}
			}
		}
	}
}

// Shared reports whether a span's tree decides if it matches. MayHold then takes the place of Among.
func (v *Verdict) Shared() bool { return v.Assigned() && v.pool.shared }

// MayHold reports whether a span is a match if it is assigned the right duration.
func (v *Verdict) MayHold(t *Table, home *Home) bool {
	for band, tuple := 0, t.sharedTuple(v.pool.factor, home); band < len(v.pool.bands); band++ {
		if v.holds(band, tuple) {
			return true
		}
	}
	return false
}

// Among reports whether any of n places of a band, from an ordinal on, has a match.
func (v *Verdict) Among(band int, ordinal, n uint32) bool {
	for i := uint32(0); i < n && v.Some; i++ {
		if v.pool == nil || v.holds(band, v.pool.tuple(band, ordinal+i)) {
			return true
		}
	}
	return false
}

// Holds reports whether a recipient of a value set of the class, which is in a band, is a match.
func (v *Verdict) Holds(h *ValueSet, recipient int32, band int) bool {
	return v.Some && (v.pool == nil || v.holds(band, h.tuples[v.factor][recipient]))
}

func (v *Verdict) holds(band int, tuple int32) bool {
	return v.tuples[band*len(v.pool.counts)+int(tuple)]
}

// canSpell reports whether some value of a type has a text.
func canSpell(typ span.Type, text string) bool {
	switch typ {
	case span.TypeInt, span.TypeDouble:
		_, err := strconv.ParseFloat(text, 64)
		return err == nil
	case span.TypeBool:
		return text == "true" || text == "false"
	default:
		return true
	}
}
