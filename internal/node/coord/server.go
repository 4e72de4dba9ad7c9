package coord

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	etcddb "go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"tracefold/internal/base/clock"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/pki"
)

const (
	etcdPath  = "/coord/etcd"
	admitPath = "/coord/admit"

	catchUpTimeout = time.Minute
	commitEvery    = time.Second // to the database; it is the log that makes writes durable
	stopTimeout    = 20 * time.Second
	defaultHistory = 2 * time.Minute
)

// history is how long etcd keeps old revisions. Tests shorten it.
var history = defaultHistory

func init() {
	wal.SegmentSizeBytes = 8 << 20 // etcd preallocates two, and keeps a few more
}

// server is a voter's embedded etcd.
type server struct {
	quorum proof
	etcd   *embed.Etcd
	grpc   *grpc.Server
	raft   *http.Server

	history time.Duration // the package's, when it started

	digest atomic.Pointer[digest] // the last at a multiple of compareEvery
	stop   context.CancelFunc     // of what watches over etcd
	slowIn atomic.Uint64          // the term, if the latest commit that it timed was slow

	// For applyHook.
	remembered etcddb.Backend // the last whose records were taken into memory
	committed  time.Time

	admitting sync.Mutex
	admitted  time.Time
}

func raftURL(addr string) url.URL { return url.URL{Scheme: "https", Host: addr} }

func (n *node) etcdConfig() *embed.Config {
	addr, creds := n.own().RaftAddr, n.Peer.Credentials()
	cfg := embed.NewConfig()
	cfg.Name, cfg.Dir = n.Name, n.disk.etcdDir()
	cfg.ListenPeerUrls, cfg.AdvertisePeerUrls = nil, []url.URL{raftURL(addr)} // see serveRaft
	cfg.ListenClientUrls, cfg.AdvertiseClientUrls = nil, nil
	cfg.InitialCluster = cfg.InitialClusterFromName(n.Name)
	cfg.PeerTLSInfo = transport.TLSInfo{
		CertFile: creds.Files().Cert, KeyFile: creds.Files().Key, TrustedCAFile: creds.Files().CA,
		ServerName: creds.Identity().GroupName(),
	}
	if list, err := n.keepWithdrawn(); err == nil {
		cfg.PeerTLSInfo.CRLFile = list
	}
	cfg.TlsMinVersion = "TLS1.3"
	cfg.ZapLoggerBuilder = embed.NewZapLoggerBuilder(n.etcdLogger())

	cfg.TickMs, cfg.ElectionMs = 100, 1000
	cfg.BackendBatchInterval = math.MaxInt64 // see commitIfDue
	cfg.AutoCompactionRetention = "0"        // see compact
	cfg.SnapshotCount, cfg.SnapshotCatchUpEntries, cfg.MaxSnapFiles, cfg.MaxWalFiles = 1000, 500, 1, 2
	cfg.QuotaBackendBytes = -1                         // past a quota, etcd refuses every write until an operator steps in
	cfg.WatchProgressNotifyInterval = 20 * time.Second // so that a quiet watch can resume within history
	cfg.MaxTxnOps, cfg.MaxRequestBytes = MaxOps+8, 2*MaxTxnBytes
	// etcd's check refuses changes for 5 s after any reconnection. serveAdmit makes its own.
	cfg.StrictReconfigCheck, cfg.MaxLearners = false, math.MaxInt
	return cfg
}

func (n *node) startServer(cfg *embed.Config) error {
	raft, err := n.listenRaft()
	if err != nil {
		return fmt.Errorf("starting etcd: %w", err)
	}
	e, err := embed.StartEtcd(cfg)
	if err != nil {
		return errors.Join(fmt.Errorf("starting etcd: %w", err), raft.Close())
	}
	s := &server{etcd: e, history: history, grpc: v3rpc.Server(e.Server, nil, nil, grpc.StaticStreamWindowSize(window), grpc.StaticConnWindowSize(window),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: pingAfter / 2, PermitWithoutStream: true}))}
	s.raft = n.serveRaft(s, raft)
	queue := peer.NewQueue(n.Addr)
	go func() { _ = s.grpc.Serve(queue) }() // ends with stopServer
	n.Peer.HandleStream(etcdPath, func(ctx context.Context, conn net.Conn) {
		if n.report().Phase != voting {
			return
		}
		ctx, closed := context.WithCancel(ctx)
		defer closed()
		if queue.Offer(ctx, notifyingConn{conn, closed}) == nil {
			<-ctx.Done()
		}
	})
	watching, stop := context.WithCancel(context.Background())
	n.mu.Lock()
	n.server, s.stop = s, stop
	n.mu.Unlock()
	go n.audit(watching, s)
	go s.compact(watching)
	go s.handOverIfStuck(watching)
	go n.unseatIfSlow(watching, s)
	go func() {
		<-e.Server.StopNotify()
		n.failed(s, errors.New("its etcd is no longer a member")) // it was removed, or it called a member that has been replaced
	}()
	return nil
}

