package test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"tracefold/internal/center/api/apitest"
)

// The smaller tests of the description have no viewer, no edge and no real traces.
func TestEachRouteAnswersEachRoleAsDescribed(t *testing.T) {
	s := upWithRoles(t)
	ours := fmt.Sprintf("&service=shop&from=%d&to=%d", time.Now().Add(-3*time.Minute).Unix(), time.Now().Unix())
	for path, route := range apitest.Routes(t) {
		url := strings.Replace(path, "{id}", realPrefix+"0000000000000000", 1) + "?" +
			map[string]string{"compare/spans": "by=operation", "compare/values": "key=service.name"}[strings.TrimPrefix(path, "/tracefold/v1/")]
		if route.Get.Parameters.GetByInAndName("query", "service") != nil {
			url += ours
		}
		asked := s
		if route.Servers != nil {
			asked = &system{t: t, center: "http://" + s.edges()[0].HTTP}
		}
		var body string
		eventually(t, path+" answers an investigator", func() bool {
			var status int
			status, body = asked.askAs("full", url)
			return status == http.StatusOK
		})
		if route.Get.Responses.Status(http.StatusOK).Value.Content.Get("application/json") != nil {
			apitest.Check(t, path, http.StatusOK, http.Header{"Content-Type": {"application/json"}}, []byte(body))
		}
		if status, _ := asked.askAs("less", url); (status == http.StatusForbidden) != (route.Get.Extensions["x-role"] == "investigator") {
			t.Errorf("%s is described for the role %v, and gives a viewer %d", path, route.Get.Extensions["x-role"], status)
		}
	}
}
