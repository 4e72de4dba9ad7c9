package test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/notify/notifytest"
	"tracefold/internal/testenv"
)

// The parts of the guide that each test follows, in a reader's order.
var (
	guideToSenders = []string{"send.md#Settings for every SDK", "send.md#Go", "send.md#Node", "send.md#Python", "send.md#Java",
		"send.md#Through a Collector", "send.md#See that it arrived"}
	guideToTheDemo = slices.Concat([]string{"try.md", "send.md#To the demo"}, guideToSenders, []string{"find-a-cause.md", "grafana.md"})
	guideToHosts   = slices.Concat([]string{"try.md#Install", "deploy.md", "send.md#To a real region"}, guideToSenders,
		[]string{"operate.md", "runbooks.md", "upgrade.md"})
	guideToKubernetes = []string{"try.md#Install", "kubernetes.md"}
	guideToAlerting   = []string{"try.md#Install", "alerting.md"}
)

func TestTheGuideOnTheDemo(t *testing.T) {
	if r := newGuideReader(t, guideToTheDemo); r != nil {
		r.mustRun("ip link set lo up")
		r.follow()
		for _, service := range []string{"shop-go", "shop-node", "shop-python", "shop-java"} { // each recipe gives its profiles the version
			r.run(codeBlock{page: service, kind: "sh", prints: regexp.MustCompile(`of [\d.]*[1-9][\d.]*[a-z]+ total`),
				text: `go tool pprof -top -nodecount 1 "$CENTER/tracefold/v1/profile?version=$SERVICE_VERSION&service=` + service + `"`})
		}
	}
}

func TestTheGuideOnAlerting(t *testing.T) {
	if r := newGuideReader(t, guideToAlerting); r != nil {
		r.mustRun("unset -f tracefold") // in a lighter demo, the canary takes minutes to stand out
		r.mustRun(fmt.Sprintf(`ip link set lo up; prometheus-alertmanager() { unshare -m sh -c '%s' %s "$@"; }`,
			notifytest.WithTemplates, testenv.Program(t, "prometheus-alertmanager")))
		r.follow()
	}
}

func TestTheGuideOnHosts(t *testing.T) {
	if r := newGuideReader(t, guideToHosts); r != nil {
		r.mustRun("ip link set lo up; make-hosts")
		r.follow()
	}
}

func TestTheGuideOnKubernetes(t *testing.T) {
	needKubernetes(t)
	if r := newGuideReader(t, guideToKubernetes); r != nil {
		k := startKubernetes(t)
		k.publish("center.tracefold.svc", hubIP)
		k.forward(hubIP+":7403", "center", "7403")
		r.env = append(r.env, "KUBECONFIG="+k.path("kubeconfig"), "KUBECACHEDIR="+r.dir, "HELM_CACHE_HOME="+r.dir)
		r.follow()
		k.awaitPods("center", 3)
		k.awaitPods("oslo", 4)
	}
}

// guideReader types the guide's commands. Each block has a shell of its own, which inherits the functions and the
// exported variables of the last. The guide uses fixed ports and leaves programs running, so the test has its own network and processes.
type guideReader struct {
	t      *testing.T
	dir    string // stands in for the root of a clone
	env    []string
	blocks []codeBlock
}

