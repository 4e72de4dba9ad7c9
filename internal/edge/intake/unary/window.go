package unary

import (
	"math/bits"
	"time"

	"golang.org/x/net/http2"
)

// A client that is pushed back may send only narrowWindow of each call unasked, until none has been for narrowFor.
// So a refusal costs little more than its headers, and a call that is taken costs one more round trip.
const (
	narrowWindow = 2 << 10
	narrowFor    = 10 * time.Second

	// A client of larger calls than Window may send up to wideWindow of each, so that they too come whole on one beat.
	wideWindow = 1<<20 - 1

	unavailable = 14 // gRPC's code
)

// adaptWindow is told of each answer, and how many bytes its call had.
func (c *conn) adaptWindow(failure *Failure, size int) {
	switch {
	case failure != nil && failure.Code == unavailable:
		c.pushedBack = time.Now()
		c.askWindow(narrowWindow)
	case c.asked == narrowWindow:
		if time.Since(c.pushedBack) > narrowFor {
			c.widen(Window)
		}
	case failure == nil && size > c.asked && size <= wideWindow && !c.arriving(): // whose handlers gave memory for less
		c.widen(1<<bits.Len(uint(size)) - 1)
	}
}

func (c *conn) widen(size int) {
	c.askWindow(size)
	c.setWindow(max(size, c.firstWindow)) // the client may use it before we see its acknowledgement
}

func (c *conn) askWindow(size int) {
	if c.asked != size {
		c.asked = size
		c.unacknowledged++
		_ = c.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(size)})
	}
}

// settingsAcknowledged is when a narrower window begins to bind.
func (c *conn) settingsAcknowledged() {
	if c.unacknowledged--; c.unacknowledged == 0 {
		c.setWindow(c.asked)
	}
}

// setWindow changes that of open calls too, as HTTP/2 has the client do.
func (c *conn) setWindow(size int) {
	if size == c.firstWindow {
		return
	}
	for _, call := range c.calls {
		call.window += size - c.firstWindow
		call.wake()
	}
	c.firstWindow = size
}
