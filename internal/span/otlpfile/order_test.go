package otlpfile

import (
	"strings"
	"testing"
)

// A Collector writes fields last to first.
func TestARequestThatBeginsWithItsSchemaIsProtobuf(t *testing.T) {
	for _, n := range []int{40, 100} {
		resource := "\x1a" + string(rune(n)) + strings.Repeat("u", n) + "\x12\x00"
		if form := formOf([]byte("\n" + string(rune(len(resource))) + resource)[:min(64, len(resource)+2)]); form != Protobuf {
			t.Errorf("with a schema of %d bytes, the form is %d", n, form)
		}
	}
}
