package center_test

import (
	"testing"
	"time"
)

func TestMonitorDrawsAnOutageAsAGapAndIdlenessAsZero(t *testing.T) {
	withSite(t, func(s *site) {
		for minute := range 6 {
			if minute == 2 {
				s.Outage("r1", s.window, 0, 1)
				s.send(60, "shop GET server 2ms @r2")
				s.deliver("r2")
				continue
			}
			if minute != 4 {
				s.send(60, "local GET server 2ms")
			}
			s.send(60, "shop GET server 2ms")
			s.send(60, "shop GET server 2ms @r2")
			s.deliver("r1", "r2")
		}
		time.Sleep(time.Second)
		for service, want := range map[string]string{"shop": "2 2 NaN 2 2 2", "local": "1 1 NaN 1 0 1"} {
			if got := s.monitor("calls", service, 6); got != want {
				t.Errorf("the rate of %s is %s, not %s", service, got, want)
			}
		}
	})
}
