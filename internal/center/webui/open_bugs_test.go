package webui

import (
	"math/rand/v2"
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

func TestAQuietServicesFirstTroubleIsFoundInEveryDraw(t *testing.T) {
	testenv.KnownBug(t, "Q22", `is not listed`)
	load{errorShare, 80, true}.check(t, rand.New(rand.NewPCG(1, 2)))
}
