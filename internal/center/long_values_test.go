package center_test

import (
	"fmt"
	"strings"
	"testing"

	"tracefold/internal/span"
)

// A tag that Jaeger derives, such as any kind at all, has the search look at each trace as it is shown, with its placeholders.
func TestASearchFindsALongValueThatIntakeLeftOut(t *testing.T) {
	withSite(t, func(s *site) {
		text := func(i int) string { return fmt.Sprint(i, strings.Repeat("x", 5000)) }
		for i := range 4 {
			s.send(i+1, "shop GET server 5ms")
			s.alter(i+1, func(sp *span.Span) {
				for _, key := range []string{"body", span.ScopePrefix + "rules"} {
					sp.Attrs = append(sp.Attrs, span.Attr{Pair: span.NewOpaquePair(key, span.TypeString), Digest: span.Digest(span.NewPair(key, span.TypeString, text(i)).Hash)})
				}
			})
		}
		s.deliver("r1")
		s.deliver("r1")
		for i, want := range []int{1, 2, 3, 4, 0} {
			for _, tags := range [][]string{{"body=" + text(i)}, {"rules=" + text(i)}, {"body=" + text(i), "span.kind="}, {"rules=" + text(i), "span.kind="}} {
				if got := s.found("", tags...); got != want {
					t.Errorf("%.12q finds %d traces, want %d", tags, got, want)
				}
			}
		}
	})
}
