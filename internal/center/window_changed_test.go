package center_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
)

func TestEarlierWindowsKeepTheirLengthWhenARegionTakesAShorterOne(t *testing.T) {
	withSite(t, func(s *site) {
		began := s.window
		for range 2 {
			s.send(120, "shop GET server 5ms")
			s.deliver("r1")
		}
		s.Rebuild("r1")
		s.Deliver("r1", spool.Window{Start: s.window, Model: querytest.Fit(s.t, 10*time.Second)})

		lastPart := fmt.Sprintf("from=%d&to=%d", began.Unix()+30, began.Unix()+60)
		if got := s.get("/tracefold/v1/operations?"+lastPart, http.StatusOK, nil); !strings.Contains(got, `"count":120`) {
			t.Errorf("a part of a window of 120 spans has %s", got)
		}
		var answer struct {
			Data struct{ Result []struct{ Values [][2]any } }
		}
		s.get(fmt.Sprintf("/api/v1/query_range?query=sum(rate(%s[10s]))&start=%d&end=%d&step=10", spans, began.Unix()+10, began.Unix()+120), http.StatusOK, &answer)
		if r := answer.Data.Result; len(r) != 1 || len(r[0].Values) != 12 || slices.ContainsFunc(r[0].Values, func(p [2]any) bool { return p[1] != "2" }) {
			t.Errorf("a steady 2 spans a second are drawn as %v", r)
		}
	})
}
