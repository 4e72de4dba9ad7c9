// Command tracefold runs every role and tool of the system. Each command lives
// in the file of its name.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	"google.golang.org/grpc/grpclog"

	"tracefold/internal/base/background"
	"tracefold/internal/base/logs"
	"tracefold/internal/node/pki"
	"tracefold/internal/tools/cluster"
)

// commands is filled by each command's file.
var commands []kong.Option

// register adds a command. cmd points to a kong struct whose Run method may
// take a context.Context, which ends on SIGINT or SIGTERM.
func register(group, name, help string, cmd any) {
	commands = append(commands, kong.DynamicCommand(name, help, group, cmd))
}

// followParent stops this process once its parent has ended, if that is a `cluster up`
// or `demo`, which may be killed, or a `go run`, which passes no SIGTERM on. It needs
// Linux's /proc to recognise the last.
func followParent() {
	parent, err := strconv.Atoi(os.Getenv(cluster.ParentVariable))
	if err != nil {
		parent = os.Getppid()
		if name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", parent)); string(name) != "go\n" {
			return
		}
	}
	for os.Getppid() == parent {
		time.Sleep(200 * time.Millisecond)
	}
	_ = syscall.Kill(os.Getpid(), syscall.SIGINT) // a process may signal itself
}

func main() {
	if len(os.Args) > 1 && os.Args[1] == "edge" {
		background.RelaxTimers()
	}
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // which would otherwise end a node with nothing in its log
		signals = append(signals, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), signals...)
	defer stop()
	go followParent()
	if len(os.Args) == 1 {
		os.Args = append(os.Args, "--help")
	}
	var flags struct {
		Version versionFlag `help:"Print the version."`
	}
	cli := kong.Parse(&flags, append(commands,
		kong.Name("tracefold"),
		kong.Description("Every region's traces and profiles, from a small model of each minute."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)...)
	if role := cli.Selected().Name; role == pki.Edge || role == pki.Center {
		log.SetOutput(logs.Stderr) // which slog writes to
		grpclog.SetLoggerV2(grpclog.NewLoggerV2(io.Discard, io.Discard, logs.Stderr))
	}
	err := cli.Run()
	logs.Stderr.Flush()
	cli.FatalIfErrorf(err)
}

// printResult writes v to standard output, as text or as one line of JSON.
func printResult(asJSON bool, v fmt.Stringer) {
	if asJSON {
		_ = json.NewEncoder(os.Stdout).Encode(v) // like Println, it has nobody to tell
	} else {
		fmt.Println(strings.TrimSuffix(v.String(), "\n"))
	}
}
