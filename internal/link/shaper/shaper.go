// Package shaper is a TCP proxy that stands in for a region's wide-area link.
// All its connections share one rate in each direction. It adds delay, and can
// be cut and healed while it runs.
package shaper

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"tracefold/internal/node/peer"
)

// Traffic is charged as Ethernet-sized TCP packets, headers included.
const (
	packetPayload = 1448
	packetHeaders = 52
	chunkBytes    = 4 * packetPayload
	queuedChunks  = 128 // per connection and direction; with the delay, this plays the TCP window
)

// Conditions describe the link.
type Conditions struct {
	BitsPerSecond int64         `json:"bits_per_second"`
	Delay         time.Duration `json:"delay_ns"` // each way
	Cut           bool          `json:"cut"`      // nothing passes, and nothing is refused or reset
}

// Link shapes the connections of any number of listeners.
type Link struct {
	network  peer.Network
	up, down direction

	mu     sync.Mutex
	cond   Conditions
	healed chan struct{} // closed unless the link is cut
}

type direction struct {
	limit *rate.Limiter
	bytes atomic.Int64
}

// New returns a link with the given conditions.
func New(network peer.Network, c Conditions) *Link {
	l := &Link{network: network, healed: make(chan struct{})}
	close(l.healed)
	const burst = 2 * (chunkBytes + 4*packetHeaders)
	l.up.limit, l.down.limit = rate.NewLimiter(1, burst), rate.NewLimiter(1, burst)
	l.Update(func(old *Conditions) { *old = c })
	return l
}

// Update changes the conditions, for open connections too.
func (l *Link) Update(change func(*Conditions)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	wasCut := l.cond.Cut
	change(&l.cond)
	l.up.limit.SetLimit(rate.Limit(l.cond.BitsPerSecond) / 8)
	l.down.limit.SetLimit(rate.Limit(l.cond.BitsPerSecond) / 8)
	switch {
	case l.cond.Cut && !wasCut:
		l.healed = make(chan struct{})
	case wasCut && !l.cond.Cut:
		close(l.healed)
	}
}

func (l *Link) current() (Conditions, <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.cond, l.healed
}

func (l *Link) awaitHealed(ctx context.Context) error {
	_, healed := l.current()
	select {
	case <-healed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Forward carries each connection of ln to target, until ctx ends.
func (l *Link) Forward(ctx context.Context, ln net.Listener, target string) error {
	defer context.AfterFunc(ctx, func() { ln.Close() })()
	var wg sync.WaitGroup
	defer wg.Wait()
	for {
		near, err := ln.Accept()
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return err
		}
		wg.Go(func() { l.join(ctx, near, target) })
	}
}

func (l *Link) join(ctx context.Context, near net.Conn, target string) {
	defer near.Close()
	if l.awaitHealed(ctx) != nil {
		return
	}
	far, err := l.network.Dial(ctx, target)
	if err != nil {
		return
	}
	defer far.Close()
	g, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { near.Close(); far.Close() })
	l.pipe(ctx, g, &l.up, near, far)
	l.pipe(ctx, g, &l.down, far, near)
	_ = g.Wait() // either end may hang up at any time
}

// pipe copies src to dst, and fails g once all that src sent is delivered.
func (l *Link) pipe(ctx context.Context, g *errgroup.Group, dir *direction, src, dst net.Conn) {
	type chunk struct {
		data []byte
		due  time.Time
		err  error
	}
	queue := make(chan chunk, queuedChunks)
	g.Go(func() error {
		for {
			buf := make([]byte, chunkBytes)
			n, err := src.Read(buf)
			c, _ := l.current()
			select {
			case queue <- chunk{buf[:n], time.Now().Add(c.Delay), err}:
			case <-ctx.Done():
				return nil
			}
			if err != nil {
				return nil
			}
		}
	})
	g.Go(func() error {
		for {
			select {
			case c := <-queue:
				time.Sleep(time.Until(c.due))
				if err := l.send(ctx, dir, dst, c.data); err != nil {
					return err
				}
				if c.err != nil {
					return c.err
				}
			case <-ctx.Done():
				return nil
			}
		}
	})
}

func (l *Link) send(ctx context.Context, dir *direction, dst net.Conn, data []byte) error {
	if err := l.awaitHealed(ctx); err != nil {
		return err
	}
	wire := len(data) + (len(data)+packetPayload-1)/packetPayload*packetHeaders
	if err := dir.limit.WaitN(ctx, wire); err != nil {
		return err
	}
	dir.bytes.Add(int64(wire))
	_, err := dst.Write(data)
	return err
}
