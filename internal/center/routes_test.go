package center

import (
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"tracefold/internal/center/analysis"
	"tracefold/internal/center/api"
	"tracefold/internal/center/api/apitest"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query/querytest"
)

type routeList map[string]http.Handler

func (l routeList) Handle(pattern string, h http.Handler) { l[pattern] = h }

func TestTheDescriptionHasExactlyTheRoutesAndTheirParameters(t *testing.T) {
	c, routes := &center{engine: querytest.New(t, ledger.Config{}).Engine}, routeList{}
	c.mountStableAPI(routes, analysis.New(c.engine), nil)
	for path, described := range apitest.Routes(t) {
		if described.Servers != nil { // edges serve it
			continue
		}
		h := routes["GET "+path]
		delete(routes, "GET "+path)
		if h == nil || len(described.Operations()) != 1 {
			t.Errorf("%s is described, but not served so", path)
			continue
		}
		// A route that refuses a parameter lists those that it takes.
		w, refusal := httptest.NewRecorder(), api.Failure{}
		h.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/?colour=red", nil))
		if err := json.Unmarshal(w.Body.Bytes(), &refusal); err != nil || w.Code != http.StatusBadRequest {
			t.Fatalf("%s answers an unknown parameter with %d %s", path, w.Code, w.Body)
		}
		_, list, _ := strings.Cut(refusal.Error, "this route takes")
		taken := strings.Fields(strings.NewReplacer(",", "", "=DIMENSION=VALUE", "").Replace(list))
		var want []string
		for _, p := range described.Get.Parameters {
			if p.Value.In == "query" {
				want = append(want, p.Value.Name)
			}
		}
		slices.Sort(taken)
		slices.Sort(want)
		if !slices.Equal(taken, want) {
			t.Errorf("%s takes %v, and is described with %v", path, taken, want)
		}
	}
	if len(routes) > 0 {
		t.Errorf("not described: %v", slices.Sorted(maps.Keys(routes)))
	}
}
