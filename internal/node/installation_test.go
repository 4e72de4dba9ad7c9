package node

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/vfs"
	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/pki"
)

func TestWhichFoldersANodeUses(t *testing.T) {
	const ours, theirs = "installation-ours@edge-r1", "installation-theirs@edge-r1"
	const stamped = "coord/state coord/" + ours + " store/" + ours + " ring/" + ours + " "
	for name, c := range map[string]struct {
		files         string
		noID, alone   bool
		refusal       string
		listed        string // a file that the group lists
		stamp         string // that all folders end up with; ours by default
		losesSegments bool
	}{
		"an empty directory":               {},
		"its own":                          {files: stamped + "segments/a segments/" + ours},
		"another installation's store":     {files: "store/a store/" + theirs, refusal: "set `installation: theirs`"},
		"another installation's ring":      {files: stamped + "ring/" + theirs, refusal: "ring holds the data of another installation"},
		"another installation's, whole":    {files: "coord/state coord/" + theirs, alone: true, refusal: "another installation"},
		"segments copied over its own":     {files: stamped + "segments/" + ours + " segments/" + theirs, refusal: "another installation"},
		"another region's":                 {files: "store/installation-ours@edge-r2", refusal: "another group, edge-r2"},
		"the center's":                     {files: "store/installation-ours@center", refusal: "another group, center"},
		"an earlier release's directory":   {files: "coord/state store/a segments/a"},
		"an upgrade that was cut short":    {files: "coord/state store/a store/" + ours + " segments/a"},
		"an earlier release's segments":    {files: stamped + "segments/a", losesSegments: true},
		"the same in a new directory":      {files: "segments/a", losesSegments: true},
		"the same with no other copy":      {files: stamped + "segments/a", alone: true, refusal: "create the file " + ours},
		"segments that lost their stamp":   {files: stamped + "segments/a", listed: "segments/a"},
		"the same on a lone node":          {files: stamped + "segments/a", listed: "segments/a", alone: true},
		"an old configuration":             {files: "coord/state segments/a", noID: true, stamp: "installation-authority@edge-r1"},
		"which has lost its coord folder":  {files: "segments/a segments/installation-authority@edge-r1", noID: true, stamp: "installation-authority@edge-r1"},
		"which lost it before the upgrade": {files: "segments/a", noID: true, stamp: "installation-authority@edge-r1"},
		"which has changed its authority":  {files: stamped + "segments/a segments/" + ours, noID: true},
		"which is given another's store":   {files: "store/a store/" + theirs, noID: true, refusal: "another installation"},
	} {
		t.Run(name, func(t *testing.T) {
			cfg := config.Node{Role: pki.Edge, Region: "r1", DataDir: t.TempDir(), Installation: "ours", Voters: make([]config.Voter, 3)}
			if c.noID {
				cfg.Installation = ""
			}
			if c.alone {
				cfg.Voters = cfg.Voters[:1]
			}
			disk := vfs.OS(cfg.DataDir)
			for file := range strings.FieldsSeq(c.files) {
				if err := cmp.Or(disk.MkdirAll(filepath.Dir(file)), vfs.WriteAtomic(disk, file, nil)); err != nil {
					t.Fatal(err)
				}
			}
			folders, err := checkFolders(disk, cfg, "authority")
			if err == nil {
				err = folders.adopt(func() ([]coord.Holding, error) { return []coord.Holding{{File: cmp.Or(c.listed, "segments/b")}}, nil })
			}
			if c.refusal != "" {
				if err == nil || !strings.Contains(err.Error(), c.refusal) {
					t.Fatalf("got %v, want %q", err, c.refusal)
				}
				return
			}
			if err != nil {
				t.Fatal(err)
			}
			for _, folder := range folders.names() {
				if _, err := os.Stat(filepath.Join(cfg.DataDir, folder, cmp.Or(c.stamp, ours))); err != nil {
					t.Error(err)
				}
			}
			found, _ := filepath.Glob(filepath.Join(cfg.DataDir, "segments*", "a"))
			if strings.Contains(c.files, "segments/a") && (len(found) != 1 || strings.Contains(found[0], "unstamped") != c.losesSegments) {
				t.Errorf("the segment is in %v", found)
			}
		})
	}
}

// etcd lists nothing at the second start, so only a stamp can save the folders.
func TestFoldersThatWereDeletedAndMadeAgainStayInUse(t *testing.T) {
	cfg := config.Node{Role: pki.Edge, Region: "r1", Installation: "ours", Voters: make([]config.Voter, 1)}
	disk := vfs.NewMem()
	start := func() vfs.FS {
		folders, err := checkFolders(disk, cfg, "authority")
		if err := cmp.Or(err, folders.adopt(func() ([]coord.Holding, error) { return nil, nil })); err != nil {
			t.Fatal(err)
		}
		return stampingDisk{disk, folders}
	}
	running := start()
	for _, folder := range []string{"store", "segments", "ring"} {
		disk.RemoveAll(folder)
		if err := cmp.Or(running.MkdirAll(folder), vfs.WriteAtomic(running, folder+"/a", nil)); err != nil {
			t.Fatal(err)
		}
	}
	disk.Crash(0)
	start()
}

func TestAnUpgradeAdoptsNoSegmentOfAnotherAuthority(t *testing.T) {
	own := "segments/1_" + strconv.FormatUint(xxh3.HashString("authority/r1")>>32, 36) + "_a-1.seg"
	const listed, older, foreign = "segments/1_former_a-1.seg", "segments/1_a-1.seg", "segments/1_other_a-1.seg"
	disk := vfs.NewMem()
	for _, file := range []string{"coord/state", own, listed, older, foreign} {
		if err := cmp.Or(disk.MkdirAll(filepath.Dir(file)), vfs.WriteAtomic(disk, file, nil)); err != nil {
			t.Fatal(err)
		}
	}
	folders, err := checkFolders(disk, config.Node{Role: pki.Edge, Region: "r1"}, "authority")
	if err := cmp.Or(err, folders.adopt(func() ([]coord.Holding, error) { return []coord.Holding{{File: listed}}, nil })); err != nil {
		t.Fatal(err)
	}
	for _, file := range []string{own, listed, older, "segments.foreign/" + filepath.Base(foreign)} {
		if !slices.Contains(disk.Files(), file) {
			t.Errorf("%s is not among %v", file, disk.Files())
		}
	}
}
