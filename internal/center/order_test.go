package center_test

import (
	"net/http"
	"testing"

	"tracefold/internal/testenv"
)

func TestTheGraphDoesNotDependOnWhichRegionDeliversFirst(t *testing.T) {
	testenv.KnownBug(t, "W48", `(?s)with the caller's region first.*"host"`)
	var graphs []string
	for _, order := range [][]string{{"r2", "r1"}, {"r1", "r2"}} {
		withSite(t, func(s *site) {
			s.send(1, "front get client 30ms peer.service=back")
			s.send(1, "back serve server 20ms @r2")
			s.deliver(order...)
			graphs = append(graphs, s.get("/tracefold/v1/edges?from=0&service=front&peers=true", http.StatusOK, nil))
		})
	}
	if graphs[0] != graphs[1] {
		t.Errorf("the graph is %s, but with the caller's region first %s", graphs[0], graphs[1])
	}
}
