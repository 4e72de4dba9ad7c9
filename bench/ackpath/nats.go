package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/url"
	"sync"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

// natsPath is the rival: embedded JetStream with three replicas and a sync on
// every write. "nats-shared" has one stream for the region. "nats-own" has one
// for each node, led by that node, which is the closest thing to a segment.
// With a beat, frames are joined into one message, as a group commit does.
type natsPath struct {
	plan
	server *server.Server
	js     jetstream.JetStream
	stream string

	mu       sync.Mutex
	forming  *message
	lastBeat time.Time
}

type message struct {
	data []byte
	done chan struct{}
	err  error
}

func openNATS(p plan) (ackPath, error) {
	s, err := startServer(p)
	if err != nil {
		return nil, err
	}
	conn, err := nats.Connect("", nats.InProcessServer(s))
	if err != nil {
		return nil, err
	}
	n := &natsPath{plan: p, server: s, stream: "shared"}
	if n.js, err = jetstream.New(conn); err != nil {
		return nil, err
	}
	if p.Path == "nats-own" {
		n.stream = s.Name()
	}
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(300 * time.Millisecond) {
		if err = n.createStream(conn); err == nil {
			return n, nil
		}
	}
	return nil, err
}

func startServer(p plan) (*server.Server, error) {
	config, err := server.GenTLSConfig(&server.TLSConfigOpts{
		CertFile: p.Certificates.Cert, KeyFile: p.Certificates.Key, CaFile: p.Certificates.CA, Verify: true,
	})
	if err != nil {
		return nil, err
	}
	config.ClientAuth, config.RootCAs = tls.RequireAndVerifyClientCert, config.ClientCAs
	opts := &server.Options{
		ServerName: fmt.Sprint("n", p.Index), Host: "127.0.0.1", Port: p.Ports[p.Index][1], NoSigs: true,
		JetStream: true, StoreDir: p.Dir, SyncAlways: true, MaxPayload: 8 << 20,
		Cluster: server.ClusterOpts{
			Name: "r", Host: "127.0.0.1", Port: p.Ports[p.Index][0], TLSConfig: config, TLSTimeout: 5,
			Compression: server.CompressionOpts{Mode: server.CompressionOff},
		},
	}
	for i := range nodeCount {
		opts.Routes = append(opts.Routes, &url.URL{Scheme: "nats", Host: p.addr(i, 0)})
	}
	s, err := server.NewServer(opts)
	if err != nil {
		return nil, err
	}
	if s.Start(); !s.ReadyForConnections(time.Minute) {
		return nil, errors.New("the NATS server did not start")
	}
	return s, nil
}

// createStream returns nil once the stream exists, and has the right leader.
func (n *natsPath) createStream(conn *nats.Conn) error {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	_, err := n.js.CreateStream(ctx, jetstream.StreamConfig{Name: n.stream, Replicas: nodeCount, Storage: jetstream.FileStorage})
	if err != nil || n.Path == "nats-shared" || n.server.JetStreamIsStreamLeader(server.DEFAULT_GLOBAL_ACCOUNT, n.stream) {
		return err
	}
	request := fmt.Sprintf(`{"placement":{"preferred":%q}}`, n.server.Name())
	_, err = conn.RequestWithContext(ctx, "$JS.API.STREAM.LEADER.STEPDOWN."+n.stream, []byte(request))
	return errors.Join(errors.New("another node leads the stream"), err)
}

func (n *natsPath) append(ctx context.Context, frame []byte) error {
	if n.Beat == 0 {
		return n.publish(ctx, frame)
	}
	n.mu.Lock()
	m := n.forming
	if m == nil {
		m = &message{done: make(chan struct{}), data: make([]byte, 0, 128<<10)}
		n.forming = m
		time.AfterFunc(n.Beat-time.Since(n.lastBeat), func() {
			n.mu.Lock()
			n.forming, n.lastBeat = nil, time.Now()
			n.mu.Unlock()
			m.err = n.publish(ctx, m.data)
			close(m.done)
		})
	}
	m.data = append(m.data, frame...)
	n.mu.Unlock()
	<-m.done
	return m.err
}

// publish tries again until the stream has a leader that answers.
func (n *natsPath) publish(ctx context.Context, data []byte) (err error) {
	for timeout := time.Second; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		attempt, cancel := context.WithTimeout(ctx, timeout)
		_, err = n.js.Publish(attempt, n.stream, data)
		cancel()
		if err == nil {
			return nil
		}
		if errors.Is(err, context.DeadlineExceeded) {
			timeout *= 4 // or the resends of a backlog would swamp the server
		}
	}
	return ctx.Err()
}

func (n *natsPath) leads() bool {
	if n.Path == "nats-shared" {
		return n.server.JetStreamIsStreamLeader(server.DEFAULT_GLOBAL_ACCOUNT, n.stream)
	}
	return n.server.JetStreamIsLeader()
}
