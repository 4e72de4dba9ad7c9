package peer

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/node/pki"
)

type withoutDialing struct{ Network }

func (withoutDialing) Dial(context.Context, string) (net.Conn, error) {
	return nil, errors.New("it used the network")
}

func TestANodeThatHasANameCallsItselfWithoutTheNetwork(t *testing.T) {
	n := startNode(t, withoutDialing{TCPOn("127.0.0.1")}, must(pki.NewAuthority()), "r1", "edge.test:0")
	_, port, _ := net.SplitHostPort(n.Addr())
	if got, err := CallJSON[int, int](t.Context(), n, "edge.test:"+port, "/half", 8); got != 4 {
		t.Errorf("half of 8 is %d: %v", got, err)
	}
}

func TestAStreamWaitsForANodeThatIsStarting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, a := NewMem(), must(pki.NewAuthority())
		n, m := startNode(t, network.Host("n"), a, "r1", "n:1"), startNode(t, network.Host("m"), a, "r1", "m:1")
		time.AfterFunc(time.Second, func() { m.HandleStream("/late", func(context.Context, net.Conn) {}) })
		if _, err := n.DialStream(t.Context(), m.Addr(), "/late"); err != nil {
			t.Error(err)
		}
		if _, err := n.DialStream(t.Context(), m.Addr(), "/never"); !errors.As(err, new(*Error)) {
			t.Errorf("an unknown path gave %v", err)
		}
	})
}
