package center_test

import (
	"encoding/binary"
	"math"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"tracefold/internal/span"
)

// W211
func TestWhereFindsADoubleAsPagesShowItAndKeepsVersionsApart(t *testing.T) {
	double := func(f float64) *span.Pair {
		return span.NewPair("k", span.TypeDouble, string(binary.LittleEndian.AppendUint64(nil, math.Float64bits(f))))
	}
	withSite(t, func(s *site) {
		for i, p := range []*span.Pair{double(1e-7), span.NewPair("k", span.TypeString, "1e-7"), double(1e300), span.NewPair("k", span.TypeString, "1.1")} {
			p.Added = true
			s.send(1<<i, "shop GET server 5ms")
			s.alter(1<<i, func(sp *span.Span) { sp.Attrs = []span.Attr{{Pair: p}}; sp.Derive() })
		}
		s.deliver("r1")
		s.deliver("r1")
		for value, want := range map[string]int{"1e-7": 3, "1.0E-7": 1, "0.0000001": 1, "1e+300": 4, "1.1": 8, "1.10": 0, "1e-8": 0} {
			where := "?service=shop&where=" + url.QueryEscape("k="+value)
			var answer struct{ Operations []struct{ Count int } }
			s.get("/tracefold/v1/operations"+where, http.StatusOK, &answer)
			counted := 0
			for _, op := range answer.Operations {
				counted += op.Count
			}
			if exported := strings.Count(s.get("/tracefold/v1/export"+where, http.StatusOK, nil), `"spanId"`); counted != want || exported != want {
				t.Errorf("%s counts %d spans and exports %d, want %d", value, counted, exported, want)
			}
		}
	})
}
