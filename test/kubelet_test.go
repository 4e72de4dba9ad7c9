package test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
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
	"tracefold/internal/node/pki"
	"tracefold/internal/testenv"
)

// The address of the API server and of every Service, on a bridge to the pods.
const hubIP = "10.244.0.1"

const (
	apiServer = "https://" + hubIP + ":6443"
	coreAPI   = "/api/v1/namespaces/tracefold/"
)

// kube is a real API server and StatefulSet controller, with stand-ins for the kubelet, DNS and Services.
// It runs each pod's command as a process with its own network, root directory and user.
type kube struct {
	*system
	dir    string
	client *http.Client // it verifies no server, like a kubelet's probe

	mu      sync.Mutex
	started int               // pods, each of which gets a new address
	names   map[string]string // DNS
	ready   map[string]string // the addresses of the pods that Services use, by name
	held    string            // the name of a pod that does not start for now, as when its machine is down
	stopped map[string]bool   // the pods whose node has been told to stop, and that have not been ready since
	// whenStopping, if set, is called with the lock held when a pod has been added to stopped.
	whenStopping func()
}

// needKubernetes must come before inOwnNetwork, which cannot tell that the test has skipped itself.
func needKubernetes(t *testing.T) {
	for _, program := range []string{"helm", "kube-apiserver", "kube-controller-manager", "etcd"} {
		testenv.Program(t, program)
	}
}

// inOwnNetwork reports whether the test has a network to itself. If not, it runs the test again in one, with env added.
func inOwnNetwork(t *testing.T, env ...string) bool {
	if os.Getenv("IN_OWN_NETWORK") != "" {
		return true
	}
	testenv.Program(t, "ip")
	if err := exec.Command("unshare", "-nm", "true").Run(); err != nil {
		testenv.Lacks(t, "this needs root on Linux: %v", err)
	}
	t.Parallel()
	again := exec.Command("unshare", "-n", "--pid", "--kill-child", "--mount-proc", os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	again.Env = slices.Concat(os.Environ(), env, []string{"IN_OWN_NETWORK=1"})
	out, err := again.CombinedOutput()
	if t.Logf("%s", out); err != nil {
		t.Error(err)
	}
	return false
}

func startKubernetes(t *testing.T) *kube {
	k := &kube{system: &system{t: t}, dir: t.TempDir(), names: map[string]string{}, ready: map[string]string{}, stopped: map[string]bool{}}
	k.client = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}, Timeout: 30 * time.Second}
	t.Cleanup(func() {
		logs, _ := filepath.Glob(k.path("*.log"))
		for _, name := range logs {
			if log, _ := os.ReadFile(name); t.Failed() {
				t.Logf("%s ends:\n%s", filepath.Base(name), log[max(0, len(log)-1500):])
			}
		}
	})
	k.run("sh", "-ec", "ip link set lo up; ip link add hub address 02:00:00:00:00:01 type bridge; ip addr add "+hubIP+"/24 dev hub; ip link set hub up")
	authority, err := pki.NewAuthority()
	k.must(err)
	bundle, err := authority.Issue(pki.Identity{Role: pki.Center, Name: "api"}, []string{hubIP})
	k.must(err)
	files, err := bundle.Save(k.dir, "api")
	k.must(err)
	k.write(k.path("hosts"), nil)
	k.write(k.path("tokens"), []byte("admin,admin,1,system:masters\n"))
	k.write(k.path("kubeconfig"), fmt.Appendf(nil, `{apiVersion: v1, kind: Config, current-context: c, users: [{name: u, user: {token: admin}}],
		clusters: [{name: k, cluster: {server: %q, certificate-authority: ca.crt}}], contexts: [{name: c, context: {cluster: k, user: u}}]}`, apiServer))
	k.spawn("etcd", exec.Command("etcd", "--data-dir", k.path("etcd"), "--unsafe-no-fsync", "--listen-client-urls=http://127.0.0.1:2379", "--advertise-client-urls=http://127.0.0.1:2379"))
	k.spawn("api", exec.Command("kube-apiserver", "--etcd-servers=http://127.0.0.1:2379", "--bind-address="+hubIP, "--advertise-address="+hubIP,
		"--tls-cert-file="+files.Cert, "--tls-private-key-file="+files.Key, "--token-auth-file="+k.path("tokens"), "--authorization-mode=RBAC",
		"--service-account-issuer="+apiServer, "--service-account-key-file="+files.Cert, "--service-account-signing-key-file="+files.Key))
	k.until("the API server is ready", func() bool { return k.call("GET", "/readyz", "", nil) == nil })
	k.must(k.call("POST", "/api/v1/namespaces", `{"metadata": {"name": "tracefold", "labels": {"pod-security.kubernetes.io/enforce": "restricted"}}}`, nil))
	k.spawn("controller", exec.Command("kube-controller-manager", "--kubeconfig="+k.path("kubeconfig"), "--controllers=statefulset", "--leader-elect=false", "--secure-port=0"))
	var pods sync.WaitGroup
	t.Cleanup(pods.Wait)
	pods.Go(func() {
		for seen := map[string]bool{}; clock.Sleep(t.Context(), 200*time.Millisecond); {
			for _, p := range k.pods() {
				if !seen[p.Metadata.UID] {
					seen[p.Metadata.UID] = true
					pods.Go(func() { k.runPod(t.Context(), p) })
				}
			}
		}
	})
	return k
}

