package link

import (
	"net"
	"testing"
)

func TestTheCentersRetransmissionsCountAgainstTheRate(t *testing.T) {
	s := &session{term: &term{Shipper: &Shipper{pacer: newPacer(1e6, 1e4)}}}
	raw, other := net.Pipe()
	defer raw.Close()
	defer other.Close()
	s.chargeResends(&conn{raw: raw}, frame{kind: kindOK, n: 10})
	s.chargeResends(&conn{raw: raw}, frame{kind: kindUnreadable, n: 1 << 60})
	if s.pacer.counted != 10*(packetPayload+packetHeaders) {
		t.Errorf("%d bytes are counted", s.pacer.counted)
	}
}
