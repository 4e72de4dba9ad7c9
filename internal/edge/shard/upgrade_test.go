package shard

import (
	"os"
	"testing"
	"time"

	"tracefold/internal/edge/dedup"
)

// commit puts the open window's fingerprints in the index's only file.
func (r *rig) commit() {
	data, file := encoded(r.a.index.Seal(r.a.window), "file")
	file.Until = time.Hour
	r.a.index = dedup.NewIndex(func(_ string, offset int64, size int) ([]byte, error) { return data[offset:][:size], nil })
	r.a.index.SetFiles(epoch, []dedup.File{file})
}

func TestAProfileThatTheFirstReleaseTookAndItsResendCountOnce(t *testing.T) {
	old, err := os.ReadFile("../../model/stacks/testdata/record-v1")
	if err != nil {
		t.Fatal(err)
	}
	resend := folded(t, "main;a 1", "")
	for name, bodies := range map[string][2][]byte{"in order": {old, resend}, "the resend is read first": {resend, old}} {
		for _, committed := range []bool{false, true} {
			for _, end := range []int64{epoch + second, 0} {
				r := newRig(t)
				r.at(1)
				if r.addProfile(7, end, bodies[0]); committed {
					r.commit()
				}
				if r.addProfile(7, end, bodies[1]); len(r.passed) != 1 {
					t.Errorf("%s, committed %v, end %d: it counts %d times", name, committed, end, len(r.passed))
				}
				r.passed = nil
				r.addProfile(7, epoch+2*second, old)
				if r.addProfile(7, epoch+3*second, resend); len(r.passed) != 2 {
					t.Errorf("%s, committed %v, end %d: %d of 2 others with its push id count", name, committed, end, len(r.passed))
				}
			}
		}
	}
}
