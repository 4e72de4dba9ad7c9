package otlpfile

import (
	"math/rand/v2"
	"testing"
)

func TestScanningByWordsStopsWhereScanningByBytesDoes(t *testing.T) {
	const alphabet = "{{[[}]\"\"\\;=\xfb\xdb\xa2aaaaaaaaaaaa"
	r := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		object := []byte("{")
		for range r.IntN(200) {
			object = append(object, alphabet[r.IntN(len(alphabet))])
		}
		var got, want splitter
		if !got.scan(object[:1+r.IntN(len(object))]) && got.depth <= maxDepth { // the rest comes with the next read
			got.scan(object)
		}
		if want.scanBytes(object); got != want {
			t.Fatalf("%q: %+v, want %+v", object, got, want)
		}
	}
}
