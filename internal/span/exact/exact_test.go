package exact

import (
	"encoding/binary"
	"encoding/json"
	"math"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"tracefold/internal/span"
)

func TestIDsAsLogsPrintThem(t *testing.T) {
	const want = "008e5c1f0a0b4c3d9e8f7a6b5c4d3e2f"
	for _, text := range []string{
		want, want[2:], strings.ToUpper(want), " \"" + want + "\"\r\n", "0x" + want,
		"008e5c1f-0a0b-4c3d-9e8f-7a6b5c4d3e2f", "1-008e5c1f-0a0b4c3d9e8f7a6b5c4d3e2f", "00-" + want + "-00f067aa0ba902b7-01",
	} {
		if id, err := ParseID(text); err != nil || id.String() != want {
			t.Errorf("ParseID(%q) = %s, %v", text, id, err)
		}
	}
	for _, text := range []string{"", "0x", "xyz", want + "0", "1-2", "12 34"} {
		if id, err := ParseID(text); err == nil {
			t.Errorf("ParseID(%q) = %s", text, id)
		}
	}
}

func TestTheSampleIsUniformWhateverPickedTheIDs(t *testing.T) {
	const traces, oneIn = 1 << 16, 256
	random := rand.New(rand.NewPCG(1, 2))
	for name, low := range map[string]func(i uint64) uint64{
		"TraceIDRatioBased at 0.003":     func(uint64) uint64 { return random.Uint64N(math.MaxUint64 / 1000 * 3) },
		"TraceIDRatioBased at 0.0001":    func(uint64) uint64 { return random.Uint64N(math.MaxUint64 / 10_000) },
		"consistent sampling at 1 in 1k": func(uint64) uint64 { return random.Uint64() | 0x3ff<<46 },
		"a counter":                      func(i uint64) uint64 { return i },
	} {
		kept := 0
		for i := range uint64(traces) {
			var id span.TraceID
			binary.BigEndian.PutUint64(id[8:], low(i))
			if LevelOf(oneIn).Keeps(id) {
				kept++
			} else if LevelOf(2 * oneIn).Keeps(id) {
				t.Fatalf("only the lower rate keeps %v", id)
			}
		}
		if want := traces / oneIn; kept < want*3/4 || kept > want*5/4 {
			t.Errorf("%s: kept %d traces, want about %d", name, kept, want)
		}
	}
}

func TestLevelsOfTheFirstReleaseAreOpenTelemetryThresholds(t *testing.T) {
	for l := range None + 1 {
		threshold := uint64(1)<<56 - uint64(1)<<56>>l
		for _, r := range []uint64{0, threshold - 1, threshold, 1<<56 - 1, rand.Uint64()} {
			id := span.TraceID{0: 0xff}
			binary.BigEndian.PutUint64(id[8:], r)
			if got, want := (&Bundle{Level: l}).Keeps(id), r&(1<<56-1) >= threshold; got != want {
				t.Errorf("level %d keeps %x: %t", l, r, got)
			}
		}
	}
	for n, want := range map[int]Level{-1: None, 1: 0, 2: 1, 100: 7, 256: 8, 257: 9} {
		if got := LevelOf(n); got != want {
			t.Errorf("LevelOf(%d) = %d", n, got)
		}
	}
}

func TestKindsSurviveJSON(t *testing.T) {
	for k := range Shape << 1 {
		var got Kinds
		if text, _ := json.Marshal(k); json.Unmarshal(text, &got) != nil || got != k {
			t.Errorf("%s came back as %v", text, got.Names())
		}
	}
}

func TestJoinedMessagesUnpack(t *testing.T) {
	pieces := []Piece{{span.TraceID{1}, Sample, 0, []byte("a"), 0}, {span.TraceID{2}, Slow, Truncated | Follows, []byte("b"), 7}}
	var header Bundle
	got, err := Unpack(Join(Bundle{Level: 3}, Compress(pieces[:1]), Compress(nil), Compress(pieces[1:])), &header)
	if err != nil || header.Level != 3 || !reflect.DeepEqual(got, pieces) {
		t.Errorf("got %v, %v, %v", header, got, err)
	}
}

func FuzzUnpack(f *testing.F) {
	pieces := []Piece{{OTLP: []byte("spans")}}
	for _, message := range [][]byte{Pack(Bundle{}, pieces), PackPlain(Bundle{}, pieces)} {
		body, _ := messageFormat.Unwrap(message)
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		if pieces, err := Unpack(messageFormat.Wrap(nil, body), new(Bundle)); err == nil {
			if again, err := Unpack(Pack(nil, pieces), new(any)); err != nil || len(again) != len(pieces) {
				t.Errorf("%d pieces came back as %d: %v", len(pieces), len(again), err)
			}
		}
	})
}
