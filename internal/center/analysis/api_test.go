package analysis

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"tracefold/internal/center/api/apitest"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/workload"
)

func stableRoute(name string, from, to int, more ...any) string {
	return strings.Replace(route(name, from, to, more...), "/ui/api/", "/tracefold/v1/", 1)
}

// getDescribed is get for the stable API. It also holds the answer against the API's description.
func getDescribed[T any](s *site, url string) (answer T) {
	s.t.Helper()
	w := s.request(url)
	if err := json.Unmarshal(w.Body.Bytes(), &answer); err != nil || w.Code != http.StatusOK {
		s.t.Fatalf("GET %s: %d %.300s: %v", url, w.Code, w.Body, err)
	}
	path, _, _ := strings.Cut(url, "?")
	apitest.Check(s.t, path, w.Code, w.Header(), w.Body.Bytes())
	return answer
}

func TestAScriptFindsAPlantedCauseThroughTheStableAPI(t *testing.T) {
	testenv.Long(t)
	const onset, end = 4, 7
	g := workload.New(workload.Config{Seed: 1, Variant: workload.Incident, SpansPerSecond: 1200, Services: workload.SmallServices, Onset: at(onset)})
	planted, s := g.Causes()[2], newSite(t)
	for minute := range end {
		s.Deliver("r1", fit(t, g, 0, minute, planted.Service))
	}
	overview := getDescribed[changesAnswer](s, stableRoute("changes", 0, end))
	if !slices.ContainsFunc(overview.Changes, func(c change) bool { return c.Service == planted.Service }) {
		t.Fatalf("the changes are %+v", overview)
	}
	c := getDescribed[struct{ Comparison comparison }](s, stableRoute("changes", 0, end, "service", planted.Service)).Comparison
	if c.Base == nil || !c.Since.Equal(at(onset)) {
		t.Fatalf("the comparison is %+v", c)
	}
	compared := func(name string, more ...any) string {
		return stableRoute(name, 0, end, append(more, "service", planted.Service,
			"from", c.Focus.From.Unix(), "to", c.Focus.To.Unix(), "base_from", c.Base.From.Unix(), "base_to", c.Base.To.Unix())...)
	}
	if found := getDescribed[struct{ Failing []suspect }](s, compared("causes")).Failing; len(found) == 0 || found[0].Value != planted.Value {
		t.Errorf("the causes are %+v", found)
	}
	if rows := getDescribed[table](s, compared("compare/values", "key", planted.Key)).Rows; len(rows) == 0 || rows[0].Name != planted.Value || rows[0].Before == nil {
		t.Errorf("the values are %+v", rows)
	}
	if hot := getDescribed[flame](s, compared("compare/profiles")).Hot; hot == nil || hot.Name != planted.HotFunction {
		t.Errorf("the hot function is %+v", hot)
	}
	if got := getDescribed[trees](s, compared("compare/trees")); got.Before == nil || len(got.Shapes) == 0 || len(got.Spots) == 0 {
		t.Errorf("the call trees are %+v", got)
	}
	for _, by := range []string{"operation", "region"} {
		if rows := getDescribed[table](s, compared("compare/spans", "by", by)).Rows; !slices.ContainsFunc(rows, func(r row) bool { return r.Harmed > 0 }) {
			t.Errorf("by %s, no row is harmed: %+v", by, rows)
		}
	}
}

func TestTheDescriptionHasEveryFieldOfTheAnswers(t *testing.T) {
	for schema, answer := range map[string]any{
		"Changes": serviceVerdict{}, "Causes": causes{}, "Table": table{}, "ValueTable": valueTable{}, "Trees": trees{}, "ProfileComparison": flame{},
	} {
		apitest.CheckFields(t, schema, answer)
	}
}

// Q94
func TestPercentilesThatAreNotKnownAreAbsent(t *testing.T) {
	s := newSite(t)
	s.play("r1", 2, func(float64) []flow {
		f := tenant("acme", 1, 0)
		f.Takes, f.Attrs["http.route"] = 0, "/pay"
		return []flow{f}
	})
	for key, known := range map[string]bool{"tenant": false, "http.route": true} {
		got := getDescribed[valueTable](s, stableRoute("compare/values", 0, 2, "service", "shop", "key", key))
		for _, figures := range []stats{got.Rows[0].stats, got.Total} {
			if known != (figures.P50 != nil) || known != (figures.P99 != nil) || figures.Count != 120 {
				t.Errorf("by %s, the figures are %+v", key, figures)
			}
		}
	}
}

func TestTheStableAPINamesWhatARequestLacks(t *testing.T) {
	s := newSite(t)
	for path, want := range map[string]string{
		"/tracefold/v1/changes":                            "give a range",
		stableRoute("causes", 0, 1):                        "name a service",
		stableRoute("compare/spans", 0, 1, "service", "a"): "by must be",
		stableRoute("compare/spans", 0, 1, "service", "a", "by", "region") + "&by=caller":              "given twice",
		stableRoute("compare/values", 0, 1, "service", "a"):                                            "name an attribute",
		stableRoute("changes", 0, 1, "role", "made"):                                                   "role needs service",
		stableRoute("changes", 0, 1, "operation", "GET"):                                               "operation needs service",
		stableRoute("causes", 0, 1, "service", "a", "role", "odd"):                                     "role must be",
		stableRoute("compare/profiles", 0, 1, "service", "a", "where", "service.version=1"):            "no parameter",
		stableRoute("compare/spans", 0, 1, "service", "a", "by", "caller", "operation", "GET"):         "whole service",
		stableRoute("compare/spans", 0, 1, "service", "a", "by", "callee", "where", "http.route=/pay"): "whole service",
		stableRoute("compare/trees", 0, 1, "service", "a", "role", "made"):                             "role must be",
		stableRoute("compare/trees", 0, 1, "service", "a", "base_to", 60):                              "base_to needs base_from",
	} {
		if w := s.request(path); w.Code != http.StatusBadRequest || !strings.Contains(w.Body.String(), want) {
			t.Errorf("%s: %d %s, want %q", path, w.Code, w.Body, want)
		}
	}
}

// Q124. A script that gates a deploy takes an empty list of changes for an all-clear.
func TestWhatHasNoSpansIsNotJudged(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.play("r1", 12, func(m float64) []flow { return []flow{version(when(m, 11, never, "v2", "v1"), 2, 0)} })
	for asked, want := range map[string]bool{"service=shop": true, "service=shpo": false, "service=shop&operation=nope": false, "service=shop&where=service.version=v2": false} {
		if got := get[changesAnswer](s, fmt.Sprintf("/tracefold/v1/changes?from=%d&to=%d&%s", at(0).Unix(), at(12).Unix(), asked)); got.Judged != want {
			t.Errorf("%s gives %+v", asked, got)
		}
	}
}
