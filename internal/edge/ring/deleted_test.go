package ring

import "testing"

func TestFilesDeletedUnderARunningRingLeaveALapse(t *testing.T) {
	withRing(t, Config{Bytes: 2 << 20}, func(r *rig) {
		r.add(100, 1000)
		r.check()
		infos, _ := r.disk.List(dir)
		for _, info := range infos {
			if err := r.disk.Remove(dir + "/" + info.Name); err != nil {
				r.t.Fatal(err)
			}
		}
		if found := r.check(); found != 0 {
			r.t.Errorf("%d requests outlived their files", found)
		}
	})
}
