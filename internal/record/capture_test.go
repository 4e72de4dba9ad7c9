package record

import (
	"path/filepath"
	"testing"

	"tracefold/internal/otlpfile"
)

func TestCapturesMatchPdata(t *testing.T) {
	t.Parallel()
	paths, _ := filepath.Glob("../../../shared/data/traces/*.gz")
	if len(paths) == 0 {
		t.Skip("../shared/data/traces is absent")
	}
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
