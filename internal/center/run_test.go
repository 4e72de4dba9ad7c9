package center

import (
	"testing"

	"tracefold/internal/node/config"
)

func TestOnlyACenterThatMayBeBehindALoadBalancerDelaysItsStop(t *testing.T) {
	if pod, local := stopDelay(config.Node{HTTP: ":7400"}), stopDelay(config.Node{HTTP: "127.0.0.1:7400"}); pod != defaultStopDelay || local != 0 {
		t.Errorf("a pod waits %v, and a node on loopback %v", pod, local)
	}
}
