package coord

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
)

const (
	callTimeout     = 5 * time.Second
	hedgeAfter      = 250 * time.Millisecond
	farewellTimeout = 300 * time.Millisecond
	pingAfter       = 10 * time.Second // of silence; gRPC allows no less
	window          = 4 << 20          // fixed, which spares gRPC a ping after each message
)

var (
	hedgedTotal = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tracefold_coord_hedged_total", Help: "Calls to etcd sent again because a voter was slow or failed."})
	failedTotal = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tracefold_coord_failed_total", Help: "Calls to etcd that no voter answered in time."})
)

// client is the backend on real etcd. Every call can safely be repeated, so when a
// voter is slow, the call goes to the next one as well.
type client struct {
	name string
	life context.Context
	node *node

	mu        sync.Mutex
	conns     map[string]*grpc.ClientConn // by voter; nil once it is closed
	preferred string
	tenure    context.Context // ends when preferred changes
	endTenure context.CancelFunc
	slots     slots
}

// route is the way to one voter's etcd.
type route struct {
	voter string
	conn  *grpc.ClientConn
}

func newClient(n *node) *client {
	c := &client{name: n.Name, life: n.cluster.life, node: n, conns: map[string]*grpc.ClientConn{}, preferred: n.Name}
	c.tenure, c.endTenure = context.WithCancel(c.life)
	return c
}

// connect returns a connection to one voter's etcd, which dials again whenever it must.
func connect(dial func(context.Context, string) (net.Conn, error)) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///etcd", grpc.WithContextDialer(dial),
		grpc.WithTransportCredentials(insecure.NewCredentials()), // the peer stream has the TLS
		grpc.WithConnectParams(grpc.ConnectParams{MinConnectTimeout: 2 * time.Second,
			Backoff: backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.5, MaxDelay: 500 * time.Millisecond}}),
		// TCP's keep-alive does not run while data is unacknowledged, and its own limit is 15 minutes.
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: pingAfter, Timeout: callTimeout, PermitWithoutStream: true}),
		grpc.WithStaticStreamWindowSize(window), grpc.WithStaticConnWindowSize(window),
		grpc.WithIdleTimeout(0), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
}

// dialEtcd connects only to an etcd that continues the history this node knows.
func (n *node) dialEtcd(ctx context.Context, v Voter) (net.Conn, error) {
	r, err := n.ask(ctx, v)
	if err != nil {
		return nil, err
	}
	if !r.Serving {
		return nil, fmt.Errorf("voter %s has no quorum", v.Name)
	}
	return n.Peer.DialStream(ctx, n.addrOf(v), etcdPath)
}

// close gives up the lease of s, if that is quick, so that the others need not wait for it.
func (c *client) close(s *session) {
	if routes, _, err := c.routes(); s != nil && err == nil {
		ctx, cancel := context.WithTimeout(context.Background(), farewellTimeout)
		defer cancel()
		_, _ = pb.NewLeaseClient(routes[0].conn).LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: int64(s.Lease)})
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, conn := range c.conns {
		_ = conn.Close()
	}
	c.conns = nil
}

// routes returns the present voters, with the one to try first in front, and a context that ends when that changes.
func (c *client) routes() (routes []route, tenure context.Context, err error) {
	l := c.node.list()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.conns == nil {
		return nil, nil, context.Canceled
	}
	for name, conn := range c.conns {
		if !l.has(name) {
			_ = conn.Close()
			delete(c.conns, name)
		}
	}
	if !l.has(c.preferred) {
		c.switchTo(l.Voters[rand.IntN(len(l.Voters))].Name)
	}
	first := slices.IndexFunc(l.Voters, func(v Voter) bool { return v.Name == c.preferred })
	for _, v := range slices.Concat(l.Voters[first:], l.Voters[:first]) {
		if c.conns[v.Name] == nil {
			conn, err := connect(func(ctx context.Context, _ string) (net.Conn, error) { return c.node.dialEtcd(ctx, v) })
			if err != nil {
				return nil, nil, err
			}
			conn.Connect()
			c.conns[v.Name] = conn
		}
		routes = append(routes, route{v.Name, c.conns[v.Name]})
	}
	return routes, c.tenure, nil
}

