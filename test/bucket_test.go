package test

import (
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tracefold/internal/center/bucket/buckettest"
	"tracefold/internal/center/ledger"
	"tracefold/internal/node/config"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/check"
	"tracefold/internal/tools/cluster"
	"tracefold/internal/tools/load"
	"tracefold/internal/tools/workload"
	"tracefold/test/routes"
)

// The nodes inherit these, and only one with a bucket reads them. A test that set them itself could not run beside the others.
func init() {
	for name, value := range map[string]string{"AWS_ACCESS_KEY_ID": buckettest.ID, "AWS_SECRET_ACCESS_KEY": buckettest.Secret, "AWS_SESSION_TOKEN": "", "AWS_REGION": buckettest.Region} {
		if err := os.Setenv(name, value); err != nil {
			panic(err)
		}
	}
}

// awaitCopied returns once the bucket has all that the center has now.
func (s *system) awaitCopied() {
	now := time.Now()
	s.await("the bucket has a new snapshot", func() bool {
		var answer struct{ Bucket ledger.BucketStatus }
		s.get("/tracefold/v1/bucket", &answer)
		return answer.Bucket.CopiedAt.After(now)
	})
}

const bucketMetric = "tracefold_center_bucket_snapshot_seconds"

func TestACenterIsRebuiltFromSeaweedFS(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const word, credential = "amethyst", "hunter2hunter2"
	server, weed := buckettest.Start(t)
	s := start(t, cluster.Local{Regions: 1, Edges: 1, Centers: 3, Settings: config.Node{Window: window, Grace: grace, Dimensions: []string{"tenant"}, Bucket: server + "/history"}})
	status := func(text string) func() bool {
		return func() bool { return strings.Contains(s.run("status", "--center", s.center), text) }
	}
	showing := func(word string, requests ...routes.Request) []routes.Request {
		return routes.Showing(t, http.DefaultClient, s.center, word, requests)
	}
	// deliver sends some load, requires every promise to hold for it, and returns its window.
	deliver := func() period {
		time.Sleep(time.Until(time.Now().Truncate(window).Add(window))) // so that it has that to itself
		from := time.Now().Truncate(window)
		s.records = nil
		s.send(load.Config{Duration: window, Workload: workload.Config{Seed: 7, SpansPerSecond: 1000, Regions: 1, Services: workload.SmallServices}})
		s.check(check.Config{})
		return period{from.Unix(), from.Add(window).Unix()}
	}

	s.awaitCopied()
	s.await("a center node serves the metric of the bucket's alert", func() bool {
		return slices.ContainsFunc(s.centers(), func(n cluster.Process) bool {
			return strings.Contains(fetch(t, "http://"+n.HTTP+"/metrics"), "\n"+bucketMetric+" ")
		})
	})
	s.must(weed.Signal(syscall.SIGSTOP))
	loaded := deliver()
	planted := time.Now()
	s.plant(word, credential)
	s.awaitWindows(planted.Add(window))
	s.await("status says that the bucket does not answer", status("did not answer in time"))
	s.must(weed.Signal(syscall.SIGCONT))

	export := routes.Get("/tracefold/v1/export?service=shop")
	if len(showing(word, export)) == 0 {
		t.Error("the value does not show before the drop")
	}
	edge := s.edges()[0]
	s.must(config.Set(configPath(edge), "drop_keys", []string{"email", "tenant", "service.version"}))
	s.must(config.Set(configPath(edge), "dimensions", []string{}))
	s.kill(edge)
	s.restart(edge)
	s.await("the center knows the keys", func() bool { return len(showing(word, export)) == 0 })
	want := s.answers(loaded)
	s.awaitCopied()

	s.link("r1", "cut") // so that the center has nothing but the bucket
	s.kill(s.centers()...)
	s.wipe(s.centers()...)
	s.restart(s.centers()...)
	if got := s.answers(loaded); got != want || !strings.Contains(got, "operations ") {
		t.Errorf("the rebuilt center answers\n%.2000s\nwant\n%.2000s", got, want)
	}
	subject := routes.Subject{
		Service: "shop", Operation: "GET", Keys: []string{"email", "tenant"}, Dimensions: []string{"tenant"}, Trace: span.TraceID{0xab}.String(), From: planted.Unix() - 60, To: planted.Unix() + 600,
	}
	all := slices.DeleteFunc(subject.Requests(), func(r routes.Request) bool {
		return strings.Contains(r.Route, "/real") || strings.Contains(r.Route, "intake") // they would wait for the region
	})
	for _, secret := range []string{word, credential, buckettest.Secret} {
		if leaks := showing(secret, all...); len(leaks) > 0 {
			t.Errorf("%s is shown by %q", secret, leaks)
		}
	}
	if len(showing("shop", export)) == 0 {
		t.Error("the spans are gone too")
	}

	s.link("r1", "heal")
	other := cluster.Local{Dir: t.TempDir(), Binary: binary, Regions: 1, Edges: 1, Centers: 1, Settings: config.Node{Window: window, Grace: grace, LinkRate: config.DefaultLinkRate, Bucket: server + "/history"}}
	if running, err := other.Up(t.Context()); err == nil {
		running.Stop()
		t.Error("another installation has started from the bucket")
	} else if !strings.Contains(err.Error(), "the history of another installation") {
		t.Error(err)
	}
	s.awaitWindows(time.Now())
	s.awaitCopied()
	if got := s.answers(loaded); got != want || status("failing")() {
		t.Errorf("once its region is back, the center answers\n%.2000s\nand its status is\n%s", got, s.run("status", "--center", s.center))
	}
}
