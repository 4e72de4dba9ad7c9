package test

import (
	"bufio"
	"net"
	"os/exec"
	"testing"
	"time"

	"tracefold/internal/tools/cluster"
)

// eventually fails the test unless cond comes true, however busy the machine is.
func eventually(t *testing.T, what string, cond func() bool) {
	t.Helper()
	for end := time.Now().Add(3 * time.Minute); !cond(); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("still waiting until " + what)
		}
	}
}

func TestNodesDoNotOutliveAKilledClusterUp(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	cmd := exec.CommandContext(t.Context(), binary, "cluster", "up", "--dir", dir, "--edges", "1")
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	_, _ = bufio.NewReader(out).ReadString('\n') // it is ready, or the manifest is missing
	manifest, err := cluster.ReadManifest(dir)
	_ = cmd.Process.Kill()
	if _ = cmd.Wait(); err != nil {
		t.Fatal(err)
	}
	for _, n := range manifest.Nodes {
		eventually(t, n.Name+" stops", func() bool {
			conn, err := net.Dial("tcp", n.HTTP)
			if err == nil {
				conn.Close()
			}
			return err != nil
		})
	}
}
