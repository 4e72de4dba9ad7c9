package routes

import (
	"strings"
	"testing"

	"tracefold/internal/center/api/apitest"
)

func TestEveryRouteOfTheStableAPIIsDescribed(t *testing.T) {
	described, found := apitest.Routes(t), 0
	for _, pattern := range mounted() {
		if method, path, _ := strings.Cut(pattern, " "); strings.Contains(pattern, "/tracefold/v1/") {
			if found++; described[path] == nil || described[path].GetOperation(method) == nil {
				t.Errorf("internal/center/api/openapi.yaml lacks %s", pattern)
			}
		}
	}
	if found == 0 {
		t.Error("no route of the stable API was found")
	}
}
