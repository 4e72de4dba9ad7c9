package main

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/alecthomas/kong"
)

// release is set by -ldflags "-X main.release=NAME", for a build that has no repository to take its version from.
var release string

type versionFlag bool

// BeforeReset prints the version and exits. The program's digest tells apart builds that have no version.
func (versionFlag) BeforeReset(app *kong.Kong) error {
	version := release
	if build, ok := debug.ReadBuildInfo(); ok {
		version = cmp.Or(release, build.Main.Version)
	}
	path, err := os.Executable()
	if err != nil {
		return err
	}
	program, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	fmt.Printf("tracefold %s (build %.6x, %s)\n", version, sha256.Sum256(program), runtime.Version())
	app.Exit(0)
	return nil
}
