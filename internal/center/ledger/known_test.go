package ledger

import (
	"fmt"
	"testing"
	"time"

	"tracefold/internal/node/config"
	"tracefold/internal/node/pki"
	"tracefold/internal/testenv"
)

func TestHistoryThatTheRecordsCannotHoldIsRefused(t *testing.T) {
	testenv.KnownBug(t, "A12", `is accepted, and the records hold at most`)
	n := config.Node{
		Role: pki.Center, Name: "c", DataDir: "data", Peer: "localhost:1", HTTP: "localhost:2", Link: "localhost:3", Window: time.Minute,
		Voters: []config.Voter{{Name: "c", Peer: "localhost:1", Raft: "localhost:4"}}, TLS: config.TLS{CA: "ca", Cert: "cert", Key: "key"},
	}
	for i := range 12 {
		n.Regions = append(n.Regions, fmt.Sprint("r", i))
	}
	if err := n.Check(); err != nil {
		t.Fatal(err)
	}
	n.RetainSums = 30 * 24 * time.Hour
	if held := ledgerBytes / recordBytes / time.Duration(len(n.Regions)) * n.Window; held < n.RetainSums && n.Check() == nil {
		t.Errorf("a retain_sums of %v is accepted, and the records hold at most %v", n.RetainSums, held)
	}
}
