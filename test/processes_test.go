package test

import (
	"bufio"
	"os/exec"
	"testing"

	"tracefold/internal/tools/cluster"
)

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
		eventually(t, n.Name+" stops", func() bool { return !listens(n.HTTP) })
	}
}
