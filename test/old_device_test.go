package test

import (
	"flag"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"tracefold/internal/tools/cluster"
	"tracefold/test/audit"
)

var oldDevice = flag.Bool("old-device", false, "run the test of a voter whose device goes back")

// snapshot is backUp for a whole device. A node knows a copy by the inode of its state, so that inode is kept too.
func (s *system) snapshot(n cluster.Process) (restore func()) {
	state, link := filepath.Join(n.DataDir, "coord", "state"), filepath.Join(s.dirBesideData(), "state")
	restoreFiles := s.backUp(n)
	s.must(os.Link(state, link))
	return func() {
		restoreFiles()
		content, err := os.ReadFile(state)
		s.must(err)
		s.must(os.WriteFile(link, content, 0o600))
		s.must(os.Rename(link, state))
	}
}

// Nothing tells the first two voters that they lack anything, so they start. The audit is told of nothing destroyed, and so wants every span.
func TestSpansThatOnlyTheThirdVoterHasCountAfterADeviceWentBack(t *testing.T) {
	if !*oldDevice {
		t.Skip("give -old-device")
	}
	for _, link := range []string{"heal", "cut"} {
		t.Run(link, func(t *testing.T) {
			s := upOnDisk(t, cluster.Local{Regions: 1, Edges: 3, Centers: 1})
			lagging, old, intact := s.edges()[0], s.edges()[1], s.edges()[2]
			s.audited(mayLose, func(*audit.Audit) {
				s.link("r1", link)
				s.kill(lagging)
				s.awaitDown(lagging)
				s.must(s.Signal(old, syscall.SIGSTOP))
				restore := s.snapshot(old)
				s.must(s.Signal(old, syscall.SIGCONT))
				s.awaitCommitted(time.Now())
				s.kill(old, intact)
				restore()
				s.restart(lagging, old)
				s.link("r1", "heal")
				s.awaitCommitted(time.Now())
				s.restart(intact)
			})
			if _, err := os.Stat(filepath.Join(intact.DataDir, "kept")); err != nil {
				t.Error("the third voter had nothing that the others lacked:", err)
			}
		})
	}
}
