package webui

import (
	"math/rand/v2"
	"testing"

	"tracefold/internal/testenv"
)

func TestAQuietServicesFirstTroubleIsFoundInEveryDraw(t *testing.T) {
	testenv.KnownBug(t, "Q22", `is not listed`)
	load{errorShare, 80, true}.check(t, rand.New(rand.NewPCG(1, 2)))
}
