package test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"tracefold/internal/tools/cluster"
)

// Nothing restarts the node here: it must come back by itself, in the same process.
func TestARunningVoterOutlivesDamageToThePagesOfItsKeys(t *testing.T) {
	s := up(t, cluster.Local{Regions: 1, Edges: 1, Centers: 3})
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
