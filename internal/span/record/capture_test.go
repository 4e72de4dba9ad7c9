package record

import (
	"path/filepath"
	"testing"

	"tracefold/internal/span/otlpfile"
	"tracefold/internal/testenv"
)

func TestBlankingLeavesTheCapturesAlone(t *testing.T) {
	t.Parallel()
	for _, path := range testenv.Captures(t, "traces/*.gz") {
		changed, spans := map[string]bool{}, 0
		for td, err := range otlpfile.Traces(path) {
			if err != nil {
				t.Fatal(err)
			}
			w := NewParser(nil).walk(marshal(td), screenEach, false, &budget{charge: anyMemory})
			for _, e := range w.edits {
				changed[string(w.buf[max(e.from, 30)-30:e.to])] = true
			}
			if spans += td.SpanCount(); spans > 15_000 {
				break
			}
		}
		for text := range changed {
			t.Errorf("%s: the end of %q is blanked", filepath.Base(path), text)
		}
	}
}

func TestCapturesMatchPdata(t *testing.T) {
	t.Parallel()
	paths := testenv.Captures(t, "traces/*.gz")
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			x, spans := NewExpander(nil), 0
			for td, err := range otlpfile.Traces(path) {
				if err != nil {
					t.Fatal(err)
				}
				compare(t, expand(t, x, marshal(td)), oracle(td))
				if spans += td.SpanCount(); spans > 15_000 {
					break
				}
			}
		})
	}
}