func (k *kube) path(parts ...string) string { return filepath.Join(k.dir, filepath.Join(parts...)) }

func (k *kube) write(path string, data []byte) {
	k.must(os.MkdirAll(filepath.Dir(path), 0o755))
	k.must(os.WriteFile(path, data, 0o755))
}

func (k *kube) run(command ...string) string {
	k.t.Helper()
	out, err := exec.Command(command[0], command[1:]...).CombinedOutput()
	if err != nil {
		k.t.Fatalf("%q: %v\n%s", command, err, out)
	}
	return string(out)
}

// spawn starts a process that ends with the test. Its output is added to a log.
func (k *kube) spawn(log string, cmd *exec.Cmd) (ended <-chan struct{}) {
	out, err := os.OpenFile(k.path(log+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	k.must(err)
	defer out.Close()
	cmd.Stdout, cmd.Stderr = out, out
	k.must(cmd.Start())
	done := make(chan struct{})
	go func() { _ = cmd.Wait(); close(done) }()
	context.AfterFunc(k.t.Context(), func() { _ = cmd.Process.Kill() })
	k.t.Cleanup(func() { <-done })
	return done
}

func (k *kube) log(name string) string {
	log, _ := os.ReadFile(k.path(name + ".log"))
	return string(log)
}

func (k *kube) until(what string, done func() bool) {
	k.t.Helper()
	began := time.Now()
	for ; !done(); time.Sleep(200 * time.Millisecond) {
		if time.Since(began) > 5*time.Minute || k.t.Failed() {
			k.t.Fatalf("waited in vain until %s", what)
		}
	}
	k.t.Logf("%s after %.1f s", what, time.Since(began).Seconds())
}

func (k *kube) call(method, path, body string, answer any) error {
	req, err := http.NewRequest(method, apiServer+path, strings.NewReader(body))
	k.must(err)
	req.Header.Set("Authorization", "Bearer admin")
	if req.Header.Set("Content-Type", "application/json"); method == "PATCH" {
		req.Header.Set("Content-Type", "application/merge-patch+json")
	}
	resp, err := k.client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	if resp.StatusCode >= 300 {
		return fmt.Errorf("%s %s: %s", method, path, text)
	} else if err != nil || answer == nil {
		return err
	}
	return json.Unmarshal(text, answer)
}

type pod struct {
	Metadata struct{ Name, UID, DeletionTimestamp string }
	Spec     struct {
		Subdomain       string
		SecurityContext struct{ RunAsUser int }
		Account         string `json:"serviceAccountName"`
		Containers      [1]struct {
			Image   string
			Command []string
			Env     []struct {
				Name, Value string
				ValueFrom   struct{ FieldRef struct{ FieldPath string } }
			}
			Ports []struct {
				Name          string
				ContainerPort int
			}
			Lifecycle struct {
				PreStop struct{ Exec struct{ Command []string } }
			}
			ReadinessProbe struct {
				HTTPGet struct{ Scheme, Port, Path string }
			}
			VolumeMounts []struct{ Name, MountPath string }
		}
		Volumes []volume
	}
}

type volume struct {
	Name      string
	ConfigMap struct{ Name string }
	Secret    struct{ SecretName string }
	Projected any // the service account
}

func (k *kube) pods() []pod {
	var list struct{ Items []pod }
	_ = k.call("GET", coreAPI+"pods", "", &list) // callers ask again
	return list.Items
}

// mount fills a pod's root directory, which outlives it and so holds its volume claim too. The pod's user can write only there.
func (k *kube) mount(p pod) (root string) {
	root = k.path("pods", p.Metadata.Name)
	k.run("sh", "-ec", `mkdir -p "$0"; cd "$0"; mkdir -p usr/bin etc proc; ln -f "$1" usr/bin/; ln -f "$2" etc/`, root, binary, k.path("hosts"))
	libraries, _ := exec.Command("ldd", binary).Output() // a static program has none
	for _, library := range regexp.MustCompile(`/\S+`).FindAllString(string(libraries), -1) {
		k.run("cp", "-L", "--parents", library, root)
	}
	for _, m := range p.Spec.Containers[0].VolumeMounts {
		var texts struct{ Data map[string]string }
		var files struct{ Data map[string][]byte }
		switch v := p.Spec.Volumes[slices.IndexFunc(p.Spec.Volumes, func(v volume) bool { return v.Name == m.Name })]; {
		case v.ConfigMap.Name != "":
			k.must(k.call("GET", coreAPI+"configmaps/"+v.ConfigMap.Name, "", &texts))
		case v.Secret.SecretName != "":
			k.await("a pod's Secret exists", func() bool { return k.call("GET", coreAPI+"secrets/"+v.Secret.SecretName, "", &files) == nil })
		case v.Projected != nil:
			var token struct{ Status struct{ Token string } }
			k.must(k.call("POST", coreAPI+"serviceaccounts/"+p.Spec.Account+"/token", "{}", &token))
			texts.Data = map[string]string{"token": token.Status.Token, "namespace": "tracefold", "ca.crt": k.run("cat", k.path("ca.crt"))}
		default:
			k.run("install", "-d", "-o", strconv.Itoa(p.Spec.SecurityContext.RunAsUser), root+m.MountPath)
		}
		for name, text := range texts.Data {
			k.write(filepath.Join(root, m.MountPath, name), []byte(text))
		}
		for name, data := range files.Data {
			k.write(filepath.Join(root, m.MountPath, name), data)
		}
	}
	return root
}

// missingImage cannot be pulled. Any other image has the binary that is being tested.
const missingImage = "tracefold:missing"

// pull reports whether a pod can start before it is deleted.
func (k *kube) pull(ctx context.Context, p pod) bool {
	for path := coreAPI + "pods/" + p.Metadata.Name; ; {
		var held bool
		if k.locked(func() { held = k.held == p.Metadata.Name }); !held && p.Spec.Containers[0].Image != missingImage {
			return true
		}
		if !clock.Sleep(ctx, 200*time.Millisecond) {
			return false
		}
		if _ = k.call("GET", path, "", &p); p.Metadata.DeletionTimestamp != "" { // after an error it asks again
			_ = k.call("DELETE", path+"?gracePeriodSeconds=0", "", nil) // the test waits for that
			return false
		}
	}
}

// runPod does what a kubelet would, until the pod is deleted. A process that ends by itself fails the test.
func (k *kube) runPod(ctx context.Context, p pod) {
	name, container, path := p.Metadata.Name, p.Spec.Containers[0], coreAPI+"pods/"+p.Metadata.Name
	k.must(k.call("POST", path+"/binding", `{"metadata": {"name": "`+name+`"}, "target": {"name": "machine"}}`, nil))
	if !k.pull(ctx, p) {
		return
	}
	root, ip, network := k.mount(p), "", exec.Command("unshare", "-n", "sleep", "infinity")
	k.locked(func() { k.started++; ip = fmt.Sprint("10.244.0.", 1+k.started) })
	k.spawn(name, network)
	holder, user := strconv.Itoa(network.Process.Pid), strconv.Itoa(p.Spec.SecurityContext.RunAsUser)
	k.await("a pod has its network", func() bool { comm, _ := os.ReadFile("/proc/" + holder + "/comm"); return string(comm) == "sleep\n" })
	k.run("sh", "-ec", `ip link add pod$0 master hub up type veth peer eth0 netns $0
		nsenter -t $0 -n sh -ec "ip link set lo up; ip addr add $1/24 dev eth0; ip link set eth0 up"`, holder, ip)
	inPod := func(command []string) *exec.Cmd {
		cmd := exec.Command("nsenter", append([]string{"-t", holder, "-n", "unshare", "--root", root, "--mount-proc", "--setuid", user, "--setgid", user}, command...)...)
		cmd.Env = []string{"PATH=" + os.Getenv("PATH"), "KUBERNETES_SERVICE_HOST=" + hubIP, "KUBERNETES_SERVICE_PORT=6443"}
		for _, v := range container.Env {
			cmd.Env = append(cmd.Env, v.Name+"="+cmp.Or(v.Value, map[string]string{"metadata.name": name}[v.ValueFrom.FieldRef.FieldPath]))
		}
		return cmd
	}
	script := inPod(nil) // which stands in for kubectl exec
	k.write(k.path("exec", name), fmt.Appendf(nil, "#!/bin/sh\nexec env -i '%s' PATH=/usr/bin:$PATH '%s' \"$@\"\n", strings.Join(script.Env, "' '"), strings.Join(script.Args, "' '")))
	process, probe := inPod(container.Command), ""
	ended := k.spawn(name, process)
	for _, port := range container.Ports {
		if get := container.ReadinessProbe.HTTPGet; port.Name == get.Port {
			probe = fmt.Sprintf("%s://%s:%d%s", get.Scheme, ip, port.ContainerPort, get.Path)
		}
	}
	for p.Metadata.DeletionTimestamp == "" && clock.Sleep(ctx, 500*time.Millisecond) {
		ready := "False"
		if resp, err := k.client.Get(probe); err == nil {
			k.publish(name+"."+p.Spec.Subdomain+".tracefold.svc", ip) // so DNS is always late
			if resp.Body.Close(); resp.StatusCode == http.StatusOK {
				ready = "True"
			}
		}
		k.locked(func() {
			if k.ready[name] = ""; ready == "True" {
				k.ready[name] = ip
				delete(k.stopped, name)
			}
		})
		_ = k.call("PATCH", path+"/status", `{"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": "`+ready+`"}]}}`, &struct{ Metadata any }{&p.Metadata})
		select {
		case <-ended:
			if ctx.Err() == nil {
				k.t.Errorf("%s ended by itself", name)
			}
			return
		default:
		}
	}
	if k.locked(func() { delete(k.ready, name) }); ctx.Err() != nil {
		return
	}
	k.run("nsenter", "-t", holder, "-n", "bash", "-c", fmt.Sprint(": </dev/tcp/127.0.0.1/", container.Ports[0].ContainerPort)) // as a port-forward connects
	hook := inPod(container.Lifecycle.PreStop.Exec.Command)
	<-k.spawn(name, hook)
	k.locked(func() {
		if k.stopped[name] = true; k.whenStopping != nil {
			k.whenStopping()
		}
	})
	_ = process.Process.Signal(syscall.SIGTERM)
	if <-ended; ctx.Err() == nil && (!hook.ProcessState.Success() || !process.ProcessState.Success()) {
		k.t.Errorf("the hook of %s ended with %v, and the node with %v", name, hook.ProcessState, process.ProcessState)
	}
	_ = network.Process.Kill()
	_ = k.call("DELETE", path+"?gracePeriodSeconds=0", "", nil) // the test waits for that
}

func (k *kube) locked(fn func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	fn()
}

// publish gives a name an address in every pod's /etc/hosts. Lines keep their width and order, so a reader never sees the file cut short.
func (k *kube) publish(name, ip string) {
	k.locked(func() {
		if k.names[name] == ip {
			return
		}
		hosts, err := os.OpenFile(k.path("hosts"), os.O_RDWR, 0)
		k.must(err)
		defer hosts.Close()
		text, err := io.ReadAll(hosts)
		k.must(err)
		line := func(ip string) []byte { return fmt.Appendf(nil, "%-15s %s\n", ip, name) }
		before, _, _ := bytes.Cut(text, line(k.names[name]))
		_, err = hosts.WriteAt(line(ip), int64(len(before)))
		k.must(err)
		k.names[name] = ip
	})
}

// readyPods returns the addresses of those whose names start with prefix.
func (k *kube) readyPods(prefix string) (ips []string) {
	k.locked(func() {
		for name, ip := range k.ready {
			if ip != "" && strings.HasPrefix(name, prefix) {
				ips = append(ips, ip)
			}
		}
	})
	return ips
}

// forward passes connections to an address on to a port of any of readyPods, as a Service does.
func (k *kube) forward(address, prefix, port string) string {
	ln, err := net.Listen("tcp", address)
	k.must(err)
	k.t.Cleanup(func() { ln.Close() })
	go func() {
		for in, err := ln.Accept(); err == nil; in, err = ln.Accept() {
			go func() {
				defer in.Close()
				for _, ip := range k.readyPods(prefix) {
					if out, err := net.Dial("tcp", ip+":"+port); err == nil {
						go func() { _, _ = io.Copy(out, in); out.Close() }()
						_, _ = io.Copy(in, out)
						return
					}
				}
			}()
		}
	}()
	return ln.Addr().String()
}
