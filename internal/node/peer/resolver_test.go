package peer

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"
)

func TestASilentNameServerIsPassedOverWhileAnotherAnswers(t *testing.T) {
	resolver := NewResolver()
	first, second := must(net.ListenPacket("udp", "127.0.0.1:0")), must(net.ListenPacket("udp", "127.0.0.1:0"))
	defer first.Close()
	defer second.Close()
	asked := func(server net.PacketConn, answers bool) bool {
		conn, err := resolver.Dial(t.Context(), "udp", server.LocalAddr().String())
		if errors.Is(err, errSilent) {
			return false
		}
		defer conn.Close()
		if answers {
			must(server.WriteTo([]byte("answer"), conn.LocalAddr()))
		} else {
			_ = conn.SetDeadline(time.Now())
		}
		_, _ = conn.Read(make([]byte, 8))
		return true
	}
	if asked(first, false); !asked(first, false) {
		t.Error("the only server was passed over")
	}
	if !asked(second, true) || asked(first, false) {
		t.Error("the silent server was asked again")
	}
	if !asked(second, false) || !asked(first, true) {
		t.Error("the first server was passed over when the second fell silent")
	}
}

// etcd gives up after 2 s, and the next server's turn comes after 5.
func TestALookUpThatWasGivenUpStillAsksTheNextServer(t *testing.T) {
	server := must(net.ListenPacket("udp", "127.0.0.1:0"))
	defer server.Close()
	ctx, giveUp := context.WithCancel(t.Context())
	giveUp()
	conn, err := NewResolver().Dial(ctx, "udp", server.LocalAddr().String())
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
}
