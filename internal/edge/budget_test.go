package edge

import "testing"

func TestIdleSegmentsDoNotEndARefusalForDisk(t *testing.T) {
	const disk = 8 << 30
	refused := false
	for i, step := range []struct {
		room int64
		want bool
	}{{1, false}, {-1, true}, {idleSwing - 1, true}, {disk / 200, true}, {disk / 50, false}, {0, false}} {
		if refused = refuses(refused, step.room, disk); refused != step.want {
			t.Fatalf("step %d, with %d bytes of room: refuses is %v", i, step.room, refused)
		}
	}
}
