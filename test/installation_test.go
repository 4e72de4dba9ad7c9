package test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tracefold/internal/node/config"
	"tracefold/internal/span"
	"tracefold/internal/span/exact/exacttest"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/cluster"
)

// Each group has one node, so no other node can contradict the folder that it is given.
func TestAnotherInstallationsFoldersAreRefused(t *testing.T) {
	testenv.Long(t)
	layout := cluster.Local{Regions: 1, Edges: 1, Centers: 1, Settings: config.Node{Window: window, Grace: grace}}
	s, other := up(t, layout), start(t, layout)
	sent := period{time.Now().Unix(), time.Now().Unix() + 1}
	other.ingest(exacttest.Request("elsewhere", exacttest.Span{Trace: span.TraceID{1}, ID: 1, Name: "op", End: time.Unix(sent.From, 0)}))
	other.awaitApplied(sent)
	other.kill(other.Nodes...)

	for _, c := range []struct {
		own, theirs cluster.Process
		folders     []string
	}{
		{s.centers()[0], other.centers()[0], []string{"store", "coord", "."}},
		{s.edges()[0], other.edges()[0], []string{"store", "segments", "ring", "."}},
	} {
		s.kill(c.own)
		for _, folder := range c.folders {
			s.must(os.RemoveAll(c.own.DataDir))
			s.must(os.CopyFS(filepath.Join(c.own.DataDir, folder), os.DirFS(filepath.Join(c.theirs.DataDir, folder))))
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			out, err := exec.CommandContext(ctx, c.own.Command[0], c.own.Command[1:]...).CombinedOutput()
			if cancel(); err == nil || !strings.Contains(string(out), "another installation") {
				t.Fatalf("%s with the other's %s: %v\n%s", c.own.Name, folder, err, out)
			}
		}
	}

	// The refusal says how to take the data over on purpose.
	center := s.centers()[0]
	s.must(config.Set(configPath(center), "installation", other.config(other.centers()[0]).Installation))
	s.restart(center)
	if got := s.rows("operations", sent, "service", "count"); got != "operations elsewhere 1\n" {
		t.Errorf("the center has %q", got)
	}
}
