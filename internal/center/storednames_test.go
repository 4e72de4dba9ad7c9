package center_test

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/google/pprof/profile"

	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/webui"
)

// blankedShop stands for all of storedShops.
const blankedShop = "shop?token=REDACTED"

var storedShops = []string{"shop?token=secret-1", "shop?token=secret-2", blankedShop}

// withoutSecrets returns an answer, which must have no credential.
func (s *site) withoutSecrets(path string) string {
	s.t.Helper()
	body := s.get(path, http.StatusOK, nil)
	if strings.Contains(body, "secret-") {
		s.t.Errorf("the credential shows in %s: %.300s", path, body)
	}
	return body
}

func TestAServiceThatAnEarlierReleaseStoredLosesItsCredential(t *testing.T) {
	withSite(t, func(s *site) {
		webui.Mount(s.mux, s.Engine, nil)
		start, shop := s.window, "service="+url.QueryEscape(blankedShop)
		for i, name := range storedShops {
			s.send(2, "web call client 30ms", fmt.Sprint(name, " GET server 20ms plan=plan-", i), name+" call client 9ms", "bank PUT server 9ms @r2")
		}
		s.deliver("r1", "r2")
		minute := fmt.Sprintf("&from=%d&to=%d", start.Unix(), start.Unix()+60)
		for path, want := range map[string]string{
			"/tracefold/v1/operations": blankedShop, "/tracefold/v1/export": blankedShop, "/tracefold/v1/windows": "",
			"/api/services": blankedShop, "/api/dependencies": blankedShop, "/api/traces?service=bank": blankedShop,
			"/api/v1/label/service_name/values": blankedShop, "/api/v1/label/client/values": blankedShop, "/api/v1/label/server/values": blankedShop,
			"/ui/api/services?" + minute: blankedShop, "/ui/api/trees?" + shop + minute: blankedShop, "/ui/api/keys?" + shop + minute: "plan",
			"/ui/api/attributes?" + shop + minute: "", "/ui/api/values?key=plan&" + shop + minute: "plan-0 plan-1 plan-2",
		} {
			body := s.withoutSecrets(path)
			for word := range strings.FieldsSeq(want) {
				if !strings.Contains(body, word) {
					t.Errorf("%s lacks %s: %.300s", path, word, body)
				}
			}
		}
		var found struct{ Data []any }
		if s.get("/api/traces?"+shop, http.StatusOK, &found); len(found.Data) != 6 {
			t.Errorf("a search finds %d of 6 traces", len(found.Data))
		}
		checkCounts := func(when string) {
			s.rows("operations?"+shop+when, "GET: 0/6 20-20ms", "call: 0/6 9-9ms")
			in, out := "web "+blankedShop+": 0/6 20-20ms, calls 0/6, client 0/6 30-30ms", blankedShop+" bank: 0/6 9-9ms from r1 to r2"
			s.rows("edges?peers=true"+when, out, in)
			s.rows("edges?"+shop+when, out)
			s.rows("edges?callers=true&"+shop+when, in)
		}
		checkCounts(minute)
		for range 14 {
			s.deliver("r1", "r2")
		}
		time.Sleep(30 * time.Minute) // for the roll-up
		checkCounts(fmt.Sprintf("&from=%d&to=%d", start.Unix(), start.Unix()+600))
	})
}

func TestProfilesOfAStoredServiceLoseItsCredential(t *testing.T) {
	withSite(t, func(s *site) {
		time.Sleep(85 * time.Second)
		s.Play("r1", s.window, 0, 1, func(float64) (flows []querytest.Flow) {
			for _, name := range storedShops {
				flows = append(flows, querytest.Flow{Service: name, Stack: "main;work", Cores: 1})
			}
			return flows
		})
		s.withoutSecrets("/tracefold/v1/profiles")
		for _, service := range []string{"", blankedShop} {
			p, err := profile.ParseData([]byte(s.get("/tracefold/v1/profile?service="+url.QueryEscape(service), http.StatusOK, nil)))
			if err != nil || strings.Contains(p.String(), "secret-") {
				t.Fatal(p, err)
			}
			sum, err := s.Profile(s.t.Context(), query.ProfileQuery{Filter: query.Filter{Service: service}})
			if err != nil || sum.Versions[""] != uint64(3*time.Minute) {
				t.Errorf("%q has %+v, %v", service, sum, err)
			}
		}
	})
}
