package main

import (
	"context"
	crand "crypto/rand"
	"encoding/json"
	"math/rand/v2"
	"os"
	"runtime/pprof"
	"sync"
	"syscall"
	"time"
)

const (
	spanBytes = 70
	warmUp    = 3 * time.Second
)

// runNode talks to the driver in JSON: it reads a plan, says that it is ready,
// reads the start time, and then reports two phases.
func runNode() error {
	in, out := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	var p plan
	if err := in.Decode(&p); err != nil {
		return err
	}
	path, err := openSegments(p)
	if err != nil {
		return err
	}
	if err := out.Encode(phase{}); err != nil {
		return err
	}
	var start time.Time
	if err := in.Decode(&start); err != nil {
		return err
	}
	steady := start.Add(warmUp)
	after := make(chan phase)
	go send(p, path, start, steady)
	go func() { after <- send(p, path, steady.Add(p.Steady), steady.Add(p.Steady+p.Fault)) }()
	time.Sleep(time.Until(steady))
	if p.Profile != "" && p.Index == 0 {
		f, err := os.Create(p.Profile)
		if err != nil {
			return err
		}
		defer f.Close()
		must(pprof.StartCPUProfile(f))
	}
	before := cpuTime()
	result := send(p, path, steady, steady.Add(p.Steady))
	result.CPU, result.Leads = cpuTime()-before, path.leads()
	pprof.StopCPUProfile()
	if err := out.Encode(result); err != nil {
		return err
	}
	if err := out.Encode(<-after); err != nil {
		return err
	}
	_ = in.Decode(&start) // returns when the driver is gone
	return nil
}

// send appends frames at random times between from and to, whether or not the
// earlier ones have been answered.
func send(p plan, path *segments, from, to time.Time) (result phase) {
	frame := make([]byte, p.Batch*spanBytes)
	_, _ = crand.Read(frame)
	gap := float64(time.Second) * float64(p.Batch) / float64(p.Rate)
	var mu sync.Mutex
	var wg sync.WaitGroup
	for due := from; due.Before(to); due = due.Add(time.Duration(rand.ExpFloat64() * gap)) {
		time.Sleep(time.Until(due))
		began := due
		wg.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
			defer cancel()
			err := path.append(ctx, frame)
			took := time.Since(began)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				result.Failed++
			} else {
				result.Latencies = append(result.Latencies, took)
			}
		})
	}
	wg.Wait()
	return result
}

func cpuTime() time.Duration {
	var u syscall.Rusage
	must(syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}
