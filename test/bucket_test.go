package test

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"tracefold/internal/center/bucket/buckettest"
	"tracefold/internal/node/config"
	"tracefold/internal/span"
	"tracefold/internal/span/exact/exacttest"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/cluster"
)

func TestACenterIsRebuiltFromSeaweedFS(t *testing.T) {
	testenv.Long(t)
	server, weed := buckettest.Start(t)
	t.Setenv("AWS_ACCESS_KEY_ID", buckettest.Keys.ID)
	t.Setenv("AWS_SECRET_ACCESS_KEY", buckettest.Keys.Secret)
	t.Setenv("AWS_SESSION_TOKEN", "")
	s := start(t, cluster.Local{Regions: 1, Edges: 1, Centers: 1, Settings: config.Node{Window: window, Grace: grace, Bucket: server + "/history"}})
	send := func(id byte) period {
		now := time.Now()
		s.ingest(exacttest.Request("shop", exacttest.Span{Trace: span.TraceID{id}, ID: 1, Name: "buy", End: now}))
		p := period{now.Unix(), now.Unix() + 1}
		s.awaitApplied(p)
		return p
	}
	first := send(1)
	s.must(weed.Signal(syscall.SIGSTOP)) // windows are applied all the same
	all := period{first.From, send(2).To}
	s.must(weed.Signal(syscall.SIGCONT))
	want, applied := s.answers(all), time.Now().Unix()
	if !strings.Contains(want, "operations shop buy 2 ") {
		t.Fatalf("before the loss:\n%s", want)
	}
	eventually(t, "the bucket has a snapshot of those windows", func() bool {
		_, value, _ := strings.Cut(fetch(t, s.center+"/metrics"), "\ntracefold_center_bucket_snapshot_seconds ")
		var seconds float64
		_, _ = fmt.Sscan(value, &seconds) // or it stays 0
		return int64(seconds) > applied
	})

	s.kill(s.centers()[0])
	s.must(os.RemoveAll(s.centers()[0].DataDir))
	s.restart(s.centers()...)
	send(3)
	if got := s.answers(all); got != want {
		t.Errorf("the rebuilt center has\n%s\nand not\n%s", got, want)
	}
}
