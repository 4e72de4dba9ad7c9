package analysis

import (
	"cmp"
	"encoding/json"
	"maps"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"
)

func TestNoRouteOfThePagesIgnoresAParameter(t *testing.T) {
	s := newSite(t)
	of := func(name string, more ...any) string { return route(name, 0, 1, append(more, "service", "a")...) }
	cases := map[string]string{
		"/ui/api/status?region=r1":                                  `no parameter \"region\"`,
		"/ui/api/trace?id=1&service=a":                              `no parameter \"service\"`,
		"/ui/api/trace?id=1&id=2":                                   "given twice",
		"/ui/api/trace?id=1,2,3,4,5":                                "at most 4",
		of("services"):                                              `no parameter \"service\"`,
		of("profile", "min_duration", "1s"):                         `no parameter \"min_duration\"`,
		of("profile", "where", "service.version=1"):                 `no parameter \"where\"`,
		of("real", "shape", "1f"):                                   `no parameter \"shape\"`,
		of("series") + "&service=b":                                 "given twice",
		of("traces", "shape", "round"):                              "shape must be",
		of("traces", "empty", 1):                                    "empty needs key",
		of("real", "refused", 0):                                    "refused must be",
		of("trees", "role", "odd"):                                  "role must be",
		of("attributes", "role", "odd"):                             "role must be",
		of("changes", "compare", "all"):                             "compare must be",
		of("trees", "base_to", 60):                                  "base_to needs base_from",
		route("changes", 0, 1, "role", "made"):                      "role needs service",
		route("changes", 0, 1, "operation", "GET"):                  "name a service",
		of("breakdown", "by", "caller", "operation", "GET"):         "whole service",
		of("breakdown", "by", "callee", "where", "http.route=/pay"): "whole service",
	}
	for _, name := range strings.Fields("windows services changes series breakdown trees attributes profile keys values traces real") {
		cases[route(name, 0, 1, "colour", "red")] = `no parameter \"colour\"`
	}
	for path, want := range cases {
		if w := s.request(path); w.Code != http.StatusBadRequest || !strings.Contains(w.Body.String(), want) {
			t.Errorf("%s: %d %s, want %q", path, w.Code, w.Body, want)
		}
	}
}

// takenBy leaves out of a path the parameters that its route does not take, as the pages do.
func takenBy(path string) string {
	u, _ := url.Parse(path)
	var parameters map[string]string
	file, err := os.ReadFile("../webui/parameters.json")
	if err = cmp.Or(err, json.Unmarshal(file, &parameters)); err != nil {
		panic(err)
	}
	v, taken := u.Query(), strings.Fields(parameters[strings.TrimPrefix(u.Path, "/ui/api/")])
	maps.DeleteFunc(v, func(name string, _ []string) bool { return !slices.Contains(taken, name) })
	return u.Path + "?" + v.Encode()
}
