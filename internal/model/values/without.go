package values

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tracefold/internal/base/codec"
	"tracefold/internal/span"
)

// dropped returns the place among some keys of one that a pair has, or -1. An array or a map may have it anywhere in its bytes.
func dropped(p *span.Pair, keys []string) int {
	return slices.IndexFunc(keys, func(key string) bool {
		return Tag{Key: key}.names(p.Key) || p.Type == span.TypeOther && nests(p, key)
	})
}

// nests reports whether an encoded AnyValue seems to have a KeyValue with a key.
func nests(p *span.Pair, key string) bool {
	return strings.Contains(p.Value, string(codec.AppendBytes([]byte{1<<3 | 2}, key))+"\x12")
}

// Has reports whether any word has one of some keys.
func (w *Words) Has(keys []string) bool {
	return slices.ContainsFunc(w.words, func(word string) bool {
		key, typ, _, value, _ := splitWord([]byte(word), new([8]byte))
		return dropped(&span.Pair{Key: string(key), Type: typ, Value: string(value)}, keys) >= 0
	})
}

// placeholder returns the remainder that stands for a pair with one of some keys, or nil if it has none.
func placeholder(p *span.Pair, keys []string) *span.Pair {
	switch at := dropped(p, keys); {
	case at < 0:
		return nil
	case Tag{Key: keys[at]}.names(p.Key):
		return span.NewOpaquePair(fmt.Sprint("tracefold.dropped.", at+1), span.TypeString)
	}
	return span.NewOpaquePair(p.Key, p.Type)
}

// Without returns the words with placeholders for some keys and their values. Each keeps its number,
// and only a remainder becomes one, since a block of version 2 is read differently after that.
func (w *Words) Without(keys []string) []string {
	words := slices.Clone(w.words)
	for i := range words {
		p := w.Pair(i)
		if p == nil {
			continue
		}
		if blank := placeholder(p, keys); blank != nil {
			if !p.Opaque {
				blank = span.NewPair(blank.Key, span.TypeString, fmt.Sprintf("[tracefold: dropped %07d]", i))
			}
			words[i] = string(appendWord(nil, blank))
		}
	}
	return words
}

// Without uses the table up, and returns it with placeholders for some keys and their values. callers has those that have changed.
func (t *Table) Without(keys []string, callers map[Caller]Caller) *Counted {
	c := &Counted{}
	if len(t.classes) == 0 {
		return c
	}
	for _, p := range t.pairs {
		c.words = append(c.words, string(appendWord(nil, cmp.Or(placeholder(p, keys), p))))
	}
	before := slices.Clone(t.classes)
	for i := range t.classes {
		t.classes[i].caller = cmp.Or(callers[t.classes[i].caller], t.classes[i].caller)
	}
	slices.SortFunc(t.classes, func(a, b Class) int { return a.compare(&b) })
	if len(slices.CompactFunc(slices.Clone(t.classes), func(a, b Class) bool { return a.compare(&b) == 0 })) < len(before) {
		t.classes = before // two new callers collide, and a table must not have a class twice
	}
	c.layout, c.body = t.encode()
	return c
}
