package coord

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/tcp"
	"tracefold/internal/base/vfs"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/pki"
)

// etcd would check a certificate only in the handshake, and only against a list that was there when it
// started. So this package serves the raft port itself, and the members pass the list on to each other.

const withdrawnPath = "/coord/withdrawn"

// listenRaft accepts the streams on which this voter sends. Writes to one that was cut go on succeeding, and after
// the cut TCP may wait as long again before it resends them. Once the stream has failed, raft uses new connections.
func (n *node) listenRaft() (net.Listener, error) {
	l, err := net.Listen("tcp", peer.ListenAddr(n.own().RaftAddr, n.Listen))
	if err != nil {
		return nil, err
	}
	return tcp.Impatient(l, rafthttp.ConnWriteTimeout), nil
}

// serveRaft serves the other voters' etcd until the returned server is closed.
func (n *node) serveRaft(s *server, l net.Listener) *http.Server {
	creds, routes := n.Peer.Credentials(), etcdhttp.NewPeerHandler(s.etcd.GetLogger(), s.etcd.Server)
	// A connection is reported as closed only once its handler returns, and etcd's may outlast the port.
	serving, closed := context.WithCancel(context.Background())
	var watches sync.Map // by connection: how to stop watching it
	port := &http.Server{Handler: s.whileRunning(routes), ReadHeaderTimeout: rafthttp.ConnReadTimeout, ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
		ConnState: func(conn net.Conn, state http.ConnState) {
			secure, _ := conn.(*tls.Conn)
			if stop, watched := watches.Load(conn); watched && state == http.StateClosed {
				watches.Delete(conn)
				stop.(func())()
			} else if !watched && state == http.StateActive {
				shown := new(secure.ConnectionState())
				watches.Store(conn, creds.CloseIfWithdrawn(serving, shown, notifyingConn{secure.NetConn(), func() { go n.recheck(shown) }}))
			}
		}}
	go func() {
		// After any other error, the connections that it has accepted are still open.
		if err := port.Serve(tls.NewListener(l, creds.ServerTLS(creds.Identity().SameGroup))); errors.Is(err, http.ErrServerClosed) {
			closed()
		}
	}()
	return port
}

// whileRunning keeps requests from an etcd that is stopping. Once its database is closed, a request that
// reads it panics with a lock held, and the next one then waits for good.
func (s *server) whileRunning(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		select {
		case <-s.etcd.Server.StoppingNotify():
			http.Error(w, "etcd is stopping", http.StatusServiceUnavailable)
		default:
			h.ServeHTTP(w, r)
		}
	})
}

// recheck expels the voter whose certificate has been withdrawn, unless it shows another.
func (n *node) recheck(shown *tls.ConnectionState) {
	id, _ := pki.Peer(shown)
	v, votes := n.list().find(id.Name)
	for end := time.Now().Add(deadlockWait); votes && clock.Sleep(n.cluster.life, surveyTimeout); {
		if _, err := n.ask(n.cluster.life, v); err == nil {
			return
		} else if time.Now().After(end) {
			n.expel(v)
			return
		}
	}
}

// expel removes a voter's member, as nothing else ends the connections that etcd has dialled to it.
// A majority of members must stay, so past that it is this voter's own etcd that stops.
func (n *node) expel(v Voter) {
	s := n.running()
	if s == nil || v.Name == n.Name || !s.admitting.TryLock() { // the next survey tries again
		return
	}
	defer s.admitting.Unlock()
	etcd, u := s.etcd.Server, raftURL(v.RaftAddr)
	members := etcd.Cluster().Members()
	voting := slices.DeleteFunc(slices.Clone(members), func(m *membership.Member) bool { return m.IsLearner })
	for _, m := range members {
		switch {
		case m.PeerURLs[0] != u.String():
		case !m.IsLearner && len(voting) <= n.list().majority():
			n.failed(s, fmt.Errorf("the group has no quorum without %s, whose certificate %w", v.Name, pki.ErrWithdrawn))
		default:
			slog.Warn("removing a voter from etcd until it has a certificate that is not withdrawn", "voter", v.Name)
			ctx, cancel := context.WithTimeout(n.cluster.life, callTimeout)
			_, _ = etcd.RemoveMember(ctx, uint64(m.ID))
			cancel()
		}
	}
}

// refusal says why a question to a voter failed, if that was for a certificate of either end.
func refusal(v Voter, err error) string {
	if op, ok := errors.AsType[*net.OpError](err); ok && op.Op == "remote error" { // an alert of TLS
		return v.Name + " refuses this node's certificate, which may be withdrawn or expired"
	} else if errors.Is(err, pki.ErrWithdrawn) {
		return "the certificate of " + v.Name + " has been withdrawn"
	} else if answer, ok := errors.AsType[*peer.Error](err); ok && errors.Is(answer, peer.ErrOtherRelease) {
		return v.Name + strings.TrimPrefix(answer.Error(), "it")
	}
	return ""
}

// shareWithdrawn follows each question to a voter, with its outcome.
func (n *node) shareWithdrawn(ctx context.Context, v Voter, r report, err error) {
	if errors.Is(err, pki.ErrWithdrawn) {
		go n.expel(v)
	}
	creds := n.Peer.Credentials()
	if list, count := creds.WithdrawnList(); err == nil && (r.Withdrawn != count || r.WithdrawnSum != creds.WithdrawnSum()) {
		list, _ = peer.CallJSON[[]byte, []byte](ctx, n.Peer, n.addrOf(v), withdrawnPath, list) // a failure is tried again
		creds.Learn(list)
	}
}

func (n *node) serveWithdrawn(_ context.Context, list []byte) ([]byte, error) {
	n.Peer.Credentials().Learn(list)
	list, _ = n.Peer.Credentials().WithdrawnList()
	return list, nil
}

// keepWithdrawn merges the list with the copy in the directory. It returns that copy's path, or "" if there is no list.
func (n *node) keepWithdrawn() (string, error) {
	creds, path := n.Peer.Credentials(), filepath.Join(n.disk.dir, pki.WithdrawnFile)
	kept, _ := os.ReadFile(path) // a missing or damaged copy is written anew
	creds.Learn(kept)
	list, _ := creds.WithdrawnList()
	if list == nil {
		return "", nil
	} else if bytes.Equal(list, kept) {
		return path, nil
	}
	n.disk.writing.Lock()
	defer n.disk.writing.Unlock()
	return path, vfs.WriteAtomic(vfs.OS(n.disk.dir), pki.WithdrawnFile, list)
}
