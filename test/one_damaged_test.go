package test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/node/config"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/cluster"
	"tracefold/internal/tools/workload"
	"tracefold/test/audit"
)

var (
	damageSeeds = flag.String("damage-seeds", "43001", "the seeds of TestOneDamagedNode, such as 1,2")
	damageKinds = flag.Int("damage-kinds", 9, "how many kinds of file each seed damages")
)

// TestOneDamagedNode damages one edge of three and one center of three under load, in one kind of file after another.
// Then it kills another node of each group, so that the damaged ones must do their part again.
func TestOneDamagedNode(t *testing.T) {
	t.Parallel()
	testenv.Program(t, "strace")
	testenv.Program(t, "setpriv")
	other := anotherInstallation(t)
	for text := range strings.SplitSeq(*damageSeeds, ",") {
		seed, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			t.Fatal(err)
		}
		t.Run("seed="+text, func(t *testing.T) {
			s := upOnDisk(t, cluster.Local{Regions: 1, Edges: 3, Centers: 3})
			s.variant = workload.Messy
			stopAsking := s.askCenters()
			record := s.audited(audit.Config{}, func(*audit.Audit) {
				var groups sync.WaitGroup
				for i, group := range [][]cluster.Process{s.edges(), s.centers()} {
					groups.Go(func() { s.damageOneOf(group, rand.New(rand.NewPCG(seed, uint64(i))), other) })
				}
				groups.Wait()
			})
			requireService(t, "the center", stopAsking())
			requireService(t, "the region", acknowledgements(record))
			var answer struct{ Windows []struct{ Spans int64 } }
			s.get("/tracefold/v1/windows?service="+foreignService, &answer)
			if slices.ContainsFunc(answer.Windows, func(w struct{ Spans int64 }) bool { return w.Spans > 0 }) {
				t.Error("the center shows the other installation's spans")
			}
		})
	}
}

const foreignService = "elsewhere"

// anotherInstallation returns the data directory of each node of a stopped cluster, by its name. Its spool and segments hold data.
func anotherInstallation(t *testing.T) map[string]string {
	s := start(t, cluster.Local{Regions: 1, Edges: 3, Centers: 3, Settings: config.Node{Window: window, Grace: grace}})
	for i := range 25 {
		if i == 20 {
			s.link("r1", "cut")
		}
		resp, err := http.Post("http://"+s.edges()[i%3].HTTP+"/v1/traces", "application/json", strings.NewReader(fmt.Sprintf(
			`{"resourceSpans":[{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":%q}}]},"scopeSpans":[{"spans":[
			{"traceId":"%032x","spanId":"%016[2]x","name":"op","startTimeUnixNano":"%d","endTimeUnixNano":"%[3]d"}]}]}]}`, foreignService, i+1, time.Now().UnixNano())))
		if err != nil || resp.Body.Close() != nil || resp.StatusCode != http.StatusOK {
			t.Fatal(resp, err)
		}
		pace(time.Second)
	}
	s.awaitSpooled()
	s.kill(s.Nodes...)
	dirs := map[string]string{}
	for _, n := range s.Nodes {
		dirs[n.Name] = n.DataDir
	}
	return dirs
}

// victim is the node of a group that is damaged.
type victim struct {
	*system
	node       cluster.Process
	pid        int
	old, other string // copies of its data directory, and of another installation's
}

// troubled matches the log of a node that did not carry on.
var troubled = regexp.MustCompile(`.*(Leaving the group|must start again|the process ended).*`)

func (s *system) damageOneOf(group []cluster.Process, draw *rand.Rand, others map[string]string) {
	order := draw.Perm(3)
	v := &victim{system: s, node: group[order[0]], old: filepath.Join(s.t.TempDir(), "old"), other: others[group[order[1]].Name]}
	if draw.IntN(4) > 0 {
		v.other = others[v.node.Name]
	}
	// Root could otherwise read any file.
	if os.Geteuid() == 0 {
		v.node.Command = append([]string{"setpriv", "--bounding-set", "-dac_override,-dac_read_search"}, v.node.Command...)
	}
	s.kill(v.node)
	s.copyOver(v.old, v.node.DataDir)
	v.start()
	s.must(s.AwaitReady(s.t.Context(), v.node))

	kinds := kindsOfFile(v.node)
	for _, i := range draw.Perm(len(kinds))[:min(*damageKinds, len(kinds))] {
		cut := draw.IntN(2) == 0 && v.node.Region != ""
		if cut {
			s.link("r1", "cut") // so that the spool has files
		}
		betweenFaults(window + upTo(draw, window))
		ok := v.suffer(kinds[i], harms[draw.IntN(len(harms))], draw.IntN(2) == 0, rand.New(rand.NewPCG(draw.Uint64(), 0)))
		if cut {
			s.link("r1", "heal")
		}
		if !ok {
			return
		}
	}
	for _, i := range order[1:] {
		if log, _ := os.ReadFile(group[i].Log); troubled.Match(log) {
			s.t.Errorf("%s did not carry on: %s", group[i].Name, troubled.Find(log))
		}
	}
	betweenFaults(window)
	s.kill(group[order[1]])
	faultLasts(longestPause + window)
	s.restart(group[order[1]])
}

func (v *victim) start() {
	var err error
	v.pid, err = v.Start(v.node)
	v.must(err)
}

