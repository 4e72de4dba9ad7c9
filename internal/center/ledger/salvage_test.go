package ledger_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/coord"
)

// withoutEtcd returns a center that has a copy of c's files, and nothing else.
func (c center) withoutEtcd(cfg ledger.Config) center {
	disk := c.Disk.Clone()
	return center{querytest.OnDisk(c.t, disk, cfg), disk, c.t}
}

func TestTheLedgerIsRebuiltFromItsFiles(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		down := c.window(1)
		down.Notes = []spool.Note{{Reason: "the region was down", From: at(1), To: at(2)}}
		parcels := c.chain(0, "a", c.window(0, 0), down, c.window(2, 1, 2), c.window(3, 3, 0), c.window(4, 4, 3))
		for _, p := range parcels[:4] {
			c.send(p)
		}
		c.expect("2 1? 1 1 p")

		c = c.withoutEtcd(ledger.Config{})
		time.Sleep(time.Hour)
		c.expect("1 1? 1 p p") // only the region knows that the last one was confirmed
		c.send(parcels[4])
		c.expect("2 1? 1 2 1")
		if r := c.region(); r.Epoch != 1 {
			t.Errorf("the chain broke: %+v", r)
		}
		for _, p := range parcels {
			if _, err := c.Ledger.Model(t.Context(), "r1", p.ModelHash); err != nil {
				t.Error(err)
			}
		}
		time.Sleep(time.Hour)
		if files, named := len(c.Disk.Files()), c.Store.Stats().Files; files != named {
			t.Errorf("%d files are on the disk, and %d named", files, named)
		}
	})
}

// The file of an expired model stays for as long as joins may need it. A recovery that finds it takes it for a model, until expiry has run again.
func TestSumsThatOutlivedTheirModelsAreRecovered(t *testing.T) {
	cfg := querytest.Within(ledger.Limits{RetainModels: 2 * time.Minute})
	for name, idle := range map[string]int{"kept for joins": 0, "deleted": 20} {
		t.Run(name, func(t *testing.T) {
			run(t, cfg, func(t *testing.T, c center) {
				windows := []spool.Window{c.window(0, 0, 0), c.window(1, 1), c.window(2, 2), c.window(3, 3), c.window(4, 4)}
				parcels := c.chain(0, "a", append(windows, c.idle(5, 5+idle)...)...)
				last := len(parcels) - 1
				c.send(parcels[:last]...)
				time.Sleep(time.Hour)
				first := c.Ledger.Cached().Region("r1").Records[0]
				kept := first.Retained.Name != ""
				if first.Model.Name != "" || kept != (idle == 0) {
					t.Fatalf("before the loss, the first record is %+v", first)
				}
				c = c.withoutEtcd(cfg)
				c.send(parcels[last])
				c.expect("2 1 1 1 1")
				if kept {
					time.Sleep(ledger.KeepInterval)
				}
				if w := c.windows(0, 1)[0]; !w.SumsOnly {
					t.Errorf("%+v", w)
				}
			})
		})
	}
}

// A delivery that was never confirmed will come again, so its files must not make a gap of what they lack.
func TestFilesOfAnUnconfirmedDeliveryAreNotApplied(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		parcels := c.chain(0, "a", c.window(0, 0), c.window(1, 1), c.window(2, 2))
		c.send(parcels[0])
		before := c.Disk.Files()
		c.send(parcels[1:]...)
		for lost := range len(c.Disk.Files()) - len(before) {
			disk := c.Disk.Clone()
			if err := disk.Remove(added(before, disk)[lost]); err != nil {
				t.Fatal(err)
			}
			again := center{querytest.OnDisk(t, disk, ledger.Config{}), disk, t}
			time.Sleep(time.Hour)
			again.expect("1 p p")
			again.send(parcels[1:]...)
			again.expect("1 1 1")
		}
	})
}

func added(before []string, disk *vfs.Mem) []string {
	return slices.DeleteFunc(disk.Files(), func(name string) bool { return slices.Contains(before, name) })
}

func TestWindowsWithManyNotesAreAppliedAndRecovered(t *testing.T) {
	run(t, ledger.Config{}, func(_ *testing.T, c center) {
		var windows []spool.Window
		for i := range 7 {
			w := c.window(i, i)
			for n := range 450 {
				w.Notes = append(w.Notes, spool.Note{Reason: fmt.Sprint("reason ", n), From: at(i), To: at(i + 1)})
			}
			windows = append(windows, w)
		}
		parcels := c.chain(0, "a", windows...)
		c.send(parcels[:6]...)
		c = c.withoutEtcd(ledger.Config{})
		c.send(parcels[6])
		c.expect("1? 1? 1? 1? 1? 1? 1?")
	})
}

// foreignFiles returns a disk with the files of another installation's r1, and six windows of this one's.
func (c center) foreignFiles() (*vfs.Mem, []link.SentWindow) {
	for _, p := range c.chain(0, "theirs", c.window(0, 0), c.window(1, 1), c.window(2, 2, 2), c.window(3, 3, 3), c.window(4, 4, 4)) {
		c.send(p)
	}
	return c.Disk.Clone(), c.chain(0, "ours", c.window(0, 0), c.window(1, 1), c.window(2, 2), c.window(3, 3), c.window(4, 4), c.window(5, 5))
}

func TestFilesOfAnotherChainDoNotReplaceWindowsThatAreYetToCome(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		disk, ours := c.foreignFiles()
		etcd, own := coord.NewMem(1), vfs.NewMem()
		c = center{querytest.OnEtcd(t, own, etcd, ledger.Config{}), own, t}
		c.send(ours[:2]...)
		c.Stop()
		for _, name := range own.Files() { // as the other nodes would still have them
			if data, err := vfs.ReadFile(own, name); err != nil || vfs.WriteAtomic(disk, name, data) != nil {
				t.Fatalf("cannot copy %s: %v", name, err)
			}
		}
		c = center{querytest.OnEtcd(t, disk, etcd, ledger.Config{}), disk, t}
		time.Sleep(time.Hour)
		c.expect("1 1 p p p p")
		c.send(ours[2:]...)
		c.expect("1 1 1 1 1 1")
	})
}
