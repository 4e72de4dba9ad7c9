package center_test

import (
	"encoding/binary"
	"math"
	"strings"
	"testing"

	"tracefold/internal/span"
)

// W211
func TestASearchForAValueThatSpansShowFindsJustThoseSpans(t *testing.T) {
	double := func(f float64) string { return string(binary.LittleEndian.AppendUint64(nil, math.Float64bits(f))) }
	for _, isDimension := range []bool{false, true} {
		withSite(t, func(s *site) {
			for i, p := range []*span.Pair{
				span.NewPair("k", span.TypeDouble, double(1e-7)), span.NewPair("k", span.TypeDouble, double(1e21)), span.NewPair("k", span.TypeString, ""), span.NewPair("k", span.TypeString, "u7"),
			} {
				p.Added = isDimension
				s.send(1<<i, "shop GET server 5ms")
				s.alter(1<<i, func(sp *span.Span) { sp.Attrs = []span.Attr{{Pair: p}}; sp.Derive() })
			}
			s.send(16, "shop GET server 5ms")
			s.deliver("r1")
			s.deliver("r1")
			for value, want := range map[string]int{"1e-7": 1, "1.0E-7": 1, "0.0000001": 1, "1e+21": 2, "1000000000000000000000": 2, "": 4, "u7": 8, "1e-8": 0} {
				if got := s.found("", "k="+value); got != want {
					t.Errorf("as a dimension: %t; %q finds %d traces, want %d", isDimension, value, got, want)
				}
			}
		})
	}
}

// W211
func TestATagForTheKindOrStatusIsFoundAsAnAttributeToo(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(1, "shop GET server 5ms")
		s.send(2, "shop GET server 5ms span.kind=server")
		s.send(4, "shop shim internal 5ms span.kind=server otel.status_code=ERROR zone=b")
		s.send(8, "shop shim internal 5ms span.kind=rpc")
		s.send(16, "shop call client 5ms failed")
		s.deliver("r1")
		s.deliver("r1")
		for tags, want := range map[string]int{
			"span.kind=server": 7, "span.kind=internal": 12, "span.kind=rpc": 8, "span.kind=server zone=b": 4, "span.kind=consumer": 0,
			"otel.status_code=ERROR": 20, "otel.status_code=ERROR span.kind=server": 4, "otel.status_code=ERROR span.kind=internal": 4,
		} {
			if got := s.found("", strings.Fields(tags)...); got != want {
				t.Errorf("%s finds %d traces, want %d", tags, got, want)
			}
		}
	})
}
