package test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/edge"
	"tracefold/internal/link"
	"tracefold/internal/node/access"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/check"
	"tracefold/internal/tools/cluster"
	"tracefold/internal/tools/load"
	"tracefold/internal/tools/workload"
)

// helm lints the chart with some values, and installs or upgrades a release with them.
func (k *kube) helm(release string, replicas int, values ...string) {
	values = append([]string{fmt.Sprint("replicas=", replicas), "image=tracefold:test", "centers={center.tracefold.svc:7403}", "env[0].name=GOMAXPROCS",
		fmt.Sprintf("config.window=%s,config.grace=%s,config.memory_bytes=1GiB,config.disk_bytes=4GiB", window, grace)}, values...)
	common := []string{"../deploy/chart", "--kubeconfig", k.path("kubeconfig"), "-n", "tracefold", "--set", strings.Join(values, ","), "--set-string", "env[0].value=2"}
	k.run(append([]string{"helm", "lint", "--strict"}, common...)...)
	k.run(append([]string{"env", "HELM_CACHE_HOME=" + k.dir, "KUBECACHEDIR=" + k.dir, "helm", "upgrade", "--install", release}, common...)...)
}

func (k *kube) awaitPods(release string, replicas int) {
	k.until(fmt.Sprintf("%s has %d ready pods and no others", release, replicas), func() bool {
		others := slices.DeleteFunc(k.pods(), func(p pod) bool { return !strings.HasPrefix(p.Metadata.Name, release) })
		return len(k.readyPods(release)) == replicas && len(others) == replicas
	})
}

// secret is kubectl create secret generic NAME --from-file=DIR.
func (k *kube) secret(name, dir string) {
	files, _ := filepath.Glob(filepath.Join(dir, "*"))
	data := map[string][]byte{}
	for _, file := range files {
		data[filepath.Base(file)] = []byte(k.run("cat", file))
	}
	body, err := json.Marshal(map[string]any{"metadata": map[string]string{"name": name}, "data": data})
	k.must(err)
	k.must(k.call("POST", coreAPI+"secrets", string(body), nil))
}

// certify stands in for cert-manager. It issues just what a Certificate asks for, from an intermediate of a new authority.
// Everyone then trusts both that and init's.
func (k *kube) certify(name string) {
	var c struct {
		Spec struct {
			SecretName, CommonName string
			DNSNames, Usages       []string
			Subject                struct{ OrganizationalUnits, Localities []string }
		}
	}
	k.must(k.call("GET", "/apis/cert-manager.io/v1/namespaces/tracefold/certificates/"+name, "", &c))
	s := c.Spec
	k.run("sh", "-ec", `mkdir "$0/issued"; cd "$0/issued"
		issue() { openssl req -x509 -config /dev/null -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes "$@"; }
		issue -subj /CN=root -addext basicConstraints=critical,CA:true -keyout ../root.key -out ../root.crt
		cat ../root.crt ../site/authority/ca.crt | tee ca.crt ../site/center-1/ca.crt ../site/clients/ca.crt
		issue -CA ../root.crt -CAkey ../root.key -subj /CN=issuer -addext basicConstraints=critical,CA:true -keyout ../issuer.key -out ../issuer.crt
		issue -CA ../issuer.crt -CAkey ../issuer.key -subj "$1" -addext "subjectAltName=DNS:$2" -addext "extendedKeyUsage=$3" -keyout tls.key -out tls.crt
		cat ../issuer.crt >>tls.crt`, k.dir, "/CN="+s.CommonName+"/OU="+s.Subject.OrganizationalUnits[0]+"/L="+s.Subject.Localities[0],
		strings.Join(s.DNSNames, ",DNS:"), strings.ReplaceAll(strings.Join(s.Usages[1:], ","), " auth", "Auth"))
	k.secret(s.SecretName, k.path("issued"))
}

const certificateDefinition = `{"metadata": {"name": "certificates.cert-manager.io"}, "spec": {"group": "cert-manager.io", "scope": "Namespaced",
	"names": {"kind": "Certificate", "plural": "certificates"},
	"versions": [{"name": "v1", "served": true, "storage": true, "schema": {"openAPIV3Schema": {"type": "object", "x-kubernetes-preserve-unknown-fields": true}}}]}}`

