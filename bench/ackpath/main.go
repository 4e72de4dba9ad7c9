// Command ackpath measures the acknowledgement path alone, on three real
// processes with mutual TLS and real disks. Each process makes its own frames,
// so no intake is in the figures. After a steady phase, the process that leads
// is sent a signal, and the others' appends are timed through the fault.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"tracefold/internal/node/pki"
)

const nodeCount = 3

// plan is what the driver tells a node.
type plan struct {
	Index        int
	Dir          string
	Profile      string
	Ports        [nodeCount][2]int
	Certificates pki.Files
	Rate, Batch  int
	Beat         time.Duration
	Steady       time.Duration
	Fault        time.Duration
}

func (p plan) addr(node, port int) string { return fmt.Sprint("127.0.0.1:", p.Ports[node][port]) }

// phase is what a node measured.
type phase struct {
	Latencies []time.Duration // of acknowledged frames, from when each was due
	Failed    int
	CPU       time.Duration
	Leads     bool
}

type child struct {
	*exec.Cmd
	in  *json.Encoder
	out *json.Decoder
}

func main() {
	var p plan
	isNode := flag.Bool("node", false, "run as a node")
	fault := flag.String("fault", "kill", "kill, stop or none")
	dir := flag.String("dir", "", "where the data goes; not a tmpfs")
	flag.StringVar(&p.Profile, "cpuprofile", "", "write the first node's profile of the steady phase to this file")
	flag.IntVar(&p.Rate, "rate", 70000, "spans a second, on each node")
	flag.IntVar(&p.Batch, "batch", 512, "spans in a frame, of 70 bytes each")
	flag.DurationVar(&p.Beat, "beat", 15*time.Millisecond, "least time between group commits")
	flag.DurationVar(&p.Steady, "steady", 15*time.Second, "length of the steady phase")
	flag.DurationVar(&p.Fault, "after", 12*time.Second, "length of the phase after the fault")
	flag.Parse()
	if *isNode {
		must(runNode())
		return
	}
	signal, ok := map[string]syscall.Signal{"kill": syscall.SIGKILL, "stop": syscall.SIGSTOP, "none": 0}[*fault]
	if !ok || p.Rate <= 0 || p.Batch <= 0 {
		log.Fatal("-fault is kill, stop or none, and -rate and -batch are positive")
	}
	root, err := os.MkdirTemp(*dir, "ackpath")
	must(err)
	if signal == 0 {
		p.Fault = 0
	}
	err = drive(p, root, signal)
	must(os.RemoveAll(root))
	must(err)
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func drive(p plan, root string, fault syscall.Signal) error {
	children, err := startAll(p, root)
	defer func() {
		for _, c := range children {
			_ = c.Process.Kill()
			_ = c.Wait()
		}
	}()
	if err != nil {
		return err
	}
	if _, _, err := collect(children); err != nil { // all are ready
		return err
	}
	start := time.Now().Add(100 * time.Millisecond)
	for _, c := range children {
		if err := c.in.Encode(start); err != nil {
			return err
		}
	}
	steady, leader, err := collect(children)
	if err != nil {
		return err
	}
	spans := len(steady.Latencies) * p.Batch
	fmt.Printf("batch=%d beat=%v: %d spans, %.2f µs of CPU a span, %s", p.Batch, p.Beat, spans,
		float64(steady.CPU.Microseconds())/float64(spans), steady.describe())
	defer fmt.Println()
	if fault == 0 {
		return nil
	}
	if err := children[leader].Process.Signal(fault); err != nil {
		return err
	}
	after, _, err := collect(slices.Delete(slices.Clone(children), leader, leader+1))
	if err == nil {
		fmt.Printf("; leader %v: %s", fault, after.describe())
	}
	return err
}

func startAll(p plan, root string) (children []child, err error) {
	if err := choosePorts(&p); err != nil {
		return nil, err
	}
	authority, err := pki.NewAuthority()
	if err != nil {
		return nil, err
	}
	for p.Index = range nodeCount {
		name := fmt.Sprint("n", p.Index)
		bundle, err := authority.Issue(pki.Identity{Role: pki.Edge, Region: "r", Name: name}, []string{"127.0.0.1"})
		if err != nil {
			return children, err
		}
		p.Dir = filepath.Join(root, name)
		if p.Certificates, err = bundle.Save(p.Dir, name); err != nil {
			return children, err
		}
		cmd := exec.Command(os.Args[0], "-node")
		cmd.Env, cmd.Stderr = append(os.Environ(), "GOMAXPROCS=2"), os.Stderr
		in, _ := cmd.StdinPipe() // these fail only after Start
		out, _ := cmd.StdoutPipe()
		if err := cmd.Start(); err != nil {
			return children, err
		}
		children = append(children, child{cmd, json.NewEncoder(in), json.NewDecoder(out)})
		if err := children[p.Index].in.Encode(p); err != nil {
			return children, err
		}
	}
	return children, nil
}

func choosePorts(p *plan) error {
	for i := range 2 * nodeCount {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		defer l.Close()
		p.Ports[i/2][i%2] = l.Addr().(*net.TCPAddr).Port
	}
	return nil
}

// collect adds up the next phase of every child.
func collect(children []child) (sum phase, leader int, err error) {
	for i, c := range children {
		var p phase
		if err := c.out.Decode(&p); err != nil {
			return sum, 0, fmt.Errorf("read from a node: %w", err)
		}
		sum.Latencies, sum.Failed, sum.CPU = append(sum.Latencies, p.Latencies...), sum.Failed+p.Failed, sum.CPU+p.CPU
		if p.Leads {
			leader = i
		}
	}
	slices.Sort(sum.Latencies)
	return sum, leader, nil
}

func (p phase) describe() string {
	if len(p.Latencies) == 0 {
		return "nothing acknowledged"
	}
	ms := func(q float64) float64 { return p.Latencies[int(q*float64(len(p.Latencies)-1))].Seconds() * 1000 }
	return fmt.Sprintf("p50 %.0f p99 %.0f max %.0f ms, %d failed", ms(0.5), ms(0.99), ms(1), p.Failed)
}