// failed ends the membership, unless s was stopped on purpose, or the node is no voter and so can do without it.
func (n *node) failed(s *server, why error) {
	if n.running() == s && n.votes() {
		n.cluster.end(fmt.Errorf("%w: %w", ErrRejoin, why))
	}
}

// tryRaftPort keeps a node that could never run etcd from taking part in a bootstrap, or from becoming a voter.
func (n *node) tryRaftPort() error {
	if creds := n.Peer.Credentials(); creds == nil || creds.Files() == (pki.Files{}) {
		return errors.New("a voter needs its certificates in files")
	}
	l, err := n.listenRaft()
	if err != nil {
		return err
	}
	return l.Close()
}

type notifyingConn struct {
	net.Conn
	closed func()
}

func (c notifyingConn) Close() error {
	c.closed()
	return c.Conn.Close()
}

func (n *node) running() *server {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.server
}

func (n *node) stopServer() {
	n.mu.Lock()
	s := n.server
	n.server = nil
	n.mu.Unlock()
	if s == nil {
		return
	}
	if n.Restart != nil { // the other voters may be waiting for this one's log
		defer time.AfterFunc(stopTimeout, func() { n.Restart(errors.New("etcd does not stop")) }).Stop()
	}
	s.stop()
	s.grpc.Stop()
	// Handing over the lead saves an election, but etcd would wait 7 s for a dead successor.
	handedOver := make(chan struct{})
	go func() {
		defer close(handedOver)
		_ = s.etcd.Server.TryTransferLeadershipOnShutdown()
	}()
	select {
	case <-handedOver:
	case <-time.After(farewellTimeout):
	}
	s.etcd.Server.HardStop()
	_ = s.raft.Close()
	s.etcd.Close()
}

func (s *server) describe(r *report, majority int) {
	etcd := s.etcd.Server
	voting, member := 0, false
	for _, m := range etcd.Cluster().Members() {
		if !m.IsLearner {
			voting++
			member = member || m.ID == etcd.MemberID()
		}
	}
	r.Leading = etcd.Leader() == etcd.MemberID()
	r.Led = etcd.Lead() != 0
	r.Serving = member && r.Led && voting >= majority
	r.Applied = position{Bootstrap: r.Log.Bootstrap, Term: etcd.Term()} // the term first, which errs low
	r.Applied.Index = etcd.AppliedIndex()
	if d := s.digest.Load(); d != nil {
		r.Digest = *d
	}
}

// hasQuorum proves, with a linearizable read, that there is a quorum and that this member
// has applied what it committed. A leader's own opinion can be old, if its disk is stuck.
func (s *server) hasQuorum(ctx context.Context) bool {
	_, err := s.list(ctx, unheardPrefix)
	return err == nil
}

func (s *server) list(ctx context.Context, prefix string) ([]Entry, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	from, end := keyRange(prefix, true)
	resp, err := s.etcd.Server.Range(ctx, &pb.RangeRequest{Key: from, RangeEnd: end})
	if err != nil {
		return nil, err
	}
	p, err := pageOf(resp)
	return p.entries, err
}

// application is a stopped voter's request to join.
type application struct {
	Voter  Voter
	Report report
}

// admission is what a voter needs to start as a learner.
type admission struct {
	Group      int64
	Epoch      int64
	Bootstrap  int64 `json:"Opening"`
	List       voterList
	Members    string            // as etcd's --initial-cluster
	Bytes      int64             // of the database
	Bootstraps []bootstrapRecord `json:"Openings"`
}

