package center_test

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
)

func TestASearchForRealTracesNamesARegionThatIsCutOff(t *testing.T) {
	withSite(t, func(s *site) {
		search := func(from int64, status int) string {
			return s.get(fmt.Sprintf("/api/traces?service=pay&start=%d&end=%d&tags=%s", from*1e6, (from+59)*1e6, url.QueryEscape(`{"tracefold.synthetic":"false"}`)), status, nil)
		}
		first := s.window.Unix()
		s.deliver("r1", "r2")
		search(first+60, http.StatusOK) // that window is on its ordinary way
		for range 4 {
			s.deliver("r1")
		}
		search(first, http.StatusOK)
		if body := search(first+60, http.StatusNotFound); !strings.Contains(body, "r2") {
			t.Errorf("the search says %s", body)
		}
	})
}
