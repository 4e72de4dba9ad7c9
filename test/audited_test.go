package test

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"tracefold/internal/node/pki"
	"tracefold/internal/tools/check"
	"tracefold/internal/tools/cluster"
	"tracefold/internal/tools/load"
	"tracefold/internal/tools/workload"
	"tracefold/test/audit"
)

// settle is how long a fault or a load must last for the window in which it began to fall due meanwhile.
const settle = 2*window + grace

func (s *system) edges() []cluster.Process   { return s.Select(pki.Edge, "r1") }
func (s *system) centers() []cluster.Process { return s.Select(pki.Center, "") }

// audited runs faults under the independent audit, which judges every answer of every center meanwhile.
// Unless data may be lost, a light workload runs beside it, and is checked too.
func (s *system) audited(cfg audit.Config, faults func(*audit.Audit)) *audit.Record {
	a := s.startAudit(cfg)
	stopLoad := s.loadBeside()
	s.trafficArrives(settle)
	s.t.Log("the faults begin at", time.Now().UTC().Format(time.TimeOnly))
	faults(a)
	s.t.Log("the faults end at", time.Now().UTC().Format(time.TimeOnly))
	trafficFlows(2 * window)
	stopLoad()

	record, held := s.finishAudit(a)
	if held && !cfg.MayLose {
		s.check(check.Config{OtherSenders: true})
	}
	return record
}

func (s *system) startAudit(cfg audit.Config) *audit.Audit {
	cfg.Window, cfg.Grace, cfg.MaxError = window, grace, 0.011
	for _, n := range s.Select(pki.Edge, "") {
		cfg.Edges = append(cfg.Edges, audit.Edge{Region: n.Region, GRPC: n.OTLPGRPC, HTTP: n.HTTP})
	}
	for _, n := range s.centers() {
		cfg.Centers = append(cfg.Centers, n.HTTP)
	}
	a, err := audit.Start(cfg)
	if err != nil {
		s.t.Fatal(err)
	}
	return a
}

// finishAudit fails the test unless every promise held.
func (s *system) finishAudit(a *audit.Audit) (record *audit.Record, held bool) {
	ctx, cancel := context.WithTimeout(s.t.Context(), 3*time.Minute)
	defer cancel()
	record = a.Finish(ctx)
	violations := audit.Judge(record)
	if s.t.Log("\n", audit.Report(record, violations)); len(violations) > 0 {
		s.t.Error("the audit found a broken promise")
	}
	s.keep(record)
	return record, len(violations) == 0
}

// loadBeside sends a light workload until the returned function is called.
func (s *system) loadBeside() (stop func()) {
	cfg := load.Config{Regions: s.regions, Record: s.newRecord(), Workload: workload.Config{
		Seed: 7, Variant: s.variant, SpansPerSecond: 500, Regions: len(s.regions), Services: workload.SmallServices,
	}}
	ctx, cancel := context.WithCancel(s.t.Context())
	var wg sync.WaitGroup
	wg.Go(func() {
		if _, err := load.Run(ctx, cfg); !errors.Is(err, context.Canceled) {
			s.must(err)
		}
	})
	return func() { cancel(); wg.Wait() }
}

// keep saves the record and the nodes' logs where `go test -artifacts` leaves them.
func (s *system) keep(record *audit.Record) {
	text, err := json.Marshal(record)
	s.must(errors.Join(err, os.WriteFile(filepath.Join(s.t.ArtifactDir(), "record.json"), text, 0o600)))
	for _, n := range s.Nodes {
		log, err := os.ReadFile(n.Log)
		s.must(errors.Join(err, os.WriteFile(filepath.Join(s.t.ArtifactDir(), n.Name+".log"), log, 0o600)))
	}
}

func (s *system) killIfRunning(nodes ...cluster.Process) {
	for _, n := range nodes {
		if err := s.Signal(n, syscall.SIGKILL); !errors.Is(err, os.ErrProcessDone) {
			s.must(err)
		}
	}
}

// wipe empties the disks of stopped nodes.
func (s *system) wipe(nodes ...cluster.Process) {
	for _, n := range nodes {
		s.must(os.RemoveAll(n.DataDir))
	}
}

// backUp copies the disks of stopped nodes. The result puts the copies back.
func (s *system) backUp(nodes ...cluster.Process) (restore func()) {
	dir := s.dirBesideData()
	for _, n := range nodes {
		s.must(os.CopyFS(filepath.Join(dir, n.Name), os.DirFS(n.DataDir)))
	}
	return func() {
		s.wipe(nodes...)
		for _, n := range nodes {
			s.must(os.Rename(filepath.Join(dir, n.Name), n.DataDir))
		}
	}
}

// finalWindows returns the windows as the last center listed them after the faults.
func finalWindows(r *audit.Record) []audit.Window { return r.Polls[len(r.Polls)-1].Windows }

// requireLoss fails a test whose faults lost nothing, since it then tested nothing.
func requireLoss(t *testing.T, r *audit.Record) {
	whole := *r
	if whole.Destroyed = nil; len(audit.Judge(&whole)) == 0 {
		t.Error("all that was acknowledged counts")
	}
}
