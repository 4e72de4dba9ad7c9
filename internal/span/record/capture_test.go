package record

import (
	"path/filepath"
	"testing"

	"tracefold/internal/span/otlpfile"
	"tracefold/internal/testenv"
)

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
