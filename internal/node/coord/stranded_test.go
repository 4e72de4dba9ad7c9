package coord

import (
	"context"
	"net"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestVotersThatHearEachOtherButElectNobodyStartAgain(t *testing.T) {
	runs := func(name string, led bool) report { return report{Name: name, Phase: voting, Trust: trusted, Led: led} }
	for name, c := range map[string]struct {
		survey survey
		want   verb
	}{
		"raft's connections are dead": {survey{runs("a", false), runs("b", false)}, leave},
		"it is cut off":               {survey{runs("a", false)}, wait},
		"the others have a leader":    {survey{runs("a", false), runs("b", true), runs("c", true)}, wait},
	} {
		v, now := voter{name: "a", group: voterNames[:3]}, time.Now()
		v, _ = step(v, survey{runs("a", false)}, now.Add(-time.Hour)) // a long partition
		var a action
		for waited := time.Duration(0); waited <= deadlockWait; waited += beatEvery {
			if v, a = step(v, c.survey, now.Add(waited)); a.verb != wait && waited < deadlockWait {
				t.Errorf("%s: it left after %v", name, waited)
			}
		}
		if a.verb != c.want {
			t.Errorf("%s: %+v", name, a)
		}
	}
}

// silent is a connection of which a firewall has lost track, once lost is closed.
type silent struct {
	net.Conn
	lost chan struct{}
}

func (c silent) Write(b []byte) (int, error) {
	select {
	case <-c.lost:
		return len(b), nil
	default:
		return c.Conn.Write(b)
	}
}

func TestASilentConnectionToEtcdIsReplaced(t *testing.T) {
	t.Parallel()
	g := newGroup(t, "a")
	g.start("a")
	lost, first := make(chan struct{}), true
	conn := must(connect(func(ctx context.Context, _ string) (net.Conn, error) {
		conn, err := g.node("a").node.dialEtcd(ctx, g.voters[0])
		if err == nil && first {
			conn, first = silent{conn, lost}, false
		}
		return conn, err
	}))
	defer conn.Close()
	answers := func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := readPage(ctx, conn, &pb.RangeRequest{Key: []byte("k")})
		return err == nil
	}
	eventually(t, "etcd answers", answers)
	close(lost)
	eventually(t, "etcd answers again", answers)
}

func TestAVoterThatRaftCannotReachShowsAsLeaderless(t *testing.T) {
	g := three(t)
	name := g.leaderFirst()[1]
	etcd := g.server(name).etcd.Server
	etcd.PauseSending()
	eventually(t, "it shows", func() bool { return g.node("d").Leaderless(name) })
	etcd.ResumeSending()
	eventually(t, "it is a spare again", func() bool { return !g.node("d").Leaderless(name) })
}
