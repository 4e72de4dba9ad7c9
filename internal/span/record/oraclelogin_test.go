package record

import (
	"slices"
	"testing"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/span"
)

// 1672ed94 did not blank Oracle's login, so it took the fingerprints of such a service's spans from the name as it was sent.
func TestASpanKeepsItsFingerprintOnceItsServicesLoginIsBlanked(t *testing.T) {
	const sent = "scott/s3cr3t@//db/orders"
	var spans Spans
	found := false
	each := spans.Each(func(trace span.TraceID, s *span.Span) {
		stored := s.Skeleton()
		stored.Service = span.NewOp(sent, s.Op.Name, s.Op.Kind).ServiceHash
		found = s.Op.Service == "scott/REDACTED@//db/orders" && slices.Contains(spans.batch.Former[0], stored.Fingerprint(trace, 0))
	})
	must(0, NewExpander(nil).Runs(marshal(new(builder).traces(sent, 1, func(int, ptrace.Span) {})), each))
	if !found {
		t.Error("the service keeps its password, or a resend would count twice")
	}
}