// suffer damages one kind of file, while the node runs or before it starts, and reports whether it is back in the end.
func (v *victim) suffer(kind, harm string, running bool, draw *rand.Rand) bool {
	before, _ := os.ReadFile(v.node.Log)
	if !running {
		v.killIfRunning(v.node)
	}
	path := filepath.Join(v.node.DataDir, kind)
	files := filesAt(path)
	if draw.IntN(2) == 0 { // or only some
		draw.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
		files = files[:(len(files)+2)/3]
	}
	what := fmt.Sprintf("%s | %s | %s | running=%v", v.node.Name, kind, harm, running)
	v.t.Log(time.Now().UTC().Format(time.TimeOnly), "damage:", what)
	for _, file := range files {
		switch harm {
		case flipped:
			v.unlessGone(flipBit(draw, file))
		case short:
			v.unlessGone(cutShort(draw, file))
		case missing:
			v.unlessGone(os.Remove(file))
		case forbidden:
			v.unlessGone(os.Chmod(file, 0))
		}
	}
	if from, ok := map[string]string{oldCopy: v.old, foreign: v.other}[harm]; ok {
		if draw.IntN(2) == 0 {
			_ = os.RemoveAll(path) // fails if the node adds a file meanwhile
		}
		v.copyOver(path, filepath.Join(from, kind))
	}
	if !running {
		v.start()
	}
	if harm == readErrors && len(files) > 0 {
		v.must(v.Signal(v.node, syscall.SIGSTOP)) // or it could start before strace does
		time.AfterFunc(time.Second, func() { _ = v.Signal(v.node, syscall.SIGCONT) })
		v.failReads(strconv.Itoa(v.pid), files)
	}
	if running { // much damage shows only at the next start
		faultLasts(window + upTo(draw, window))
		if !v.recovers(what, harm, len(before)) {
			return false
		}
		v.killIfRunning(v.node)
		v.start()
	}
	return v.recovers(what, harm, len(before))
}

// What a node says of the damage that only an operator can undo.
var needs = map[string]*regexp.Regexp{
	forbidden: regexp.MustCompile(`permission denied`),
	foreign:   regexp.MustCompile(`another installation|another authority|this is the disk of node`),
}

// recovers is the node's supervisor, and its operator: it does what the node asks for, if that has not mended itself.
func (v *victim) recovers(what, harm string, logged int) bool {
	outcome := "mended itself"
	for began, since := time.Now(), time.Now(); !answers(v.node); time.Sleep(time.Second) {
		log, _ := os.ReadFile(v.node.Log)
		if need := needs[harm]; need != nil && time.Since(since) > 2*window && need.Match(log[logged:]) {
			outcome, since, logged = "asked for help", time.Now(), len(log)
			if harm == foreign {
				v.killIfRunning(v.node)
				v.wipe(v.node)
			}
			v.permitAll()
		} else if time.Since(began) > 2*time.Minute {
			v.t.Errorf("%s: it neither mends itself nor says what it needs:\n%s", what, log[max(logged, len(log)-3000):])
			return false
		}
		if v.Signal(v.node, 0) != nil {
			v.start()
			outcome = strings.Replace(outcome, "mended itself", "ended, and mended at its next start", 1)
		}
	}
	v.t.Log(time.Now().UTC().Format(time.TimeOnly), "outcome:", what, "|", outcome)
	return true
}

func (v *victim) permitAll() {
	for _, file := range filesAt(v.node.DataDir) {
		v.unlessGone(os.Chmod(file, 0o600))
	}
}

func answers(n cluster.Process) bool {
	return (&bareSender{url: "http://" + n.HTTP, http: &http.Client{Timeout: 5 * time.Second}}).ready()
}

// longestPause is how long a group may not serve when one of its nodes fails.
const longestPause = 15 * time.Second

// askCenters asks each center for its windows and operations every second. stop returns when it began, when any answered both, and when it ended.
// The audit's polls would not do, as each can sit in an export, which may wait 20 s for a region's keys.
func (s *system) askCenters() (stop func() []time.Time) {
	ctx, cancel := context.WithCancel(s.t.Context())
	client, centers := &http.Client{Timeout: longestPause}, s.centers()
	answered := make([][]time.Time, len(centers))
	var asking sync.WaitGroup
	for i, n := range centers {
		fails := func(route string) bool {
			resp, err := client.Get("http://" + n.HTTP + "/tracefold/v1/" + route)
			return err != nil || resp.Body.Close() != nil || resp.StatusCode != http.StatusOK
		}
		asking.Go(func() {
			for clock.Sleep(ctx, time.Second) {
				if !fails("windows") && !fails("operations?service=auditor_front") {
					answered[i] = append(answered[i], time.Now())
				}
			}
		})
	}
	began := time.Now()
	return func() []time.Time {
		cancel()
		asking.Wait()
		return append(slices.Concat(answered...), began, time.Now())
	}
}

// acknowledgements returns when the region took the audit's requests, up to the last new one.
func acknowledgements(r *audit.Record) (times []time.Time) {
	for _, try := range r.Attempts {
		if try.Outcome == audit.Acked && try.End.Before(r.Items[len(r.Items)-1].Sent) {
			times = append(times, try.End)
		}
	}
	return times
}

// requireService fails a test in which a group did not serve for longer than longestPause.
func requireService(t *testing.T, group string, served []time.Time) {
	slices.SortFunc(served, time.Time.Compare)
	for i := 1; i < len(served); i++ {
		if pause := served[i].Sub(served[i-1]); pause > longestPause {
			t.Errorf("%s did not serve for %v from %s", group, pause.Round(time.Second), served[i-1].Format(time.TimeOnly))
		}
	}
}
