package center_test

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
)

func TestLookUpsOfLabelsKnowOlderNames(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(3, "shop GET server 2ms http.status_code=500")
		s.send(3, "cart GET server 2ms http.status_code=200")
		s.deliver("r1")
		for path, want := range map[string]string{
			"label/http_status_code/values": `["200","500"]`,
			"label/service_name/values?match[]=" + url.QueryEscape(spans+`{http_status_code="500"}`):  `["shop"]`,
			"label/service_name/values?match[]=" + url.QueryEscape(spans+`{http_status_code!="500"}`): `["cart"]`,
		} {
			if got := s.get("/api/v1/"+path, http.StatusOK, nil); !strings.Contains(got, want) {
				t.Errorf("%s is %s", path, got)
			}
		}
	})
}

func TestAFilterKeepsTheSpacesOfItsValue(t *testing.T) {
	for where, want := range map[string]string{"tenant=acme ": "acme ", "tenant = acme ": "acme"} {
		if f, err := query.ParseFilter(url.Values{"where": {where}}); err != nil || f.Dimensions["tenant"] != want {
			t.Errorf("%q gives %q, %v", where, f.Dimensions, err)
		}
	}
}

func TestAnOlderNameWorksBesideAnyOtherFilter(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(3, "shop GET client 3ms deployment.environment=prod", "cart GET server 2ms deployment.environment=prod")
		s.deliver("r1")

		ofRealTraces := url.Values{"where": {"http.status_code=500"}, "kind": {"exemplar"}}
		f, _ := query.ParseFilter(ofRealTraces)
		if _, err := s.WithOwnKeys(s.t.Context(), f, ofRealTraces); err != nil {
			t.Errorf("with a real trace's kind: %v", err)
		}
		// The first may be a key that the operator added.
		if f, err := query.ParseFilter(url.Values{"where": {"db.name=a", "db.namespace=b"}}); err != nil || len(f.Dimensions) != 2 {
			t.Errorf("with its newer name: %v, %v", f.Dimensions, err)
		}
		// A filter has the older name itself where spans have it as an added key.
		calls, err := s.Sums(s.t.Context(), query.SumsQuery{Table: sums.Calls, Filter: query.Filter{Dimensions: map[string]string{"deployment.environment": "prod"}}})
		if err != nil || len(calls.Series) != 1 || calls.Series[0].Points[0].Count != 3 {
			t.Errorf("in calls: %+v, %v", calls, err)
		}
	})
}

func TestASearchByAShownTagFindsItOrSaysThatItCannot(t *testing.T) {
	withSite(t, func(s *site) {
		from := s.window
		s.send(3, "shop GET server 9ms @never", "shop load internal 2ms")
		s.deliver("r1")
		search := func(tag string, status int) string {
			return s.get(fmt.Sprintf("/api/traces?service=shop&start=%d&end=%d&tag=%s", from.UnixMicro(), s.window.UnixMicro(), tag), status, nil)
		}
		if got := search("tracefold.fragment:true", http.StatusOK); !strings.Contains(got, `"total":3`) {
			t.Errorf("fragments: %.200s", got)
		}
		if got := search("w3c.tracestate:vendor", http.StatusNotFound); !strings.Contains(got, "sampling threshold") {
			t.Errorf("a trace state: %s", got)
		}
	})
}
