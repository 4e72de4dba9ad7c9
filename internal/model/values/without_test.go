package values

import (
	"slices"
	"strings"
	"testing"

	"tracefold/internal/base/codec"
	"tracefold/internal/span"
)

func TestADroppedKeyIsFoundInAMapWhateverTheOrderOfItsFields(t *testing.T) {
	field := func(number byte, parts ...[]byte) []byte {
		return codec.AppendBytes([]byte{number<<3 | 2}, slices.Concat(parts...))
	}
	text := func(s string) []byte { return field(1, []byte(s)) }
	for order, pair := range map[string]func(key, value []byte) []byte{
		"key first":       func(key, value []byte) []byte { return field(1, key, value) },
		"value first":     func(key, value []byte) []byte { return field(1, value, key) },
		"a field between": func(key, value []byte) []byte { return field(1, key, field(9), value) },
	} {
		mapOf := func(key string, value []byte) []byte { return field(6, pair(text(key), field(2, value))) }
		secret := mapOf("email", text("s3cr3t"))
		for value, want := range map[string]bool{
			string(secret): true, string(mapOf("user", secret)): true, string(field(5, field(1, text("a")), field(1, secret))): true,
			string(mapOf("emails", text("s3cr3t"))): false, string(mapOf("s3cr3t", text("email"))): false, string(mapOf("s3cr3t", text("\n\x05email\x12"))): false,
		} {
			words, keys := NewWords([]string{string(appendWord(nil, span.NewPair("customer", span.TypeOther, value)))}), []string{"email"}
			if words.Has(keys) != want || strings.Contains(words.Without(keys)[0], "s3cr3t") == want {
				t.Errorf("%s: that %q has the key is taken to be %v", order, value, !want)
			}
		}
	}
}
