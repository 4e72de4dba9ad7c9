// Command tracefold runs every role and tool of the system. Each command lives
// in the file of its name.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// commands is filled by each command's file.
var commands []kong.Option

// register adds a command. cmd points to a kong struct whose Run method may
// take a context.Context, which ends on SIGINT or SIGTERM.
func register(group, name, help string, cmd any) {
	commands = append(commands, kong.DynamicCommand(name, help, group, cmd))
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	cli := kong.Parse(&struct{}{}, append(commands,
		kong.Name("tracefold"),
		kong.Description("Every region's traces and profiles, from a small model of each minute."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)...)
	cli.FatalIfErrorf(cli.Run())
}
