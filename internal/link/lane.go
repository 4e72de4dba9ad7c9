package link

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tracefold/internal/base/clock"
)

const (
	// MaxLaneReply is the largest reply to a Lane call, in bytes.
	MaxLaneReply = 8192
	// laneShare is the part of the link that calls have while a model is being
	// sent. They may save it up for laneBurst of the whole link.
	laneShare, laneBurst = 0.03, time.Second / 4
	// The asks and answers for keys have as much again, which they may save up for keysWindows. If any region is late,
	// its asks and the answers to them are ready only while the next model crosses, and every region's joins wait for them.
	keysWindows = 2
	// laneCalls is the most calls in progress at once. More wait.
	laneCalls = 5
)

// Lane sends other requests to the center inside the link's rate. While a model
// is being sent, a Call has a small share of the link, and else all of it. Bulk has what both leave.
type Lane struct {
	s         *session
	share     *rate.Limiter
	keysShare *rate.Limiter
	calls     chan struct{}
	fetches   chan struct{}
	uploading atomic.Int32  // Calls that have chunks to send
	turn      chan struct{} // held by the one Call whose chunk may wait for the pacer
}

// LaneHandler answers a Lane call from a region, within a minute. It may wait
// for something to say, which is how the center asks a region for anything.
type LaneHandler func(ctx context.Context, region string, body []byte) (reply []byte, err error)

func newLane(s *session) *Lane {
	bytesPerSecond := float64(s.cfg.BitsPerSecond / 8)
	burst := max(wireBytes(s.chunk), int(laneBurst.Seconds()*bytesPerSecond))
	return &Lane{
		s:         s,
		share:     rate.NewLimiter(rate.Limit(laneShare*bytesPerSecond), burst),
		keysShare: rate.NewLimiter(rate.Limit(laneShare*bytesPerSecond), int(keysWindows*s.spool.Window().Seconds()*laneShare*bytesPerSecond)),
		calls:     make(chan struct{}, laneCalls),
		fetches:   make(chan struct{}, fetchCalls),
		turn:      make(chan struct{}, 1),
	}
}

// Call sends body to the handler that the center registered under name, and
// returns its reply. It is safe for concurrent use. After an error the handler
// may or may not have run.
func (l *Lane) Call(name string, body []byte) ([]byte, error) {
	return l.call(name, body, func(m *message) (func() ([]byte, error), error) {
		l.uploading.Add(1)
		defer l.uploading.Add(-1)
		if name == routeReply {
			return l.s.upload(m, l.admitKeys)
		}
		return l.s.upload(m, l.admitCall)
	})
}

// Bulk is Call for what nobody waits for. It pauses while a model or a Call is being sent.
func (l *Lane) Bulk(name string, body []byte) ([]byte, error) {
	return l.call(name, body, func(m *message) (func() ([]byte, error), error) { return l.s.upload(m, l.admitBulk) })
}

func (l *Lane) call(name string, body []byte, upload func(*message) (func() ([]byte, error), error)) ([]byte, error) {
	if len(body) > MaxMessage {
		return nil, fmt.Errorf("a message of %d bytes is past the link's limit of %d", len(body), MaxMessage)
	}
	select {
	case l.calls <- struct{}{}:
		defer func() { <-l.calls }()
	case <-l.s.ctx.Done():
		return nil, context.Cause(l.s.ctx)
	}
	// An earlier call may have sent part of the same bytes. For a large message, that is worth a round trip to ask.
	call, err := upload(&message{route: lanePrefix + name, body: body, replyBytes: MaxLaneReply, begun: len(body) > splitChunks*l.s.chunk})
	if err != nil {
		return nil, err
	}
	reply, err := call()
	l.s.refusals.note(name, err)
	return reply, err
}

// admitCall runs send when a Call may have the link for so many bytes. Calls take turns by the chunk.
func (l *Lane) admitCall(bytes int, send func() error) error {
	l.turn <- struct{}{}
	defer func() { <-l.turn }()
	return l.when(func() bool { return !l.modelsWait() || l.share.AllowN(time.Now(), wireBytes(bytes)) }, send)
}

// admitKeys is admitCall for a part of an ask or of a reply.
func (l *Lane) admitKeys(bytes int, send func() error) error {
	if l.modelsWait() && l.keysShare.AllowN(time.Now(), wireBytes(bytes)) {
		return send()
	}
	return l.admitCall(bytes, send)
}

func (l *Lane) admitBulk(_ int, send func() error) error {
	return l.when(func() bool { return !l.modelsWait() && l.uploading.Load() == 0 }, send)
}

// modelsWait reports whether a model needs the link. One that has crossed does not, however long the center takes to apply it.
func (l *Lane) modelsWait() bool {
	if early := l.s.sentEarly.Load(); early != nil && time.Since(*early) < time.Second {
		return true
	}
	paused := l.s.paused.Load()
	return (paused == nil || time.Since(*paused) < time.Second) && len(l.s.queue.list()) > 0
}

func (l *Lane) when(ready func() bool, send func() error) error {
	for !ready() {
		if !clock.Sleep(l.s.ctx, 20*time.Millisecond) {
			return l.s.ctx.Err()
		}
	}
	return send()
}
