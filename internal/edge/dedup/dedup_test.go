package dedup

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

func key(t Tick, hash uint64) Key {
	return SpanKey(t.End()-1, span.Fingerprint{Hash: hash, Check: uint16(hash >> 7)})
}

type disk map[string][]byte

func (d disk) read(name string, offset int64, size int) ([]byte, error) {
	if d[name] == nil {
		return nil, errors.New("gone")
	}
	return d[name][offset:][:size], nil
}

func (d disk) save(s *Sealed) File {
	content, f := s.Encode(fmt.Sprint(s.window))
	d[f.Name], _ = content.Bytes() // or else the file is gone
	return f
}

func TestAgreesWithMapAcrossSealsAndRestarts(t *testing.T) {
	rng, d := rand.New(rand.NewPCG(1, 2)), disk{}
	x, seen := NewIndex(d.read), map[Key]bool{}
	var sent []Key
	var files []File
	for w := range int64(9) {
		for range 30000 {
			k := key(Tick(w)+Tick(rng.IntN(3)), rng.Uint64()>>(rng.IntN(50)/49*rng.IntN(64))|1)
			if len(sent) > 0 && rng.IntN(4) == 0 {
				k = sent[rng.IntN(len(sent))]
			}
			if got := x.Add(k, 0); (got == Duplicate) != seen[k] {
				t.Fatalf("window %d: Add(%v) = %v", w, k, got)
			}
			seen[k], sent = true, append(sent, k)
		}
		files = append(files, d.save(x.Seal(w)))
		switch w % 3 {
		case 1:
			x.SetFiles(w+1, files)
		case 2:
			x = NewIndex(d.read)
			x.SetFiles(w+1, files)
		}
	}
}

func TestFreshGroupsReadNothing(t *testing.T) {
	d, reads := disk{}, 0
	x := NewIndex(func(name string, offset int64, size int) ([]byte, error) {
		reads++
		return d.read(name, offset, size)
	})
	x.Add(key(TickOf(0), 7), 0)
	x.SetFiles(1, []File{d.save(x.Seal(0))})
	reads = 0
	if x.Add(key(TickOf(60e9), 8), 0) != New || reads != 0 {
		t.Fatalf("a span of a later minute cost %d reads", reads)
	}
}

func TestUnreadableFileIsReported(t *testing.T) {
	for name, damage := range map[string]func(disk){
		"missing":   func(d disk) { delete(d, "0") },
		"block":     func(d disk) { d["0"][6] ^= 1 },
		"directory": func(d disk) { d["0"][len(d["0"])-6] ^= 1 },
	} {
		d := disk{}
		x := NewIndex(d.read)
		x.Add(key(1, 7), 0)
		f := d.save(x.Seal(0))
		damage(d)
		x.SetFiles(1, []File{f})
		x.Add(key(1, 7), 0)
		if x.Seal(1).Failure == nil {
			t.Errorf("%s: no failure reported", name)
		}
	}
}

func TestAbsentFileLeavesOnlyItsGroupsUnknown(t *testing.T) {
	d, away := disk{}, true
	x := NewIndex(func(name string, offset int64, size int) ([]byte, error) {
		if away {
			return nil, ErrLater
		}
		return d.read(name, offset, size)
	})
	x.Add(key(1, 7), 0)
	files := []File{d.save(x.Seal(0))}
	x.SetFiles(1, files)
	got := []Verdict{x.Add(key(1, 7), 0), x.Add(key(1, 8), 0), x.Add(key(2, 9), 0)}
	away = false
	x.SetFiles(1, files)
	got = append(got, x.Add(key(1, 7), 0), x.Add(key(1, 8), 0))
	if !slices.Equal(got, []Verdict{Unknown, Unknown, New, Duplicate, New}) || x.Seal(1).Failure != nil {
		t.Fatal(got)
	}
}

func TestFileOfALaterFormatIsWaitedFor(t *testing.T) {
	d := disk{}
	x := NewIndex(d.read)
	x.Add(key(1, 7), 0)
	f := d.save(x.Seal(0))
	copy(d["0"][f.Directory:], testenv.ShiftVersion(d["0"][f.Directory:], 1))
	x.SetFiles(1, []File{f})
	if got := x.Add(key(1, 7), 0); got != Unknown || x.Seal(1).Failure != nil {
		t.Fatal(got)
	}
}

func FuzzFile(f *testing.F) {
	f.Add(appendBlock(nil, []span.Fingerprint{{Hash: 1}, {Hash: 5, Check: 9}, {Hash: 1<<64 - 1}}))
	f.Fuzz(func(t *testing.T, body []byte) {
		_, _ = decodeDirectory(directoryFormat.Wrap(nil, body))
		l, err := decodeBlock(blockFormat.Wrap(nil, body), 1)
		if err != nil {
			return
		}
		var fps []span.Fingerprint
		for i, hash := range l.hashes {
			fps = append(fps, span.Fingerprint{Hash: hash, Check: l.checks[i]})
		}
		again, err := decodeBlock(blockFormat.Wrap(nil, appendBlock(nil, fps)), 1)
		if err != nil || !slices.Equal(l.hashes, again.hashes) || !slices.Equal(l.checks, again.checks) {
			t.Fatalf("round trip changed the block: %v", err)
		}
	})
}