// service returns a client of a release's Service, which checks its name and has one of init's tokens.
func (k *kube) service(release, port, token string) (access.Client, *tls.Config) {
	settings := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: release + ".tracefold.svc"}
	settings.RootCAs.AppendCertsFromPEM([]byte(k.run("cat", k.path("site/clients/ca.crt"))))
	return access.Client{
		URL: "https://" + k.forward(hubIP+":"+port, release, port), Token: strings.TrimSpace(k.run("cat", k.path("site/clients", token))),
		HTTP: &http.Client{Transport: &http.Transport{TLSClientConfig: settings.Clone()}},
	}, settings
}

// The center's certificate is from init, and the region's is as cert-manager would issue it.
func TestTheChartScalesAndRestartsUnderLoadWithExactCounts(t *testing.T) {
	testenv.Long(t)
	if needKubernetes(t); !inOwnNetwork(t) {
		return
	}
	k := startKubernetes(t)
	k.must(k.call("POST", "/apis/apiextensions.k8s.io/v1/customresourcedefinitions", certificateDefinition, nil))
	k.run(binary, "init", "--dir", k.path("site"), "--center", "center.tracefold.svc", "--region", "oslo=oslo.tracefold.svc", "--shared-name", "center=localhost")
	k.must(os.Remove(k.path("site/oslo-edge-1/node.crt")))
	k.secret("oslo", k.path("site/oslo-edge-1"))
	k.publish("center.tracefold.svc", hubIP)
	k.forward(hubIP+":7403", "center", "7403")
	k.until("Certificates are served", func() bool { return k.call("GET", "/apis/cert-manager.io/v1/certificates", "", nil) == nil })
	scale := func(edges, centers int, values ...string) {
		k.helm("center", centers, append(values, "role=center")...)
		k.helm("oslo", edges, append(values, "certManager.issuerRef.name=tracefold")...)
	}
	scale(3, 3)
	k.certify("oslo")
	k.secret("center", k.path("site/center-1"))
	status, _ := k.service("oslo", "4318", "monitor.token")
	settled := func(edges, centers int) {
		k.awaitPods("oslo", edges)
		k.awaitPods("center", centers)
		k.until("the region lists just those, and none as draining", func() bool {
			var s edge.Status
			return status.GetJSON(t.Context(), edge.StatusPath, &s) == nil && len(s.Nodes) == edges &&
				!slices.ContainsFunc(s.Nodes, func(n link.Node) bool { return !n.Up || n.Draining })
		})
	}
	settled(3, 3)

	sender, settings := k.service("oslo", "4317", "ingest-oslo.token")
	region := load.Region{Name: "oslo", Number: 1}
	for i := range 5 { // so that new pods get requests at once
		pod := fmt.Sprint("oslo-", i)
		region.Nodes = append(region.Nodes, load.Node{GRPC: k.forward(hubIP+":0", pod, "4317"), HTTP: k.forward(hubIP+":0", pod, "4318")})
	}
	sending, stop := context.WithCancel(t.Context())
	defer stop()
	sent, record := make(chan error, 1), k.newRecord()
	go func() {
		report, err := load.Run(sending, load.Config{Regions: []load.Region{region}, Record: record, Security: load.Security{Token: sender.Token, TLS: settings},
			Workload: workload.Config{Seed: 1, Variant: workload.Reference, SpansPerSecond: 2000, Regions: 1, Services: 30}})
		if err == nil && (report.Requests == 0 || report.Rejected > 0) {
			err = fmt.Errorf("the load says %v", report)
		}
		sent <- err
	}()

	for round := 1; round <= 2; round++ { // the second time, the new pods have the disks that they left with
		scale(5, 4)
		settled(5, 4)
		commits := func() (n int) {
			for i := range 5 {
				n += strings.Count(k.log(fmt.Sprint("oslo-", i)), "Committed a window")
			}
			return n
		}
		before := commits()
		k.until("they have worked for three windows", func() bool { return commits() >= before+3 })
		scale(3, 3)
		settled(3, 3)
		for _, pod := range []string{"oslo-3", "oslo-4", "center-3"} {
			if n := strings.Count(k.log(pod), pod+" is drained"); n != round {
				t.Errorf("%s has drained %d times, want %d", pod, n, round)
			}
		}
		k.until("the center has removed its fourth node", func() bool {
			return strings.Count(k.log("center-0")+k.log("center-1")+k.log("center-2"), "has left the group") == round
		})
	}

	// From here on, no group may have two nodes down.
	k.locked(func() {
		clear(k.stopped)
		k.whenStopping = func() {
			for _, group := range []string{"oslo", "center"} {
				if down := slices.DeleteFunc(slices.Collect(maps.Keys(k.stopped)), func(pod string) bool { return !strings.HasPrefix(pod, group) }); len(down) > 1 {
					t.Errorf("%v are down at once", down)
				}
			}
		}
	})
	old := k.readyPods("")
	scale(3, 3, "image="+missingImage)
	k.until("an image that is missing has stopped the update at one pod of each group", func() bool {
		return len(slices.DeleteFunc(k.pods(), func(p pod) bool { return p.Spec.Containers[0].Image != missingImage })) == 2
	})
	for _, release := range []string{"center", "oslo"} {
		k.run("env", "HELM_CACHE_HOME="+k.dir, "KUBECACHEDIR="+k.dir, "helm", "rollback", release, "--kubeconfig", k.path("kubeconfig"), "-n", "tracefold")
	}
	settled(3, 3)
	if kept := slices.DeleteFunc(k.readyPods(""), func(ip string) bool { return !slices.Contains(old, ip) }); len(kept) != 4 {
		t.Errorf("an update that failed and was rolled back left %d of 6 pods alone, want 4", len(kept))
	}

	// The controller stops the first pod of an update although another is down.
	old = k.readyPods("")
	k.locked(func() { k.held = "oslo-0" })
	k.must(k.call("DELETE", coreAPI+"pods/oslo-0", "", nil))
	k.until("the region lists oslo-0 as down", func() bool {
		var s edge.Status
		return status.GetJSON(t.Context(), edge.StatusPath, &s) == nil && slices.ContainsFunc(s.Nodes, func(n link.Node) bool { return n.Name == "oslo-0" && !n.Up })
	})
	scale(3, 3, "image=tracefold:next")
	k.until("oslo-2 waits for it", func() bool { return strings.Contains(k.log("oslo-2"), "This pod stays until oslo-0 is back") })
	k.locked(func() { // oslo-2 waits until it has joined, which is a moment before it is ready
		k.held = ""
		delete(k.stopped, "oslo-0")
	})
	k.until("every pod has been replaced", func() bool {
		updated := !slices.ContainsFunc(k.pods(), func(p pod) bool { return p.Spec.Containers[0].Image != "tracefold:next" })
		now := k.readyPods("")
		return updated && len(now) == 6 && !slices.ContainsFunc(now, func(ip string) bool { return slices.Contains(old, ip) })
	})
	settled(3, 3)
	if log := k.log("oslo-0"); strings.Count(log, "waiting for DNS") < 2 || strings.Contains(log, "is drained") {
		t.Error("a restarted pod must wait for its new address, and must not drain")
	}
	stop()
	k.must(<-sent)

	center, _ := k.service("center", "7400", "query.token")
	result, err := check.Run(t.Context(), check.Config{Records: k.records, Center: center.URL, Client: center.HTTP, Token: center.Token,
		Window: window, Grace: grace, MaxError: 0.011, MaxAge: 3 * time.Minute})
	k.must(err)
	if t.Log("\n", result); !result.Passed {
		t.Error("a promise was broken")
	}
}

func TestTheVersionNamesTheBuild(t *testing.T) {
	k := kube{system: &system{t: t}}
	want := regexp.MustCompile(`^tracefold \S+ \(build ` + k.run(testenv.Program(t, "sha256sum"), binary)[:12] + `, go`)
	if got := k.run(binary, "--version"); !want.MatchString(got) {
		t.Errorf("got %q, want %v", got, want)
	}
}

func TestANodeCanBeKilledOnceDrainSaysThatItIsDone(t *testing.T) {
	testenv.Long(t)
	s := up(t, cluster.Local{Regions: 1, Edges: 4, Centers: 1})
	config, last := configPath(s.edges()[0]), s.edges()[3]
	s.underLoad(30*time.Second, func() {
		if out := s.run("drain", "--wait", "--config", config, last.Name); !strings.Contains(out, last.Name+" is drained") {
			t.Error(out)
		}
		s.kill(last)
		s.wipe(last)
	})
}
