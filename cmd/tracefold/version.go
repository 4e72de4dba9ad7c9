package main

import (
	"fmt"

	"github.com/alecthomas/kong"

	"tracefold/internal/base/version"
)

// release is set by -ldflags "-X main.release=NAME", for a build that has no repository to take its version from.
var release string

func init() { version.Release = release }

type versionFlag bool

// BeforeReset prints the version and exits.
func (versionFlag) BeforeReset(app *kong.Kong) error {
	fmt.Println("tracefold", version.Build())
	app.Exit(0)
	return nil
}
