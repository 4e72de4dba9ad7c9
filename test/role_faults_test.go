package test

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"tracefold/internal/testenv"
	"tracefold/internal/tools/cluster"
)

// asRoot runs a shell script that takes root.
func (s *system) asRoot(script string, args ...string) {
	if out, err := exec.Command("sh", append([]string{"-ec", script, "-"}, args...)...).CombinedOutput(); err != nil {
		testenv.Lacks(s.t, "%s: %v: %s", script, err, out)
	}
}

func fullDisk(s *system, n cluster.Process, _ role) (cluster.Process, func() func()) {
	s.mountSmallDisk(n)
	return n, func() func() { return s.keepFull(n) }
}

// hungDisk freezes a file system of the node's own. It thaws when a pipe closes, so also if the test crashes.
func hungDisk(s *system, n cluster.Process, _ role) (cluster.Process, func() func()) {
	image := filepath.Join(s.t.TempDir(), "disk")
	s.asRoot(`mkfs.ext4 -q "$1" 1G`, image)
	s.mount(n, "-o", "loop,discard", image)
	return n, func() func() {
		freezer := exec.Command("sh", "-c", `trap '' INT TERM; mountpoint -q "$0" && fsfreeze -f "$0" && echo && cat; fsfreeze -u "$0"`, n.DataDir)
		in, _ := freezer.StdinPipe() // these fail only after Start
		out, _ := freezer.StdoutPipe()
		s.must(freezer.Start())
		_, err := bufio.NewReader(out).ReadString('\n')
		s.must(err)
		return func() { in.Close(); s.must(freezer.Wait()) }
	}
}

// blockedLog leads the node's log through a pipe. The fault stops the pipe's reader, and fills it.
func blockedLog(s *system, n cluster.Process, _ role) (cluster.Process, func() func()) {
	log, err := os.OpenFile(n.Log, os.O_WRONLY|os.O_APPEND, 0)
	s.must(err)
	n.Log = filepath.Join(s.t.TempDir(), "pipe")
	s.must(syscall.Mkfifo(n.Log, 0o600))
	pipe, err := os.OpenFile(n.Log, os.O_RDWR, 0)
	s.must(err)
	s.t.Cleanup(func() { pipe.Close(); log.Close() })
	var stopped sync.Mutex
	go func() {
		_, _ = io.Copy(writerFunc(func(text []byte) (int, error) { // until the test ends
			stopped.Lock()
			defer stopped.Unlock()
			_, err := log.Write(bytes.ReplaceAll(text, []byte{0}, nil))
			return len(text), err
		}), pipe)
	}()
	return n, func() func() {
		stopped.Lock()
		go func() { _, _ = pipe.Write(make([]byte, 2<<20)) }() // more than a pipe holds
		return stopped.Unlock
	}
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

// voidTable is a routing table whose packets vanish. The machine's own network is never changed.
var voidTable = sync.OnceValue(func() error {
	if links, err := net.Interfaces(); err != nil || len(links) != 1 {
		return fmt.Errorf("this takes a network with only its loopback device, as under unshare -n: %w", cmp.Or(err, errors.ErrUnsupported))
	}
	out, err := exec.Command("sh", "-ec", `ip link add void type veth peer name void-end; ip link set void arp off up; ip link set void-end up
		echo 1 > /proc/sys/net/ipv4/conf/void/route_localnet; ip route add default dev void table 100
		ip rule add pref 200 lookup local; ip rule del pref 0`).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
})

// cutOff silently drops the packets between the holder and the ports that its role needs, and no others.
// All nodes have one address, so each runs under a user id of its own, by which routing rules tell them apart.
func cutOff(s *system, n cluster.Process, r role) (cluster.Process, func() func()) {
	if err := voidTable(); err != nil {
		testenv.Lacks(s.t, "cannot cut a node off: %v", err)
	}
	port := func(address string) string { return address[strings.LastIndex(address, ":")+1:] }
	user := func(n cluster.Process) string { return "10" + port(n.HTTP) }
	var rules []string
	drop := func(from cluster.Process, to string) {
		rules = append(rules, fmt.Sprintf("uidrange %[1]s-%[1]s dport %s", user(from), port(to)))
	}
	if r.beyond != nil {
		for _, address := range r.beyond(s) {
			drop(n, address)
		}
	}
	for _, other := range r.group(s) {
		if other.Name != n.Name && r.needs != nil {
			drop(n, r.needs(s, other))
			drop(other, r.needs(s, n))
		}
	}
	const rights = "+dac_override,+fowner" // for the files that root has made
	n.Command = append([]string{"setpriv", "--reuid", user(n), "--inh-caps", rights, "--ambient-caps", rights}, n.Command...)
	change := func(verb string) { s.asRoot(`for rule; do ip rule `+verb+` pref 100 $rule lookup 100; done`, rules...) }
	return n, func() func() {
		change("add")
		return func() { change("del") }
	}
}
