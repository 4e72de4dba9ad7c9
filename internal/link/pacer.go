package link

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tracefold/internal/base/clock"
)

const (
	// period is the span of time over which the link's rate must hold.
	period = 10 * time.Second

	// A full packet, as the pacer counts it: payload, and Ethernet, IP and TCP
	// headers. That is a little over IPv4; the margin in newPacer covers IPv6.
	packetPayload, packetHeaders = 1440, 72
	// A TLS record's largest payload, and its overhead. Go starts a connection
	// with records of one packet each, which recordSlack covers.
	recordPayload, recordHeaders, recordSlack = 16384, 22, 1
	// handshakeBytes is set aside for opening and closing a connection.
	handshakeBytes = 7000
)

// wireBytes bounds what an exchange with n bytes of payload puts on the link in
// one direction, if no packet is lost. It includes acknowledging the reply.
func wireBytes(n int) int {
	n += (n/recordPayload + 1 + recordSlack) * recordHeaders
	return n + (n/packetPayload+2)*packetHeaders
}

// pacer keeps the bytes that cross the link in any period under the link's rate.
//
// Spacing out writes is not enough. What is written into a stalled link waits in the kernel, and comes out all at once
// when the link heals. So bytes count against the rate from when they are written until a whole period after they are
// known to have arrived. That covers whichever period they really crossed in.
type pacer struct {
	smooth *rate.Limiter
	budget int
	turn   chan struct{} // held by the one caller that waits for the budget

	mu      sync.Mutex
	counted int
	settled []settlement // oldest first
}

type settlement struct {
	at    time.Time
	bytes int
}

// newPacer returns a pacer that can be asked for at most burst bytes at once.
func newPacer(bytesPerSecond int64, burst int) *pacer {
	return &pacer{
		smooth: rate.NewLimiter(0.985*rate.Limit(bytesPerSecond), burst),
		budget: int(0.995 * period.Seconds() * float64(bytesPerSecond)),
		turn:   make(chan struct{}, 1),
	}
}

// take waits until n more bytes may be written. The caller must settle them.
func (p *pacer) take(ctx context.Context, n int) error {
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if err := p.smooth.WaitN(ctx, n); err != nil {
		return err
	}
	for !p.admit(n) {
		if !clock.Sleep(ctx, 5*time.Millisecond) {
			return ctx.Err()
		}
	}
	return nil
}

func (p *pacer) admit(n int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.forget()
	if p.counted+n > p.budget {
		return false
	}
	p.counted += n
	return true
}

// settle reports that the bytes taken from the pacer have arrived, or never will. used is what they really put on the
// link, which includes retransmissions.
func (p *pacer) settle(taken, used int) {
	sentBytes.Add(float64(used))
	p.mu.Lock()
	defer p.mu.Unlock()
	p.counted += used - taken
	p.settled = append(p.settled, settlement{time.Now(), used})
	p.smooth.ReserveN(time.Now(), min(used-taken, p.smooth.Burst())) // a negative number is given back
}

// bitsPerSecond is the rate over the last period.
func (p *pacer) bitsPerSecond() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.forget()
	return int64(float64(p.counted) * 8 / period.Seconds())
}

func (p *pacer) forget() {
	for len(p.settled) > 0 && time.Since(p.settled[0].at) > period {
		p.counted -= p.settled[0].bytes
		p.settled = p.settled[1:]
	}
}
