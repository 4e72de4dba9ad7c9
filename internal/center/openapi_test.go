package center_test

import (
	"cmp"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"tracefold/internal/center/api"
	"tracefold/internal/center/api/apitest"
	"tracefold/internal/center/archive"
	"tracefold/internal/center/costs"
	"tracefold/internal/center/query"
	"tracefold/internal/edge"
	"tracefold/internal/testenv"
)

// This center has neither changes nor real traces. Package analysis and test/openapi_test.go check the answers that have some.
func TestEachRouteAnswersAsDescribed(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	s := serve(t)
	ask := func(token, path string, status int) {
		t.Helper()
		req, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, s.URL+path, nil)
		req.Header.Set("Authorization", "Bearer "+token)
		resp, err := s.HTTP.Do(req)
		if err != nil {
			t.Fatal(err)
		}
		defer resp.Body.Close()
		body, err := io.ReadAll(resp.Body)
		if err != nil || resp.StatusCode != status {
			t.Errorf("%s gives the token %q %s %.300s, %v", path, token, resp.Status, body, err)
		} else if status != http.StatusUnauthorized {
			apitest.Check(t, req.URL.Path, status, resp.Header, body)
		}
	}
	for path, route := range apitest.Routes(t) {
		if route.Servers != nil { // edges serve it
			continue
		}
		name := strings.TrimPrefix(path, "/tracefold/v1/")
		for _, service := range []string{"front", "back", "absent"} {
			url := strings.Replace(path, "{id}", "abc", 1) + "?" + map[string]string{
				"operations": "by=kind,http.route", "compare/spans": "by=callee", "compare/values": "key=http.route",
				"real/traces/{id}": "recall=false", "search": "budget=1ms",
			}[name]
			if route.Get.Parameters.GetByInAndName("query", "service") != nil {
				url += "&service=" + service + "&" + twoWindows
			}
			status := cmp.Or(map[string]int{"real/traces/{id}": http.StatusNotFound}[name], http.StatusOK)
			ask(s.Token, url, status)
			ask(s.Token, url+"&colour=red", http.StatusBadRequest)
			ask("wrong", url, http.StatusUnauthorized)
			ask("monitor", url, http.StatusUnauthorized)
		}
	}
}

func TestTheDescriptionHasEachRoutesParameters(t *testing.T) {
	s := serve(t)
	for path, described := range apitest.Routes(t) {
		if described.Servers != nil { // edges serve it
			continue
		}
		// A route that refuses a parameter lists those that it takes.
		var refusal api.Failure
		if err := json.Unmarshal(s.get(strings.Replace(path, "{id}", "abc", 1)+"?colour=red", http.StatusBadRequest), &refusal); err != nil {
			t.Fatalf("%s: %v", path, err)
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
}

// Package analysis checks the answers of its own routes.
func TestTheDescriptionHasEveryFieldOfTheAnswers(t *testing.T) {
	for schema, answer := range map[string]any{
		"Region": query.Region{}, "Window": query.Window{}, "Operations": api.Operations{}, "Timeline": query.Timeline{}, "Edges": api.Edges{},
		"Profiles": api.ProfileTotals{}, "RealTraces": archive.List{}, "RealTrace": archive.Trace{}, "Search": archive.RingResults{},
		"ModelCosts": costs.Models{}, "IntakeCosts": costs.Intake{},
		"Progress": edge.Progress{}, "EdgeStatus": edge.Status{},
	} {
		apitest.CheckFields(t, schema, answer, "Region.heartbeat.sightings")
	}
}
