package cluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"tracefold/internal/node/access"
)

const (
	readyWithin = 3 * time.Minute
	stopWithin  = 8 * time.Second // after SIGINT; then comes SIGKILL
)

// ParentVariable names, in a node's environment, the process that it must not outlive.
const ParentVariable = "TRACEFOLD_PARENT_PID"

// Running is a local cluster whose processes were started here.
type Running struct {
	Manifest

	claims Claims

	mu       sync.Mutex
	children map[string]*child // the latest of each name
}

type child struct {
	process *os.Process
	exited  chan struct{}
}

// Up starts every node, and writes ManifestFile once all are ready.
func (l Local) Up(ctx context.Context) (_ *Running, err error) {
	if l.Dir, err = filepath.Abs(l.Dir); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(l.Dir, 0o755); err != nil {
		return nil, err
	}
	r := &Running{children: map[string]*child{}}
	defer func() {
		if err != nil {
			r.Stop()
		}
	}()
	if r.Nodes, err = l.prepare(ctx, &r.claims); err != nil {
		return nil, err
	}
	if err := os.Remove(filepath.Join(l.Dir, ManifestFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for i, p := range r.Nodes {
		if r.Nodes[i].PID, err = r.Start(p); err != nil {
			return nil, err
		}
	}
	for _, p := range r.Nodes {
		if err := r.AwaitReady(ctx, p); err != nil {
			return nil, err
		}
	}
	return r, r.save(l.Dir)
}

// Start runs a node that is not running, and returns its process id.
func (r *Running) Start(p Process) (int, error) {
	log, err := os.OpenFile(p.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return 0, err
	}
	cmd := exec.Command(p.Command[0], p.Command[1:]...)
	cmd.Env = append(os.Environ(), fmt.Sprintf("%s=%d", ParentVariable, os.Getpid()))
	cmd.Stdout, cmd.Stderr = log, log
	// When the shell that started this program ends, a paused process in the program's group is sent SIGHUP, which stops a node.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := cmd.Start(); err != nil {
		return 0, errors.Join(err, log.Close())
	}
	c := &child{cmd.Process, make(chan struct{})}
	go func() {
		_ = cmd.Wait() // nodes are killed on purpose
		fmt.Fprintf(log, "%s the process ended: %s\n", time.Now().Format("2006/01/02 15:04:05"), cmd.ProcessState)
		log.Close()
		close(c.exited)
	}()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.children[p.Name] = c
	return c.process.Pid, nil
}

func (r *Running) child(p Process) *child {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.children[p.Name]
}

// Signal signals a node. After SIGKILL it waits for the process to end.
func (r *Running) Signal(p Process, sig syscall.Signal) error {
	c := r.child(p)
	err := c.process.Signal(sig)
	if err == nil && sig == syscall.SIGKILL {
		<-c.exited
	}
	return err
}

// AwaitReady returns once a started node can serve.
func (r *Running) AwaitReady(ctx context.Context, p Process) error {
	ctx, cancel := context.WithTimeout(ctx, readyWithin)
	defer cancel()
	for began := time.Now(); !ready(ctx, p); {
		if time.Since(began) > bucketWithin {
			if err := bucketFailure(ctx, p); err != nil {
				return err
			}
		}
		select {
		case <-r.child(p).exited:
			log, _ := os.ReadFile(p.Log)
			return fmt.Errorf("%s stopped; its log %s ends:\n%s", p.Name, p.Log, log[max(len(log)-1000, 0):])
		case <-ctx.Done():
			return fmt.Errorf("%s did not become ready (see %s): %w", p.Name, p.Log, ctx.Err())
		case <-time.After(100 * time.Millisecond):
		}
	}
	return nil
}

func ready(ctx context.Context, p Process) bool {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	resp, err := access.Client{URL: "http://" + p.HTTP}.Get(ctx, "/readyz", nil)
	if err != nil {
		return false
	}
	resp.Body.Close()
	return true
}

// Stop ends the processes that r started, and waits for them.
func (r *Running) Stop() {
	r.mu.Lock()
	defer r.mu.Unlock()
	var wg sync.WaitGroup
	for _, c := range r.children {
		wg.Go(func() {
			// These fail only for a process that has ended.
			_ = c.process.Signal(syscall.SIGINT) // no stop delay: senders have no other node to move to
			_ = c.process.Signal(syscall.SIGCONT)
			defer time.AfterFunc(stopWithin, func() { _ = c.process.Kill() }).Stop()
			<-c.exited
		})
	}
	wg.Wait()
	r.claims.Release()
}
