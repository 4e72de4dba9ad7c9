// Command where shows where the time of a run goes, on any number of machines. See ../README.md.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

func main() {
	var cli struct {
		Record recordCommand `cmd:"" help:"Write this machine's use of its cores and network four times a second, until a process ends."`
		Table  tableCommand  `cmd:"" help:"Print the table of a run."`
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parsed := kong.Parse(&cli, kong.BindTo(ctx, (*context.Context)(nil)))
	parsed.FatalIfErrorf(parsed.Run())
}
