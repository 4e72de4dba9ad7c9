package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"tracefold/internal/base/clock"
	"tracefold/internal/node/peer"
)

// awaitOwnName waits until the host name of the node's peer address resolves to this machine.
// A new pod's name is missing from DNS at first, or still has the address of the pod that it replaces.
func (e Env) awaitOwnName(ctx context.Context) {
	if host, _, _ := net.SplitHostPort(peer.ListenAddr(e.Config.Peer, e.Config.Listen)); !peer.IsName(host) {
		return
	}
	room, complain := &waitingRoom{env: e}, rate.Sometimes{Interval: 30 * time.Second}
	defer room.close()
	for ok := true; ok; ok = clock.Sleep(ctx, 500*time.Millisecond) {
		ln, err := e.Network.Listen(e.Config.Peer)
		if err == nil {
			ln.Close()
		}
		if _, unresolved := errors.AsType[*net.DNSError](err); !unresolved && !errors.Is(err, syscall.EADDRNOTAVAIL) {
			return // the node reports any other error when it opens the port
		}
		err = fmt.Errorf("its name does not resolve to this machine yet: %w", err)
		room.wait(err)
		complain.Do(func() { slog.Warn("This node is waiting for DNS", "reason", err) })
	}
}
