package node

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/memory"
	"tracefold/internal/testenv"
)

func TestConnectionsThatSendNothingCrowdOutNoSender(t *testing.T) {
	crowd(t, func(*connection, net.Conn) {})
}

func TestConnectionsThatOnlyShakeHandsCrowdOutNoSender(t *testing.T) {
	testenv.KnownBug(t, "J4")
	crowd(t, speak)
}

func speak(c *connection, far net.Conn) {
	go func() { _, _ = far.Write([]byte{1}) }()
	_, _ = c.Read(make([]byte, 1))
}

// crowd has a sender speak every second, while far more connections come than there is room for. Each begins as greet does.
func crowd(t *testing.T, greet func(c *connection, far net.Conn)) {
	synctest.Test(t, func(t *testing.T) {
		set := publicConnections(memory.NewBudget(100 * connectionBytes))
		open := func() (*connection, net.Conn) {
			near, far := net.Pipe()
			c := &connection{Conn: near, set: set}
			for !set.add(c) {
				time.Sleep(idleAfter / 25)
			}
			return c, far
		}
		sender, far := open()
		var spoke time.Time
		for range 500 {
			if time.Since(spoke) >= time.Second && set.open[sender] {
				speak(sender, far)
				spoke = time.Now()
			}
			greet(open())
		}
		if !set.open[sender] {
			t.Error("the sender's connection was closed")
		}
	})
}
