package node

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"runtime"
	"runtime/pprof"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tracefold/internal/base/logs"
)

// startGauge shows the restarts that keep the process, and so its process_start_time_seconds.
var startGauge = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "tracefold_start_time_seconds", Help: "When this node last started or began to join its group again, as Unix time."})

// leaveWithin is how long a node that has left its group may take to stop its work.
const leaveWithin = 15 * time.Second

var errStuck = errors.New("the node's work did not stop when it left its group; the stacks above show where")

// restart runs the program anew in this process, which to the group is a crash and a
// start. It is for failures that leave locks held. Once ctx has ended it exits instead.
func restart(ctx context.Context, reason error) {
	slog.Error("The node must start again", "reason", reason)
	logs.Stderr.Flush()
	self, err := os.Executable()
	if err == nil && ctx.Err() == nil {
		runtime.SetCPUProfileRate(0) // a profile's timer would outlast this program, and its signal kill the next
		err = syscall.Exec(self, os.Args, os.Environ())
	}
	slog.Error("The node ends instead", "reason", errors.Join(err, context.Cause(ctx)))
	logs.Stderr.Flush()
	os.Exit(1)
}

// restartIfStuck restarts the process unless done is called within leaveWithin of the
// membership's end. The other voters may be waiting for this one.
func restartIfStuck(ctx, membership context.Context) (done func()) {
	stopped := make(chan struct{})
	context.AfterFunc(membership, func() {
		slog.Info("Leaving the group", "reason", context.Cause(membership))
		select {
		case <-stopped:
		case <-time.After(leaveWithin):
			_ = pprof.Lookup("goroutine").WriteTo(logs.Stderr, 1) // which never fails
			restart(ctx, errStuck)
		}
	})
	return func() { close(stopped) }
}
