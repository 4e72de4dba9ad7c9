package check

import (
	"bufio"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/tools/load/sent"
)

func readRecord(path string, visit func(*sent.Request)) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	if err := sent.Read(bufio.NewReader(f), visit); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// recordedRegions returns the regions of each record.
func recordedRegions(paths []string) (map[string][]string, error) {
	found := make([]map[string]bool, len(paths))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, path := range paths {
		found[i] = map[string]bool{}
		group.Go(func() error { return readRecord(path, func(r *sent.Request) { found[i][r.Region] = true }) })
	}
	err := group.Wait()
	regions := map[string][]string{}
	for i, path := range paths {
		regions[path] = slices.Sorted(maps.Keys(found[i]))
	}
	return regions, err
}
