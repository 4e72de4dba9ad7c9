package center_test

import (
	"cmp"
	"io"
	"net/http"
	"strings"
	"testing"

	"tracefold/internal/center/api/apitest"
	"tracefold/internal/testenv"
)

// This center has neither changes nor real traces. Package analysis and test/signin_test.go check the answers that have some.
func TestEachRouteAnswersEachRoleAsDescribed(t *testing.T) {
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
			if route.Get.Extensions["x-role"] != "viewer" {
				status = http.StatusForbidden
			}
			ask("viewer", url, status)
		}
	}
}
