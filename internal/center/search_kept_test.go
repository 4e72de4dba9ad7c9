package center_test

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"
	"testing"

	"tracefold/internal/span"
)

// Spans of "browse" have a value that is kept. Those of "pay" may have had the same, but it was left out there.
func TestASearchDoubtsAValueThatWasKeptOnlyForOtherSpans(t *testing.T) {
	withSite(t, func(s *site) {
		for _, customer := range []string{"4711", "guest"} {
			s.send(100, "shop browse server 5ms customer="+customer)
			s.alter(100, func(sp *span.Span) {
				sp.Resource = span.NewResource([]*span.Pair{span.NewPair("pod", span.TypeString, "shop-1")})
			})
		}
		for i := range uint64(400) {
			s.send(1, "shop pay server 5ms")
			s.alter(1, func(sp *span.Span) {
				number := span.NewPair("customer", span.TypeInt, string(binary.LittleEndian.AppendUint64(nil, 4500+i)))
				sp.Attrs = append(sp.Attrs, span.Attr{Pair: span.NewOpaquePair("customer", span.TypeInt), Digest: span.Digest(number.Hash)})
				sp.Resource = span.NewResource([]*span.Pair{span.NewOpaquePair("pod", span.TypeString)})
			})
		}
		s.deliver("r1")
		s.deliver("r1")
		for _, c := range []struct {
			key, value string
			doubted    bool
		}{{"pod", "shop-1", true}, {"customer", "4711", true}, {"customer", "guest", false}} {
			tags := url.QueryEscape(fmt.Sprintf(`{%q: %q, "tracefold.synthetic": "true"}`, c.key, c.value))
			status := map[bool]int{false: http.StatusOK, true: http.StatusNotFound}[c.doubted]
			if body := s.get("/api/traces?service=shop&operation=pay&tags="+tags, status, nil); strings.Contains(body, "does not keep every value") != c.doubted {
				t.Errorf("%s=%s gives %.400s", c.key, c.value, body)
			}
		}
	})
}

// Z6. Release c298602d fitted the same pods, for the first minute of the test's clock. Each operation has a zone of its own name.
func TestASearchDoubtsAPodThatAnEarlierReleaseKeptOnlyForOtherSpans(t *testing.T) {
	file, err := os.ReadFile("testdata/pods-c298602d.tfm")
	if err != nil {
		t.Fatal(err)
	}
	withSite(t, func(s *site) {
		w := held{{Start: s.window, Model: file}}
		s.deliver()
		w.heal(s, "r1")
		s.deliver("r1")
		for search, doubted := range map[[3]string]bool{{"pay", "pod", "shop-1"}: true, {"pay", "zone", "browse"}: false, {"browse", "pod", "shop-2"}: false} {
			tags := url.QueryEscape(fmt.Sprintf(`{%q: %q, "tracefold.synthetic": "true"}`, search[1], search[2]))
			status := map[bool]int{false: http.StatusOK, true: http.StatusNotFound}[doubted]
			if body := s.get("/api/traces?service=shop&operation="+search[0]+"&tags="+tags, status, nil); strings.Contains(body, "does not keep every value") != doubted {
				t.Errorf("%q gives %.400s", search, body)
			}
		}
	})
}