// prefer switches to the voter that answered in the place of another.
func (c *client) prefer(voter, instead string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.preferred == instead && voter != instead {
		c.switchTo(voter)
	}
}

func (c *client) switchTo(voter string) {
	c.endTenure()
	c.preferred = voter
	c.tenure, c.endTenure = context.WithCancel(c.life)
}

// final tells an answer from a voter's failure to give one.
func final(err error) bool {
	return err == nil || errors.Is(err, errLeaseLost) || errors.Is(rpctypes.Error(err), rpctypes.ErrCompacted)
}

// call is hedged for a small request.
func call[T any](ctx context.Context, c *client, try func(context.Context, *grpc.ClientConn) (T, error)) (T, error) {
	return hedged(ctx, c, hedgeAfter, try)
}

// hedged tries one voter after another, without giving up on the earlier ones, and
// returns the first answer. It goes round again, since a proposal that was forwarded
// to a dying leader is never answered.
func hedged[T any](ctx context.Context, c *client, patience time.Duration, try func(context.Context, *grpc.ClientConn) (T, error)) (value T, err error) {
	tries, cancel := within(ctx, c.life)
	defer cancel()
	type result struct {
		value T
		err   error
		voter string
	}
	results := make(chan result)
	routes, _, err := c.routes()
	if err != nil {
		return value, err
	}
	patience = patienceIn(c.node.cluster.Size(), patience)
	next, giveUp := time.NewTimer(0), time.After(callTimeout)
	for started, failed := 0, 0; tries.Err() == nil; {
		select {
		case <-next.C:
			if started > 0 {
				hedgedTotal.Inc()
			}
			go func(to route) {
				value, err := try(tries, to.conn)
				select {
				case results <- result{value, err, to.voter}:
				case <-tries.Done():
				}
			}(routes[started%len(routes)])
			started++
			next.Reset(patience * time.Duration(started-failed+1) / 2)
		case r := <-results:
			if final(r.err) {
				c.prefer(r.voter, routes[0].voter)
				return r.value, r.err
			}
			err = r.err
			failed++
			next.Reset(hedgeAfter / 4 * time.Duration(min(failed/len(routes), 1)))
		case <-giveUp:
			failedTotal.Inc()
			return value, fmt.Errorf("%w: %s", errUnavailable, cmp.Or(err, context.DeadlineExceeded).Error())
		case <-tries.Done():
		}
	}
	return value, cmp.Or(ctx.Err(), tries.Err())
}

func (c *client) grant(ctx context.Context) (leaseID, error) {
	return call(ctx, c, func(ctx context.Context, conn *grpc.ClientConn) (leaseID, error) {
		resp, err := pb.NewLeaseClient(conn).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: int64(leaseLife / time.Second)})
		return leaseID(resp.GetID()), err
	})
}

func (c *client) renew(ctx context.Context, lease leaseID) error {
	_, err := call(ctx, c, func(ctx context.Context, conn *grpc.ClientConn) (any, error) {
		stream, err := pb.NewLeaseClient(conn).LeaseKeepAlive(ctx)
		if err != nil {
			return nil, err
		}
		_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(lease)}) // Recv has the error
		resp, err := stream.Recv()
		if err == nil && resp.TTL <= 0 {
			err = errLeaseLost
		}
		return nil, err
	})
	return err
}

func (c *client) revoke(ctx context.Context, lease leaseID) error {
	_, err := call(ctx, c, func(ctx context.Context, conn *grpc.ClientConn) (any, error) {
		_, err := pb.NewLeaseClient(conn).LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: int64(lease)})
		return nil, leaseError(err)
	})
	if errors.Is(err, errLeaseLost) {
		return nil
	}
	return err
}

func leaseError(err error) error {
	if errors.Is(rpctypes.Error(err), rpctypes.ErrLeaseNotFound) {
		return errLeaseLost
	}
	return err
}
