package test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/node/config"
	"tracefold/internal/tools/cluster"
)

// E9+: the shipper had to take the key out of the model, and erased every route that it might have fed.
func TestAKeyThatOnlyAnotherEdgeDropsCostsNoRoute(t *testing.T) {
	s := up(t, cluster.Local{Regions: 1, Edges: 3, Centers: 1})
	dropping, other := s.edges()[0], s.edges()[1]
	s.must(config.Set(configPath(dropping), "drop_keys", []string{"url.path"}))
	s.kill(dropping)
	s.restart(dropping)
	type operation struct{ Dimensions map[string]string }
	var answer struct{ Operations []operation }
	await(t, "a route to be kept", func() bool {
		s.accepted(http.Post("http://"+other.HTTP+"/v1/traces", "application/json", strings.NewReader(fmt.Sprintf(`{"resourceSpans": [{
			"resource": {"attributes": [{"key": "service.name", "value": {"stringValue": "shop"}}]},
			"scopeSpans": [{"spans": [{"traceId": "%032[1]x", "spanId": "%016[1]x", "name": "GET", "kind": 2, "startTimeUnixNano": "%[1]d", "endTimeUnixNano": "%[1]d",
				"attributes": [{"key": "http.route", "value": {"stringValue": "/cart"}}, {"key": "url.path", "value": {"stringValue": "/cart/secret"}}]}]}]}]}`, time.Now().UnixNano()))))
		s.get("/tracefold/v1/operations?service=shop&by=http.route", &answer)
		return slices.ContainsFunc(answer.Operations, func(o operation) bool { return o.Dimensions["http.route"] == "/cart" })
	})
}
