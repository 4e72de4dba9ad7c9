package main

import (
	"context"
	"encoding/json"
	"os"
	"time"

	"github.com/prometheus/procfs"
)

// use is what a machine's cores did, in seconds, and what it sent.
type use struct {
	User   float64 `json:"user"`   // the node's own code
	Kernel float64 `json:"kernel"` // its system calls, for sockets, disks and memory
	Others float64 `json:"others"` // interrupts and other processes, such as a network's tunnels
	Disk   float64 `json:"disk"`   // idle, with some thread waiting for a disk
	Stolen float64 `json:"stolen"` // withheld by the machine's host
	Idle   float64 `json:"idle"`
	Sent   float64 `json:"sent"` // bytes, on the busiest interface but loopback
}

// sample is a machine's use since it started.
type sample struct {
	At time.Time `json:"at"`
	use
	Resident int `json:"resident"`
}

type recordCommand struct {
	PID int `arg:"" help:"The node's process."`
}

func (c recordCommand) Run(ctx context.Context) error {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	process, err := fs.Proc(c.PID)
	if err != nil {
		return err
	}
	out := json.NewEncoder(os.Stdout)
	for tick := time.Tick(time.Second / 4); ; {
		own, err := process.Stat()
		if err != nil {
			return nil //nolint:nilerr // the process has ended
		}
		s, err := read(fs, own)
		if err == nil {
			err = out.Encode(s)
		}
		if err != nil {
			return err
		}
		select {
		case <-tick:
		case <-ctx.Done():
			return nil
		}
	}
}

func read(fs procfs.FS, own procfs.ProcStat) (sample, error) {
	const ticks = 100 // a second, in /proc
	machine, err := fs.Stat()
	if err != nil {
		return sample{}, err
	}
	devices, err := fs.NetDev()
	cpu := machine.CPUTotal
	s := sample{At: time.Now(), Resident: own.ResidentMemory()}
	s.User, s.Kernel, s.Disk, s.Stolen, s.Idle = float64(own.UTime)/ticks, float64(own.STime)/ticks, cpu.Iowait, cpu.Steal, cpu.Idle
	s.Others = cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ - s.User - s.Kernel
	for _, d := range devices {
		if d.Name != "lo" { // a tunnel may pass all that it receives through that
			s.Sent = max(s.Sent, float64(d.TxBytes))
		}
	}
	return s, err
}
