package webui

import (
	"net/http"
	"testing"

	"tracefold/internal/testenv"
)

func TestNoRouteOfThePagesIgnoresAParameter(t *testing.T) {
	testenv.KnownBug(t, "P13", `got status 200`)
	s := newSite(t)
	for _, name := range []string{"services", "changes"} {
		if path := route(name, 0, 1, "colour", "red"); s.request(path).Code != http.StatusBadRequest {
			t.Errorf("%s got status %d", path, s.request(path).Code)
		}
	}
}
