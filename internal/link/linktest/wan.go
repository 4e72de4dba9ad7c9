package linktest

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tracefold/internal/base/clock"
	"tracefold/internal/node/peer"
)

// WAN is a link as TCP makes it look. It has a delay, and buffers without bound
// as kernels nearly do: what is written while it is cut comes out at once when it
// heals. Set its fields before use.
type WAN struct {
	Delay time.Duration // each way
	// StreamBytes is the bytes a second that one connection can carry, as loss
	// would limit it, and LinkBytes what all can. Zero is no limit.
	StreamBytes, LinkBytes int

	// ForgetAfter makes a black hole of a connection on which the region sends nothing for that long, as a NAT does.
	ForgetAfter time.Duration

	// Balance, if set, returns the address that a connection to Service goes to, as a load balancer chooses it. One call runs at a time.
	Balance func() string

	mu      sync.Mutex
	link    *rate.Limiter
	hosts   map[string]*rate.Limiter
	healed  chan struct{} // nil unless cut
	crossed [2][]crossing // to the center, and back
}

type crossing struct {
	at    time.Time
	bytes int
}

// An IPv4 packet on Ethernet, with TCP timestamps.
const segment, headers = 1448, 66

// Cut makes the link a black hole.
func (w *WAN) Cut() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.healed == nil {
		w.healed = make(chan struct{})
	}
}

// Throttle limits the bytes a second that one host can send, or that one address can be sent.
func (w *WAN) Throttle(host string, bytes int) {
	w.limiterOf(host).SetBurst(readSize)
	w.limiterOf(host).SetLimit(rate.Limit(bytes))
}

func (w *WAN) limiterOf(host string) *rate.Limiter {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.hosts[host] == nil {
		w.hosts[host] = limiter(0)
	}
	return w.hosts[host]
}

// Heal undoes Cut.
func (w *WAN) Heal() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.healed != nil {
		close(w.healed)
		w.healed = nil
	}
}

func (w *WAN) await(ctx context.Context) error {
	w.mu.Lock()
	healed := w.healed
	w.mu.Unlock()
	if healed != nil {
		select {
		case <-healed:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// count records n bytes of payload in one direction, and their acknowledgements in the other.
func (w *WAN) count(direction, n int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	overhead := max((n+segment-1)/segment, 1) * headers
	w.crossed[direction] = append(w.crossed[direction], crossing{time.Now(), n + overhead})
	w.crossed[1-direction] = append(w.crossed[1-direction], crossing{time.Now(), overhead})
}

// Peak returns the most bits a second that crossed in any 10 s, in either direction.
func (w *WAN) Peak() int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	peak := 0
	for _, crossed := range w.crossed {
		sum, first := 0, 0
		for _, c := range crossed {
			for sum += c.bytes; c.at.Sub(crossed[first].at) > 10*time.Second; first++ {
				sum -= crossed[first].bytes
			}
			peak = max(peak, sum)
		}
	}
	return int64(peak) * 8 / 10
}

// Sent returns the bytes that have crossed to the center.
func (w *WAN) Sent() (bytes int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, c := range w.crossed[0] {
		bytes += int64(c.bytes)
	}
	return bytes
}

// Over returns a host's network, whose connections cross the link to n.
func (w *WAN) Over(n *peer.Mem, host string) peer.Network {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.link == nil {
		w.link, w.hosts = limiter(w.LinkBytes), map[string]*rate.Limiter{}
	}
	return network{n.Host(host), w, host}
}

const readSize = 11 * segment

func limiter(bytes int) *rate.Limiter {
	if bytes == 0 {
		return rate.NewLimiter(rate.Inf, 0)
	}
	return rate.NewLimiter(rate.Limit(bytes), readSize)
}

type network struct {
	peer.Network
	wan  *WAN
	host string
}

func (n network) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if err := n.wan.await(ctx); err != nil {
		return nil, err
	}
	if !clock.Sleep(ctx, 2*n.wan.Delay) {
		return nil, ctx.Err()
	}
	if addr == Service {
		n.wan.mu.Lock()
		addr = n.wan.Balance()
		n.wan.mu.Unlock()
	}
	far, err := n.Network.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	n.wan.count(0, 0)
	near, inner := net.Pipe()
	life, end := context.WithCancel(context.Background())
	context.AfterFunc(life, func() { inner.Close(); far.Close() })
	go n.wan.relay(life, end, 0, inner, far, n.wan.link, n.wan.limiterOf(n.host), n.wan.limiterOf(addr))
	go n.wan.relay(life, end, 1, far, inner)
	return near, nil
}

// relay copies one direction. A close by the region discards what is on its way.
func (w *WAN) relay(life context.Context, end func(), direction int, from, to net.Conn, shared ...*rate.Limiter) {
	type packet struct {
		due  time.Time
		data []byte
	}
	queue := make(chan packet, 256)
	go func() {
		defer close(queue)
		if direction == 0 {
			defer end()
		}
		for buf := make([]byte, 1<<16); ; {
			n, err := from.Read(buf)
			if err != nil {
				return
			}
			for data := range slices.Chunk(slices.Clone(buf[:n]), readSize) {
				select {
				case queue <- packet{time.Now().Add(w.Delay), data}:
				case <-life.Done():
				}
			}
		}
	}()
	defer end()
	limits := append([]*rate.Limiter{limiter(w.StreamBytes)}, shared...)
	last := time.Now()
	for p := range queue {
		if direction == 0 && w.ForgetAfter > 0 && time.Since(last) > w.ForgetAfter {
			continue
		}
		last = time.Now()
		fails := func(l *rate.Limiter) bool { return l.WaitN(life, len(p.data)) != nil }
		if !clock.Sleep(life, time.Until(p.due)) || slices.ContainsFunc(limits, fails) || w.await(life) != nil {
			return
		}
		w.count(direction, len(p.data))
		if _, err := to.Write(p.data); err != nil {
			return
		}
	}
	_ = w.await(life)
}
