package link_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tracefold/internal/link"
	"tracefold/internal/link/linktest"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/pki"
)

// packetLink carries real TCP packets through a TUN device, with delay and loss.
// It sends each back in with its addresses swapped, so both ends are in this process.
type packetLink struct {
	loss atomic.Int64 // in millionths

	mu      sync.Mutex
	offered [2][]int // bytes in each 100 ms, to the center and back, lost ones included
}

func newPacketLink(b *testing.B, delay time.Duration) *packetLink {
	if interfaces, _ := net.Interfaces(); slices.ContainsFunc(interfaces, func(i net.Interface) bool { return i.Flags&net.FlagUp != 0 }) {
		b.Skip("this needs a network namespace of its own: use go test -exec 'unshare -rn'")
	}
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		b.Skip(err)
	}
	request, _ := unix.NewIfreq("wan")
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		b.Fatal(err)
	}
	tun := os.NewFile(uintptr(fd), "tun")
	b.Cleanup(func() { tun.Close() })
	for _, args := range []string{"address add 10.9.0.1/24 dev wan", "link set wan up"} {
		if out, err := exec.Command("ip", strings.Fields(args)...).CombinedOutput(); err != nil {
			b.Fatalf("%s: %v", out, err)
		}
	}
	type packet struct {
		due  time.Time
		data []byte
	}
	l, queue := new(packetLink), make(chan packet, 1<<14)
	go func() {
		for p := range queue {
			time.Sleep(time.Until(p.due))
			_, _ = tun.Write(p.data)
		}
	}()
	go func() {
		defer close(queue)
		for began := time.Now(); ; {
			p := make([]byte, 1500)
			n, err := tun.Read(p)
			if err != nil {
				return
			}
			if p[0] != 0x45 {
				continue
			}
			l.count(p[22] == 7000>>8 && p[23] == 7000&0xff, int(time.Since(began)/(100*time.Millisecond)), n+14)
			if p[15], p[19] = p[19], p[15]; rand.Int64N(1e6) >= l.loss.Load() {
				queue <- packet{time.Now().Add(delay), p[:n]}
			}
		}
	}()
	return l
}

func (l *packetLink) count(toCenter bool, slot, bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	slots := &l.offered[1]
	if toCenter {
		slots = &l.offered[0]
	}
	*slots = append(*slots, make([]int, max(slot+1-len(*slots), 0))...)
	(*slots)[slot] += bytes
}

func (l *packetLink) peakMbit(direction int) float64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	peak, sum := 0, 0
	for i, bytes := range l.offered[direction] {
		if sum += bytes; i >= 100 {
			sum -= l.offered[direction][i-100]
		}
		peak = max(peak, sum)
	}
	return float64(peak) * 8 / 10e6
}

// BenchmarkLossyLink floods a 20 Mbit/s link with a round trip of 150 ms over the
// kernel's TCP. It reports the payload's rate over about 35 s, and the busiest 10 s of
// Ethernet frames, which include a stall of 4 s and its recovery.
func BenchmarkLossyLink(b *testing.B) {
	for _, loss := range []float64{0, 0.5, 2} {
		b.Run(fmt.Sprint("loss=", loss), func(b *testing.B) {
			wan := newPacketLink(b, 75*time.Millisecond)
			wan.loss.Store(int64(loss * 1e4))
			w := linktest.NewWorld(b)
			listener, err := net.Listen("tcp", "10.9.0.1:7000")
			if err != nil {
				b.Fatal(err)
			}
			var mu sync.Mutex
			var arrivals []time.Time
			server := link.NewServer(w.Credentials(pki.Identity{Role: pki.Center, Name: "center"}), &receiver{})
			server.HandleLane("echo", func(context.Context, string, []byte) ([]byte, error) {
				mu.Lock()
				defer mu.Unlock()
				arrivals = append(arrivals, time.Now())
				return nil, nil
			})
			w.NewGroup(pki.Identity{Role: pki.Edge, Region: "r1", Name: "edge"}, 1, func(n *linktest.Node) {
				shipper := link.NewShipper(spool.New(n.Cluster, n.Store, "r1", time.Minute), n.Cluster, peer.TCP, n.Creds,
					link.Config{Centers: []string{"10.9.0.2:7000"}, BitsPerSecond: 20e6, Lane: flood})
				n.Tasks.Go(func() { _ = server.Serve(n.Ctx, listener) })
				n.Tasks.Go(func() { shipper.Run(n.Ctx) })
			})
			time.Sleep(45 * time.Second)
			mu.Lock()
			rounds := arrivals[2*floodCalls:]
			rounds = rounds[:(len(rounds)-1)/floodCalls*floodCalls+1]
			b.ReportMetric(float64((len(rounds)-1)*floodBytes*8)/rounds[len(rounds)-1].Sub(rounds[0]).Seconds()/1e6, "payload-Mbit/s")
			mu.Unlock()
			wan.loss.Store(1e6)
			time.Sleep(4 * time.Second)
			wan.loss.Store(int64(loss * 1e4))
			time.Sleep(15 * time.Second)
			b.ReportMetric(wan.peakMbit(0), "peak-up-Mbit/s")
			b.ReportMetric(wan.peakMbit(1), "peak-down-Mbit/s")
			b.ReportMetric(0, "ns/op")
		})
	}
}
