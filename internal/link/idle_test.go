package link_test

import (
	"testing"
	"time"

	"tracefold/internal/link"
)

func TestANATThatForgetsIdleConnectionsDelaysNoWindow(t *testing.T) {
	wan := farWAN()
	wan.ForgetAfter = 30 * time.Second
	run(t, wan, link.Config{BitsPerSecond: 20_000_000}, func(t *testing.T, r *rig) {
		for seed := range byte(3) {
			r.seal(noise(t, seed, 1_000_000))
			time.Sleep(5 * time.Second)
			if got := len(r.sentWindows("r1")); got <= int(seed) {
				t.Errorf("window %d has not arrived after 5 s", seed)
			}
			time.Sleep(55 * time.Second)
		}
	})
}
