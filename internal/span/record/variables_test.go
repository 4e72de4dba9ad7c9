package record

import (
	"math/rand/v2"
	"testing"

	"tracefold/internal/span"
)

func TestAssemblyAndGoReadTheSameVariables(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	var known usual
	for code := range uint64(usualCodes) {
		known[code] = span.Variable(random.Uint64())&^0xffff0000 | span.Variable(usualTag(code+usualCodes*random.Uint64N(3)))<<16
	}
	inline, found := 0, 0
	for range 20_000 {
		var in variablesRoom
		for i := range in { // so that many codes are usual, literal or inline
			in[i] = []byte{0, 0xff, 0xff, byte(random.Uint32()), byte(random.IntN(16))}[random.IntN(5)]
		}
		got := variableReader{choices: random.Uint64(), end: random.IntN(choicesAtOnce + 1), mark: span.Variable(random.Uint32()), readings: &readings[random.IntN(2)]}
		got.next = random.IntN(got.end+1) * random.IntN(2)
		_, _ = source.Read(got.tags[:])
		for _, tag := range got.tags {
			got.last[tag] = span.Variable(random.Uint64())
		}
		var gotOut, wantOut [choicesAtOnce]span.Variable
		want, place := got, random.IntN(1<<24)
		if a, b := got.read(&in, place, &gotOut, &known), want.readGo(&in, place, &wantOut, &known); a != b || got != want || gotOut != wantOut {
			t.Fatalf("of %x, read takes %d bytes for %x, and readGo %d for %x", in, a, gotOut, b, wantOut)
		}
		inline += int(one(want.next < want.end))
		found += int(one(wantOut[0] == known[load(in[:])%usualCodes]))
	}
	if inline == 0 || found == 0 {
		t.Errorf("%d groups had an inline value, and %d began with a usual one", inline, found)
	}
}