// serveAdmit replaces the member of a stopped voter with a new learner.
func (n *node) serveAdmit(ctx context.Context, app application) (admission, error) {
	s, self, v := n.running(), n.report(), app.Voter
	if s == nil || !self.admits(app.Report) {
		return admission{}, errors.New("this voter cannot admit it now")
	}
	s.admitting.Lock()
	defer s.admitting.Unlock()
	etcd, u := s.etcd.Server, raftURL(v.RaftAddr)
	bootstraps, err := s.list(ctx, bootstrapPrefix) // proves a quorum, and so one without v
	if err != nil {
		return admission{}, err
	}
	if _, err := n.conform(ctx, s); err != nil {
		return admission{}, err
	}
	members := s.members()
	// Two learners that start together wait for each other's version until a timeout.
	if time.Since(s.admitted) < 3*time.Second && slices.ContainsFunc(members, func(m *membership.Member) bool { return m.IsLearner }) {
		return admission{}, errors.New("another voter is joining")
	}
	if err := n.checkPages(s); err != nil {
		return admission{}, err
	}
	if err := n.verify(s); err != nil {
		return admission{}, err
	}
	if l := n.list(); !l.has(v.Name) && slices.ContainsFunc(l.Voters, func(other Voter) bool { return other.RaftAddr == v.RaftAddr }) {
		return admission{}, fmt.Errorf("a voter has the raft address %s already; give %s its own with the key `raft`", v.RaftAddr, v.Name)
	}
	list := []string{v.Name + "=" + u.String()}
	for _, m := range members {
		if !v.is(m) {
			list = append(list, m.ID.String()+"="+m.PeerURLs[0])
		} else if _, err := etcd.RemoveMember(ctx, uint64(m.ID)); err != nil {
			return admission{}, err
		}
	}
	n.disk.shrink(s) // the learner gets the whole file
	// The ID is a hash of the URL and of this name.
	learner := membership.NewMemberAsLearner("", types.URLs{u}, newID(v.Name), nil)
	_, err = etcd.AddMember(ctx, *learner)
	s.admitted = time.Now()
	return admission{self.Group, self.Epoch, self.Log.Bootstrap, n.list(), strings.Join(list, ","), etcd.Backend().Size(), decodeBootstraps(bootstraps)}, err
}

// catchUp waits until this member has a leader and has applied the log. With promote, it then has a learner made a voter.
// Each try gets longer, or a large database on a slow network would never arrive.
func (n *node) catchUp(ctx context.Context, promote bool) error {
	n.catchUps++
	ctx, cancel := context.WithTimeout(ctx, time.Duration(n.catchUps)*catchUpTimeout)
	defer cancel()
	s := n.running()
	etcd := s.etcd.Server
	for heard := time.Now(); clock.Sleep(ctx, 20*time.Millisecond); {
		if time.Since(heard) > turnUpWait {
			if !n.led(ctx, s) {
				return errors.New("the leader went away while this voter caught up")
			}
			heard = time.Now()
		}
		// Not ReadyNotify, which comes 7 s late if the member's announcement arrives inside a snapshot.
		if etcd.Lead() == 0 || !s.hasQuorum(ctx) {
			continue
		}
		if m := etcd.Cluster().Member(etcd.MemberID()); m != nil && (!m.IsLearner || !promote) {
			return nil
		}
		try, cancel := context.WithTimeout(ctx, surveyTimeout)
		_, _ = etcd.PromoteMember(try, uint64(etcd.MemberID())) // the outcome shows above
		cancel()
	}
	return fmt.Errorf("catching up with etcd: %w", ctx.Err())
}

// led reports whether this member has a leader. A learner never calls an election, and so never forgets one that has gone.
func (n *node) led(ctx context.Context, s *server) bool {
	etcd := s.etcd.Server
	return etcd.Leader() == etcd.MemberID() || etcd.Lead() != 0 && n.survey(ctx).any(func(r report) bool { return r.Led })
}

// readdress tells etcd this member's address, which differs if the data comes from another host.
func (s *server) readdress(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	etcd := s.etcd.Server
	self := membership.Member{ID: etcd.MemberID(), RaftAttributes: membership.RaftAttributes{PeerURLs: etcd.Cfg.PeerURLs.StringSlice()}}
	_, err := etcd.UpdateMember(ctx, self)
	return err
}