// newGuideReader returns nil in the outer test, once that has run the test again in its own network.
func newGuideReader(t *testing.T, parts []string) *guideReader {
	testenv.Long(t)
	for _, program := range []string{"curl", "jq", "npm", "java", "python-with-opentelemetry", "py-spy", "otelcol", "prometheus", "promtool", "kubectl"} {
		testenv.Program(t, program)
	}
	checkout, err := filepath.Abs("..")
	if err != nil {
		t.Fatal(err)
	}
	r := &guideReader{t: t, dir: os.Getenv("GUIDE_DIR")}
	outer := r.dir == ""
	if outer { // which deletes the directory only after every program has ended
		r.dir = t.TempDir()
	}
	r.env = append(os.Environ(), "CHECKOUT="+checkout, "HOSTS="+r.dir+"/hosts", "GOBIN="+r.dir+"/bin", "TMPDIR="+r.dir, "PPROF_TMPDIR="+r.dir,
		"PATH="+r.dir+"/bin:"+checkout+"/test/testdata/guide:"+os.Getenv("PATH"))
	all := guideBlocks(t)
	for _, part := range parts {
		found := slices.DeleteFunc(slices.Clone(all), func(b codeBlock) bool { return !b.in(part) })
		if r.blocks = append(r.blocks, found...); len(found) == 0 {
			t.Fatalf("the guide has no commands in %s", part)
		}
	}
	if !outer {
		t.Cleanup(r.showLogs)
		return r
	}
	r.mustRun(`cp -r "$CHECKOUT"/{deploy,examples} . && mkdir bin && source "$CHECKOUT/test/testdata/guide/shell.sh"
		ln -s "$(which otelcol)" bin/otelcol-contrib && ln -s "$(which python-with-opentelemetry)" bin/python3`)
	for _, b := range r.blocks {
		if b.kind == "sh download" {
			r.run(b)
		}
	}
	inOwnNetwork(t, "GUIDE_DIR="+r.dir)
	return nil
}

func (r *guideReader) follow() {
	const ask = `curl -sSG --data-urlencode %s@- http://127.0.0.1:7400/%s <<'END'` + "\n%sEND\n"
	for _, b := range r.blocks {
		switch b.kind {
		case "promql":
			b.text, b.prints = fmt.Sprintf(ask, "query", "api/v1/query", b.text), regexp.MustCompile(`"value":\[[\d.]+,"[\d.]*[1-9]`)
		case "traceql":
			b.text, b.prints = fmt.Sprintf(ask, "q", "tempo/api/search", b.text), regexp.MustCompile(`"traceID"`)
		case "sh", "sh background":
		default:
			continue
		}
		began := time.Now()
		r.run(b)
		r.t.Logf("%v took %.1f s", b, time.Since(began).Seconds())
	}
}

func (r *guideReader) mustRun(script string) {
	r.run(codeBlock{page: "setup", kind: "sh", text: script})
}

// run returns once a block has succeeded, and has printed what the guide says that it does.
func (r *guideReader) run(b codeBlock) {
	limit, cancel := context.WithTimeout(r.t.Context(), 10*time.Minute)
	defer cancel()
	log := filepath.Join(r.dir, fmt.Sprintf("%s-%03d.log", b.page, b.line))
	background := b.kind == "sh background"
	if background {
		b.text = "{ " + b.text + "} &"
	}
	for err := r.shell(limit, b.text, log); ; {
		printed := readText(r.t, log)
		if err == nil && (b.prints == nil || b.prints.MatchString(printed)) {
			return
		}
		if b.prints == nil || !clock.Sleep(limit, time.Second) {
			r.t.Fatalf("%v:\n%s\nThe error is %v, and the output should match %v. It is:\n%s", b, b.text, err, b.prints, printed)
		}
		if !background {
			err = r.shell(limit, b.text, log)
		}
	}
}

// shell writes to a file, since a pipe would stay open for as long as the programs that the script leaves running.
func (r *guideReader) shell(ctx context.Context, script, log string) error {
	out, err := os.Create(log)
	if err != nil {
		return err
	}
	defer out.Close()
	cmd := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c",
		"touch shell.state; source ./shell.state; trap '{ declare -px; declare -f; } >shell.state' EXIT\n"+script)
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = r.dir, r.env, out, out
	return cmd.Run()
}

func (r *guideReader) showLogs() {
	if !r.t.Failed() {
		return
	}
	for _, pattern := range []string{"*.log", "*/*.log", "hosts/*/var/unit.log"} {
		logs, _ := filepath.Glob(filepath.Join(r.dir, pattern)) // the patterns are sound
		for _, path := range logs {
			if log := readText(r.t, path); log != "" {
				r.t.Logf("%s ends:\n%s", path[len(r.dir)+1:], log[max(0, len(log)-1500):])
			}
		}
	}
}
