package record

import (
	"bytes"
	"testing"

	"tracefold/internal/span/redact"
)

// Intake must blank all that package redact would, also in a short text with no punctuation that looks like a credential's.
func TestShortPlainTextsAreScreenedToo(t *testing.T) {
	inBothWays(t, func(t *testing.T, parse func([]byte) (*Batch, error)) {
		for _, text := range []string{"next%3Fpassword%3Ds3cr3tZq", `password\u003ds3cr3tZq`, "Bearer%20s3cr3tZq0123456789abcdef", "--password\ts3cr3tZq"} {
			if redact.Text(text) == text {
				t.Fatalf("%q is no credential", text)
			}
			td := everything()
			td.ResourceSpans().At(0).ScopeSpans().At(0).Spans().At(0).Attributes().PutStr("note", text)
			if got, _ := must(parse(marshal(td))).Request(); bytes.Contains(got, []byte("s3cr3tZq")) {
				t.Errorf("%q is kept", text)
			}
		}
	})
}
