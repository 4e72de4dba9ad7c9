package beat

import (
	"net"
	"testing"
	"time"
)

func TestATrickleIsReadTwiceABeat(t *testing.T) {
	began := time.Now()
	client := connect(t, func() bool { return true }, func(conn net.Conn) {
		reads := 0
		for b := make([]byte, 1000); ; reads++ {
			if _, err := conn.Read(b); err != nil {
				break
			}
		}
		if beats := int(time.Since(began) / Period); reads > 2*beats+3 {
			t.Errorf("%d reads in %d beats", reads, beats)
		}
	})
	for range 200 {
		must(client.Write([]byte{1}))
		time.Sleep(time.Millisecond)
	}
	client.Close()
}
