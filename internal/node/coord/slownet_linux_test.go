package coord

import (
	"net"
	"os"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"

	"tracefold/internal/base/clock"
)

func TestALeaderOfWhichOnlyHeartbeatsArriveIsReplaced(t *testing.T) {
	t.Parallel()
	dir := must(os.MkdirTemp("/dev/shm", "coord")) // voters whose disks are slow keep their leader
	t.Cleanup(func() { check(t, os.RemoveAll(dir)) })
	g := newGroup(t, "a", "b", "c")
	g.dir = dir
	g.start("a", "b", "c")
	names := g.leaderFirst()
	mute, followers := g.server(names[0]).etcd.Server, []*server{g.server(names[1]), g.server(names[2])}
	id, term := uint64(mute.MemberID()), mute.Term()
	mute.PauseSending()
	go func() {
		for clock.Sleep(t.Context(), 100*time.Millisecond) {
			for _, s := range followers {
				to := s.etcd.Server
				_ = to.Process(t.Context(), &raftpb.Message{Type: new(raftpb.MsgHeartbeat), From: new(id), To: new(uint64(to.MemberID())), Term: new(term)}) // another follows
			}
		}
	}()
	g.put(names[1], "k", "v")
	mute.ResumeSending()
	g.expect(names[0], "k", "v")
}

func TestARaftStreamThatIsCutFails(t *testing.T) {
	t.Parallel()
	g := newGroup(t, "a")
	g.start("a", "b")
	l := must(g.node("b").node.listenRaft())
	defer l.Close()
	reader := must(net.Dial("tcp", l.Addr().String()))
	defer reader.Close()
	stream := must(l.Accept())
	defer stream.Close()
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
	check(t, must(reader.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
		check(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	}))
	eventually(t, "a heartbeat fails", func() bool {
		_, err := stream.Write([]byte{0})
		return err != nil
	})
}
