package version

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
)

// Release names a build that has no repository to take its name from. Set it before Build is called.
var Release string

// Build describes this program. Its digest tells apart builds that have no name.
var Build = sync.OnceValue(func() string {
	name := Release
	if info, ok := debug.ReadBuildInfo(); ok {
		name = cmp.Or(Release, info.Main.Version)
	}
	return fmt.Sprintf("%s (build %s, %s)", name, digest(), runtime.Version())
})

func digest() string {
	path, err := os.Executable()
	if err != nil {
		return "unknown"
	}
	program, err := os.Open(path)
	if err != nil {
		return "unknown"
	}
	defer program.Close()
	sum := sha256.New()
	if _, err := io.Copy(sum, program); err != nil {
		return "unknown"
	}
	return fmt.Sprintf("%.6x", sum.Sum(nil))
}
