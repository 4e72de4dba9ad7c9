package record

import (
	"slices"
	"strings"
	"testing"

	"tracefold/internal/span"
)

// Rings hold these on disk. If they must change, so must the version of the ring's index of terms.
func TestTermsDoNotChange(t *testing.T) {
	var got []Term
	for _, value := range []Scalar{
		{Type: span.TypeString, Text: "ORD-1"}, {Type: span.TypeString, Text: strings.Repeat("x", 100)}, {Type: span.TypeString, Text: strings.Repeat("x", 300)},
		{Type: span.TypeInt, Int: -7}, {Type: span.TypeDouble, Float: 0.5},
	} {
		got = append(got, TermOf("order.id", value))
	}
	if want := []Term{0xe0a22e69, 0xc92184ff, 0xa5e30d74, 0x52e3372b, 0x2720a5dd}; !slices.Equal(got, want) {
		t.Errorf("%#v", got)
	}
}

// FuzzContents requires a term for every value that a search can see, however its attribute is encoded.
func FuzzContents(f *testing.F) {
	key := field(1, []byte("key"))
	for _, value := range [][]byte{{intTag, 0}, {intTag, 0x81, 0}, {intTag, 0x80, 1}, {intTag, 1, intTag, 2}, {boolTag, 2}, {stringTag, 0x81, 0, 'a'}, {stringTag, 0}} {
		f.Add(slices.Concat(key, field(2, value)))
	}
	for size := range 60 {
		f.Add(slices.Concat(field(2, field(1, slices.Repeat([]byte{'5'}, size))), key))
		f.Add(slices.Concat(key, field(2, slices.Concat([]byte{intTag}, slices.Repeat([]byte{0xff}, size%10), []byte{1}))))
	}
	f.Fuzz(func(t *testing.T, pair []byte) {
		b, err := NewParser(nil).Traces(field(1, field(2, field(2, field(9, pair), field(5, make([]byte, 600))))))
		if err != nil || NewEncoder().Encode(b) != nil {
			return
		}
		b.Scrub()
		for _, v := range b.Views() {
			if v.Has(Anywhere, "", func(key string, value Scalar) bool { return !slices.Contains(b.Contents().Terms, TermOf(key, value)) }) {
				t.Error("a value has no term")
			}
		}
	})
}
