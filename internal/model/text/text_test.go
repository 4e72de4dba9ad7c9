package text

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tracefold/internal/base/codec"
)

func TestAnyListComesBack(t *testing.T) {
	for _, names := range [][]string{
		nil, {""}, {"", ""}, {"b", "a", "a", "ab"}, {"\x00", "\xff\xfe", "é", "éa"},
		{strings.Repeat("x", 70_000), strings.Repeat("x", 69_999)}, list(rand.New(rand.NewPCG(1, 1)), "s", 1),
	} {
		blob := Append([]byte("before"), names)
		got, err := Decode(bytes.TrimPrefix(blob, []byte("before")))
		if err != nil || !slices.Equal(got, names) {
			t.Errorf("%.40q came back as %.40q, %v", names, got, err)
		}
	}
}

// list returns a share of a service's 2,000 names, half of which all services have.
func list(r *rand.Rand, service string, share float64) (names []string) {
	for i := range uint64(2000) {
		if r.Float64() < share {
			names = append(names, fmt.Sprintf("%s/pkg%d.%x", []string{service, "lib"}[i%2], i/50, rand.NewPCG(i, 0).Uint64()))
		}
	}
	slices.Sort(names)
	return names
}

// whole is a File with all its bytes.
type whole struct {
	File
	Bytes []byte
}

func (f whole) Rest() []byte { return f.File.Rest(0, f.Bytes) }

func fileOf(lists map[string][]string) (f whole) {
	for key, names := range lists {
		f.Bytes = append(f.Bytes, "other bytes"...)
		from := len(f.Bytes)
		f.Bytes = Append(f.Bytes, names)
		f.Sections = append(f.Sections, Section{Key: key, From: from, Blob: f.Bytes[from:]})
	}
	f.Bytes = append(f.Bytes, "the end"...)
	f.Size = len(f.Bytes)
	return f
}

// patch fills in the rest backwards, in small pieces.
func patch(old whole, diff, rest []byte) ([]byte, error) {
	d, err := Patch(old.File, diff, len(rest))
	if err != nil {
		return nil, err
	}
	for end := len(rest); end > 0; end -= 5 {
		d.Fill(max(end-5, 0), rest[max(end-5, 0):end])
	}
	return d.Bytes, nil
}

func roundTrip(t *testing.T, old, file whole) (diff []byte) {
	t.Helper()
	diff, err := Diff(old.File, file.File)
	if err != nil {
		t.Fatal(err)
	}
	if got, err := patch(old, diff, file.Rest()); err != nil || !bytes.Equal(got, file.Bytes) {
		t.Fatalf("Patch gave %d bytes of %d, %v", len(got), len(file.Bytes), err)
	}
	return diff
}

func TestKnownNamesCrossOnce(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	old := fileOf(map[string][]string{"a": list(r, "a", 1), "b": list(r, "b", 1), "gone": list(r, "gone", 1)})
	file := fileOf(map[string][]string{"a": list(r, "a", 0.5), "b": list(r, "b", 0.9), "empty": nil})
	if diff := roundTrip(t, old, file); len(diff) > len(file.Bytes)/20 {
		t.Errorf("a file of %d bytes with no new name takes %d", len(file.Bytes), len(diff))
	}
}

func TestANameThatManyListsGainCrossesOnce(t *testing.T) {
	names, lists := list(rand.New(rand.NewPCG(1, 7)), "s", 1), map[string][]string{}
	for i := range 200 { // enough for several parts
		lists[fmt.Sprint(i)] = names[i:]
	}
	file := fileOf(lists)
	if diff := roundTrip(t, whole{}, file); len(diff) > len(file.Bytes)/50 || len(plan(File{}, file.File)) < 2 {
		t.Errorf("a file of %d bytes takes %d", len(file.Bytes), len(diff))
	}
}

func TestPatchRebuildsAnyFile(t *testing.T) {
	for seed := range uint64(30) {
		r := rand.New(rand.NewPCG(seed, 3))
		var files [2]whole
		for i := range files {
			lists := map[string][]string{}
			for range r.IntN(5) {
				service := fmt.Sprint(r.IntN(4))
				names := list(r, service, r.Float64()*r.Float64())
				if r.IntN(3) == 0 { // unsorted, with repeats
					names = append(names, names[:len(names)/2]...)
					r.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
				}
				lists[service] = names
			}
			files[i] = fileOf(lists)
		}
		roundTrip(t, files[0], files[1])
	}
}

func TestPatchRefusesAnotherBase(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 4))
	old, file := fileOf(map[string][]string{"a": list(r, "a", 0.9)}), fileOf(map[string][]string{"a": list(r, "a", 0.5)})
	diff := roundTrip(t, old, file)
	for _, other := range []whole{{}, fileOf(map[string][]string{"a": list(r, "a", 1)})} {
		if got, err := patch(other, diff, file.Rest()); !errors.Is(err, codec.ErrCorrupt) && (err != nil || bytes.Equal(got, file.Bytes)) {
			t.Errorf("got %v", err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(Append(nil, []string{"a", "ab"}))
	f.Add(Append(nil, list(rand.New(rand.NewPCG(1, 5)), "s", 0.02)))
	f.Fuzz(func(t *testing.T, blob []byte) {
		if names, err := Decode(blob); err == nil {
			if again, err := Decode(Append(nil, names)); err != nil || !slices.Equal(again, names) {
				t.Errorf("the list changed: %v", err)
			}
		}
	})
}

func FuzzPatch(f *testing.F) {
	r := rand.New(rand.NewPCG(1, 6))
	old := fileOf(map[string][]string{"a": list(r, "a", 0.02)})
	file := fileOf(map[string][]string{"a": list(r, "a", 0.02)})
	diff, _ := Diff(old.File, file.File)
	f.Add(diff)
	f.Fuzz(func(t *testing.T, diff []byte) {
		if _, err := patch(old, diff, file.Rest()); err != nil && !errors.Is(err, codec.ErrCorrupt) {
			t.Errorf("an error of another kind: %v", err)
		}
	})
}
