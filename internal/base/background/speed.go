package background

import (
	"math/rand/v2"
	"sync"
	"syscall"
	"time"
)

const (
	// speedFor spans several periods of a control group's quota, which are 100 ms by default.
	speedFor = 500 * time.Millisecond
	// mostSpeedCores keeps the measurement cheap on a large machine, which many nodes may share.
	mostSpeedCores = 8
)

// Speed is how fast a process can compute at the moment. The process's own load does not lower it.
type Speed struct {
	Cores float64 `json:"cores"` // the CPU-seconds that it gets in a second, which other programs or a quota lower
	Steps float64 `json:"steps"` // of a fixed loop in a CPU-second, which a throttled or overbooked processor lowers
}

// Rate is the steps in a second.
func (s Speed) Rate() float64 { return s.Cores * s.Steps }

// Processor is the machine's, as this process has it.
type Processor struct{}

// Used returns the process's CPU time.
func (Processor) Used() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // fails only for other arguments
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

// Speed takes all idle CPU time for half a second, at the priority of Do. Steps is 0 where a thread's time is not known.
func (p Processor) Speed() Speed {
	var mu sync.Mutex
	var steps int
	var onCore time.Duration
	began, used := time.Now(), p.Used()
	_ = Each(min(cores, mostSpeedCores), func(int, int) error { // it never fails
		before, _ := Worked()
		did := spin(began.Add(speedFor))
		after, _ := Worked()
		mu.Lock()
		defer mu.Unlock()
		steps, onCore = steps+did, onCore+after-before
		return nil
	})
	s := Speed{Cores: min((p.Used()-used).Seconds()/time.Since(began).Seconds(), mostSpeedCores)}
	if onCore > 0 {
		s.Steps = float64(steps) / onCore.Seconds()
	}
	return s
}

// spin multiplies, which takes about as many cycles on any processor, whatever else runs on its core.
func spin(until time.Time) (steps int) {
	const atOnce = 1 << 16
	for random := rand.NewPCG(1, 1); steps == 0 || time.Now().Before(until); steps += atOnce {
		for range atOnce {
			random.Uint64()
		}
	}
	return steps
}
