package link

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"tracefold/internal/clock"
)

const (
	// MaxLaneReply is the largest reply to a Lane call, in bytes.
	MaxLaneReply = 8192
	// laneShare is the lane's part of the link while a model is being sent.
	laneShare = 0.03
	// laneCalls is the most calls in progress at once. More wait.
	laneCalls = 4
)

// Lane sends other requests to the center inside the link's rate. Models come
// first: while one is being sent the lane gets 3% of the link, and else all of it.
type Lane struct {
	s     *session
	share *rate.Limiter
	calls chan struct{}
	turn  chan struct{} // held by the one call whose chunk may wait for the pacer
}

// LaneHandler answers a Lane call from a region, within a minute. It may wait
// for something to say, which is how the center asks a region for anything.
type LaneHandler func(ctx context.Context, region string, body []byte) (reply []byte, err error)

func newLane(s *session) *Lane {
	return &Lane{
		s:     s,
		share: rate.NewLimiter(rate.Limit(laneShare*float64(s.cfg.BitsPerSecond/8)), max(s.chunk, MaxLaneReply)),
		calls: make(chan struct{}, laneCalls),
		turn:  make(chan struct{}, 1),
	}
}

// Call sends body to the handler that the center registered under name, and
// returns its reply. It is safe for concurrent use. After an error the handler
// may or may not have run.
func (l *Lane) Call(name string, body []byte) ([]byte, error) {
	if len(body) > MaxMessage {
		return nil, fmt.Errorf("a message of %d bytes is past the link's limit of %d", len(body), MaxMessage)
	}
	select {
	case l.calls <- struct{}{}:
		defer func() { <-l.calls }()
	case <-l.s.ctx.Done():
		return nil, context.Cause(l.s.ctx)
	}
	call, err := l.s.upload(&message{route: lanePrefix + name, body: body, reserve: MaxLaneReply}, l.admit)
	if err != nil {
		return nil, err
	}
	return call()
}

// admit runs send when the lane may have the link for so many bytes.
func (l *Lane) admit(bytes int, send func() error) error {
	l.turn <- struct{}{}
	defer func() { <-l.turn }()
	for len(l.s.queue.list()) > 0 && !l.share.AllowN(time.Now(), max(bytes, MaxLaneReply)) {
		if !clock.Sleep(l.s.ctx, 20*time.Millisecond) {
			return l.s.ctx.Err()
		}
	}
	return send()
}
