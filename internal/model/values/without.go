package values

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/VictoriaMetrics/easyproto"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"tracefold/internal/span"
	"tracefold/internal/span/redact"
)

// dropped returns the place among some keys of one that a pair has, or -1. An array or a map may have it at any depth.
func dropped(p *span.Pair, keys []string) int {
	return slices.IndexFunc(keys, func(key string) bool {
		return Tag{Key: key}.names(p.Key) || p.Type == span.TypeOther && strings.Contains(p.Value, key) && nests([]byte(p.Value), key)
	})
}

// IsDropped reports whether a key, as a model spells it, is one of some keys. A model gives a scope's keys a prefix, and shortens long ones.
func IsDropped(key string, keys []string) bool { return dropped(&span.Pair{Key: key}, keys) >= 0 }

// OTLP's field numbers, of an AnyValue, of a list and of a KeyValue.
const textField, arrayField, mapField, itemsField, keyField, valueField = 1, 5, 6, 1, 1, 2

// nests reports whether a key is at any depth of an encoded AnyValue. Intake has checked its form and its depth.
func nests(value []byte, key string) bool {
	inValue := func(value []byte) bool { return nests(value, key) }
	return anyItem(value, arrayField, inValue) || anyItem(value, mapField, func(pair []byte) bool {
		return anyField(pair, keyField, func(inner []byte) bool { return string(inner) == key }) || anyField(pair, valueField, inValue)
	})
}

// hasCredential reads an encoded AnyValue as intake does. list has what the earlier texts of its array say.
func hasCredential(value []byte, kind redact.Kind, list *redact.List) bool {
	var elements redact.List
	under := kind.Under
	if anyItem(value, mapField, namesCredential) {
		under = kind.Beside
	}
	return anyField(value, textField, func(text []byte) bool { return list.Find(nil, kind, string(text), 1) != nil }) ||
		anyItem(value, arrayField, func(element []byte) bool { return hasCredential(element, kind, &elements) }) ||
		anyItem(value, mapField, func(pair []byte) bool {
			inner := kind
			anyField(pair, keyField, func(key []byte) bool { inner = under(string(key)); return false })
			return anyField(pair, valueField, func(value []byte) bool { return hasCredential(value, inner, new(redact.List)) })
		})
}

func namesCredential(pair []byte) bool {
	return anyField(pair, keyField, func(key []byte) bool {
		return anyField(pair, valueField, func(value []byte) bool {
			return anyField(value, textField, func(text []byte) bool { return redact.NamesCredential(string(key), string(text)) })
		})
	})
}

// anyItem reports whether test is true of an item of an AnyValue's array or map.
func anyItem(value []byte, number uint32, test func([]byte) bool) bool {
	return anyField(value, number, func(list []byte) bool { return anyField(list, itemsField, test) })
}

// anyField reports whether test is true of the bytes of a message's field with some number.
func anyField(message []byte, number uint32, test func([]byte) bool) bool {
	var f easyproto.FieldContext
	for len(message) > 0 {
		var err error
		if message, err = f.NextField(message); err != nil {
			return false
		}
		if b, ok := f.Bytes(); ok && f.FieldNum == number && test(b) {
			return true
		}
	}
	return false
}

// Has reports whether any word has one of some keys.
func (w *Words) Has(keys []string) bool {
	return slices.ContainsFunc(w.words, func(word string) bool {
		key, typ, _, value, _ := splitWord([]byte(word), new([8]byte))
		return dropped(&span.Pair{Key: string(key), Type: typ, Value: string(value)}, keys) >= 0
	})
}

// MustHide reports whether the table has one of some keys, or a credential.
func (t *Table) MustHide(keys []string) bool {
	return slices.ContainsFunc(t.pairs, func(p *span.Pair) bool { return placeholder(p, keys) != nil })
}

// withoutCredentials returns a pair as intake would blank it today, or nil if that changes nothing. A list or a map loses its whole value.
func withoutCredentials(p *span.Pair) *span.Pair {
	kind := redact.Ordinary.Under(p.Key)
	switch {
	case p.Opaque:
	case p.Type == span.TypeString && kind.Redact(p.Value) != p.Value:
		return span.NewPair(p.Key, p.Type, kind.Redact(p.Value))
	case p.Type == span.TypeOther && hasCredential([]byte(p.Value), kind, new(redact.List)):
		return span.NewOpaquePair(p.Key, p.Type)
	}
	return nil
}

// placeholder returns what stands for a pair with one of some keys or with a credential, or nil if it has neither.
func placeholder(p *span.Pair, keys []string) *span.Pair {
	switch at := dropped(p, keys); {
	case at < 0:
		return withoutCredentials(p)
	case Tag{Key: keys[at]}.names(p.Key):
		return span.NewOpaquePair(fmt.Sprint("tracefold.dropped.", at+1), span.TypeString)
	}
	return span.NewOpaquePair(p.Key, p.Type)
}

// Blanked returns a pair without any credential that an earlier release let in.
func Blanked(p *span.Pair) *span.Pair { return cmp.Or(withoutCredentials(p), p) }

// HideText returns what stands for a key and the Text of its value if those have one of some keys, and else nil.
// The text does not say whether it was a list or a map, so any that may have been one with such a key counts.
func HideText(key, text string, keys []string) *span.Pair {
	if p := span.NewOpaquePair(key, span.TypeString); dropped(p, keys) >= 0 {
		return placeholder(p, keys)
	}
	if !strings.HasPrefix(text, "{") && !strings.HasPrefix(text, "[") {
		return nil
	}
	for _, inner := range keys {
		one := pcommon.NewValueMap()
		one.Map().PutEmpty(inner)
		if quoted := strings.TrimSuffix(strings.TrimPrefix(one.AsString(), "{"), "null}"); strings.Contains(text, quoted) {
			return span.NewOpaquePair(key, span.TypeOther)
		}
	}
	return nil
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
			if blank.Opaque && !p.Opaque {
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
	c.parts = t.encode()
	return c
}
