package test

import (
	"bytes"
	"flag"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"tracefold/internal/tools/check"
	"tracefold/internal/tools/cluster"
	"tracefold/internal/tools/load"
	"tracefold/internal/tools/workload"
	"tracefold/test/audit"
)

var (
	allRoles  = flag.Bool("all-roles", false, "run TestARolesHolderFails, which takes root and a network of its own")
	roleFault = flag.Duration("role-fault", 40*time.Second, "how long it sends while the fault lasts")
)

// role is a job that one node of a group does for all.
type role struct {
	name   string
	group  func(*system) []cluster.Process
	holder func(*system, []cluster.Process) cluster.Process
	needs  func(*system, cluster.Process) string // the address of another node that the holder must reach
	beyond func(*system) []string                // or those outside its group
}

var roles = []role{
	{name: "leader", group: (*system).edges, holder: lastToTake("leader"), needs: (*system).peerAddress},
	{name: "shipper", group: (*system).edges, holder: lastToTake("shipper"), beyond: func(s *system) []string { return s.config(s.edges()[0]).Centers }},
	{name: "keeper", group: (*system).centers, holder: lastToTake("ledger"), needs: (*system).peerAddress},
	{name: "etcd-of-the-region", group: (*system).edges, holder: (*system).etcdLeader, needs: (*system).raftAddress},
	{name: "etcd-of-the-center", group: (*system).centers, holder: (*system).etcdLeader, needs: (*system).raftAddress},
}

// A fault readies a stopped node, and returns how to start it and how to strike it.
type fault func(s *system, n cluster.Process, r role) (ready cluster.Process, strike func() (lift func()))

var roleFaults = map[string]fault{"hung-disk": hungDisk, "full-disk": fullDisk, "blocked-log": blockedLog, "cut": cutOff}

// TestARolesHolderFails gives the holder of each role each fault. While that lasts, data must arrive within three minutes and
// be exact, with its cut calls joined, which is the keeper's work. Then the node must come back.
func TestARolesHolderFails(t *testing.T) {
	if !*allRoles {
		t.Skip("give -all-roles")
	}
	t.Parallel()
	for _, r := range roles {
		for name, f := range roleFaults {
			t.Run(r.name+","+name, func(t *testing.T) { failHolder(t, r, f) })
		}
	}
}

func failHolder(t *testing.T, r role, f fault) {
	s := up(t, cluster.Local{Regions: 1, Edges: 3, Centers: 3})
	group, strikes := r.group(s), map[string]func() func(){}
	ready := slices.Clone(s.Nodes)
	s.kill(s.Nodes...)
	s.wipe(s.Nodes...) // to move their files would count as a restore
	for i, n := range ready {
		if slices.ContainsFunc(group, func(member cluster.Process) bool { return member.Name == n.Name }) {
			s.must(os.Mkdir(n.DataDir, 0o700))
			ready[i], strikes[n.Name] = f(s, n, r)
		}
	}
	s.restart(ready...)
	a := s.startAudit(audit.Config{})
	s.trafficArrives(settle)

	holder := r.holder(s, group)
	s.center = "http://" + slices.DeleteFunc(s.centers(), func(n cluster.Process) bool { return n.Name == holder.Name })[0].HTTP
	t.Log(time.Now().UTC().Format(time.TimeOnly), "the fault begins on", holder.Name)
	func() {
		defer strikes[holder.Name]()()
		s.send(load.Config{Duration: *roleFault, Workload: workload.Config{
			Seed: 7, Variant: workload.Messy, SpansPerSecond: 500, Regions: 1, Services: workload.SmallServices,
		}})
		s.check(check.Config{OtherSenders: true, Wait: 3 * time.Minute})
		t.Log(time.Now().UTC().Format(time.TimeOnly), "the fault ends, and the holder is", r.holder(s, group).Name)
	}()
	s.must(s.AwaitReady(t.Context(), holder))
	trafficFlows(window)
	s.finishAudit(a)
}

// lastToTake finds a role's holder by the nodes' logs, whose lines begin with the time.
func lastToTake(name string) func(*system, []cluster.Process) cluster.Process {
	took := regexp.MustCompile(`.* Took a role role=` + name + `\n`)
	return func(s *system, group []cluster.Process) (holder cluster.Process) {
		var last []byte
		for _, n := range group {
			log, _ := os.ReadFile(n.Log)
			if lines := took.FindAll(log, -1); len(lines) > 0 && bytes.Compare(lines[len(lines)-1], last) > 0 {
				holder, last = n, lines[len(lines)-1]
			}
		}
		if last == nil {
			s.t.Fatal("no node took the role ", name)
		}
		return holder
	}
}

func (s *system) etcdLeader(group []cluster.Process) (holder cluster.Process) {
	eventually(s.t, "etcd has a leader", func() bool {
		return slices.ContainsFunc(group, func(n cluster.Process) bool {
			resp, err := (&http.Client{Timeout: 5 * time.Second}).Get("http://" + n.HTTP + "/metrics")
			if err != nil {
				return false
			}
			defer resp.Body.Close()
			text, _ := io.ReadAll(resp.Body)
			holder = n
			return bytes.Contains(text, []byte("\netcd_server_is_leader 1\n"))
		})
	})
	return holder
}

func (s *system) peerAddress(n cluster.Process) string { return s.config(n).Peer }

func (s *system) raftAddress(n cluster.Process) (address string) {
	for _, v := range s.config(n).Voters {
		if v.Name == n.Name {
			address = v.Raft
		}
	}
	return address
}
