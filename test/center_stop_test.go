package test

import (
	"net/http"
	"syscall"
	"testing"

	"tracefold/internal/node/config"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/cluster"
)

func TestAStoppingCenterFailsReadinessAndGoesOnAnswering(t *testing.T) {
	testenv.Long(t)
	s := up(t, cluster.Local{Regions: 1, Edges: 1, Centers: 1})
	center := s.centers()[0]
	s.must(config.Set(configPath(center), "stop_delay", "1h"))
	s.kill(center)
	s.restart(center)
	s.must(s.Signal(center, syscall.SIGTERM))
	s.awaitLog(center, "Stopping")
	for path, want := range map[string]int{"/readyz": http.StatusServiceUnavailable, "/tracefold/v1/regions": http.StatusOK} {
		resp, err := http.Get(s.center + path)
		if err != nil {
			t.Fatal(err)
		}
		if resp.Body.Close(); resp.StatusCode != want || !resp.Close {
			t.Errorf("%s gives %d, and closes the connection: %v", path, resp.StatusCode, resp.Close)
		}
	}
	s.must(s.Signal(center, syscall.SIGINT))
	s.awaitLog(center, "Stopped")
}
