package test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"tracefold/internal/testenv"
	"tracefold/internal/tools/cluster"
	"tracefold/test/audit"
)

// Nothing restarts the node here: it must come back by itself, in the same process.
func TestARunningVoterOutlivesDamageToThePagesOfItsKeys(t *testing.T) {
	s := upOnDisk(t, cluster.Local{Regions: 1, Edges: 1, Centers: 3})
	n := s.centers()[0]
	s.awaitLog(s.edges()[0], "Committed a window")
	db, err := os.OpenFile(filepath.Join(n.DataDir, "coord/etcd/member/snap/db"), os.O_RDWR, 0)
	s.must(err)
	defer db.Close()
	size := os.Getpagesize()
	eventually(t, "it starts again", func() bool {
		content, err := io.ReadAll(io.NewSectionReader(db, 0, 1<<30))
		s.must(err)
		for at := 0; at+size <= len(content); at += size {
			if bytes.Contains(content[at:at+size], []byte("ledger/region/")) {
				_, err := db.WriteAt([]byte{1}, int64(at+7)) // a page begins with its number
				s.must(err)
			}
		}
		log, _ := os.ReadFile(n.Log)
		if bytes.Contains(log, []byte("the process ended")) {
			t.Fatal("it crashed")
		}
		return bytes.Contains(log, []byte("must start again"))
	})
	s.must(s.AwaitReady(t.Context(), n))
}

// etcd also reads its root page in a goroutine whose panics nothing can catch, so this damage can end the process.
// The test is its supervisor. The audit asks every center all along, and fails on any wrong answer.
func TestAVoterWithADamagedRootPageRejoinsAndAnswersRight(t *testing.T) {
	testenv.Long(t)
	s := upOnDisk(t, cluster.Local{Regions: 1, Edges: 3, Centers: 3})
	s.audited(audit.Config{}, func(*audit.Audit) {
		s.trafficArrives(grace + 2*window)
		for _, group := range [][]cluster.Process{s.edges(), s.centers()} {
			n := group[0]
			if s.damageEveryPage(n); n.Region == "" {
				s.killIfRunning(n) // under load a write mostly comes first, and the node restarts in place
			}
			eventually(t, n.Name+" has joined again", func() bool {
				log, _ := os.ReadFile(n.Log)
				if s.Signal(n, 0) != nil {
					t.Log(n.Name, "has ended")
					_, err := s.Start(n)
					s.must(err)
				}
				return bytes.Count(log, []byte("Joined the group")) > 1
			})
			s.must(s.AwaitReady(t.Context(), n))
			s.kill(group[1]) // so that the group needs the damaged one's vote
			faultLasts(2 * window)
			s.restart(group[1])
		}
	})
}

// damageEveryPage changes the number with which each page of a running voter's database begins, but for the two that point to the root.
func (s *system) damageEveryPage(n cluster.Process) {
	db, err := os.OpenFile(filepath.Join(n.DataDir, "coord/etcd/member/snap/db"), os.O_RDWR, 0)
	s.must(err)
	defer db.Close()
	info, err := db.Stat()
	s.must(err)
	for size, at := int64(os.Getpagesize()), 2*int64(os.Getpagesize()); at < info.Size(); at += size {
		_, err := db.WriteAt([]byte{1}, at+7)
		s.must(err)
	}
}
