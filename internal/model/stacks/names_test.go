package stacks

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/google/pprof/profile"
)

func TestLongNamesThatDifferAnywhereStayApart(t *testing.T) {
	for _, size := range []int{500, 510, 560, 580, 5000} {
		half := strings.Repeat("é", size/2)
		names := []string{half + "a" + half + ".Get", half + "a" + half + ".Put", half + half + "a" + half + ".Get", half + half + "b" + half + ".Get"}
		for format, c := range map[string]Compacted{
			"pprof":  must(Compact(oneLeafEach(names...), Meta{})),
			"folded": must(ParseFolded([]byte(strings.Join(names, " 1\n")+" 1"), Meta{})),
		} {
			got := stacksOf(seriesOf(t, c)...)
			for _, name := range names {
				if short := Normalize(name); got[short] != 1 || len(short) > maxName || !strings.HasSuffix(short, name[len(name)-4:]) {
					t.Errorf("%s: a name of %d bytes has %d samples, under %d bytes that end in %q", format, len(name), got[short], len(short), short[len(short)-8:])
				}
			}
		}
	}
}

func TestLongNamesOfMappedFilesStayApart(t *testing.T) {
	long := "/opt/" + strings.Repeat("x", 200)
	if a, b := AddressName(1, long+"a.so", 0, 0), AddressName(1, long+"b.so", 0, 0); a == b {
		t.Errorf("both are %q", a)
	}
}

func TestALongGeneratedNameIsTheSameInEveryProcess(t *testing.T) {
	long := strings.Repeat("x", 2000) + "$$Lambda$"
	if got := stacksOf(summed(t, oneLeafEach(long+"12.run", long+"345.run"))...); len(got) != 1 {
		t.Errorf("there are %d functions", len(got))
	}
}

// Releases up to c298602d stored the first 1,024 bytes of a name, so a resend must match that.
func TestAResentProfileWithALongNameHasItsFormerFingerprint(t *testing.T) {
	of := func(size int) uint64 {
		return Fingerprint(1, 2, must(Compact(oneLeafEach(strings.Repeat("x", size)), Meta{})).Body)
	}
	if of(1100) != of(1024) || of(5000) != of(1024) || of(1023) == of(1024) {
		t.Error(of(1023), of(1024), of(1100), of(5000))
	}
}

func TestNamesakesWithManyDotsStayApart(t *testing.T) {
	for name, extension := range map[string]string{
		"retry.<locals>.wrapper": ".py", "Outer.Inner.get": ".py", "module.exports.get": ".js", "a.b.get": ".TS", "GET /a": ".mjs",
		"f.constprop.0.isra.0": ".c", "f.part.0.cold": ".c", "make.<locals>.init": "",
	} {
		got := stacksOf(summed(t, oneLeafEach(name+"\x00/app/a"+extension, name+"\x00/app/b"+extension))...)
		if want := (map[string]uint64{name + " a" + extension: 1, name + " b" + extension: 1}); !maps.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
		// An earlier release stored no file.
		if got := stacksOf(summed(t, oneLeafEach(name), oneLeafEach(name+"\x00a"+extension, name+"\x00b"+extension))...); got[name] != 3 {
			t.Errorf("beside a profile without files, got %v", got)
		}
	}
}

func TestAnonymousFunctionsAreMatchedBetweenReleaseDirectories(t *testing.T) {
	for name, c := range map[string]struct{ sent, want []string }{ // version, file and line
		"one directory":   {[]string{"1 /app/c.py 12", "2 /app/c.py 12"}, []string{"/app/c.py:12"}},
		"two directories": {[]string{"1 /r/41/c.py 12", "2 /r/42/c.py 12"}, []string{"c.py:12"}},
		"no line":         {[]string{`1 C:\41\c.py 0`, `2 C:\42\c.py 0`}, []string{"c.py"}},
		"two lines":       {[]string{"1 /r/41/c.py 12", "2 /r/42/c.py 13"}, []string{"c.py:12", "c.py:13"}},
		"one version":     {[]string{"1 /a/c.py 1", "1 /b/c.py 1"}, []string{"/a/c.py:1", "/b/c.py:1"}},
		"namesakes":       {[]string{"1 /41/a/c.py 1", "1 /41/b/c.py 1", "2 /42/a/c.py 1", "2 /42/b/c.py 1"}, []string{"a/c.py:1", "b/c.py:1"}},
	} {
		m := NewMerger()
		for _, sent := range c.sent {
			p, version := must(profile.ParseData(oneLeafEach("<lambda>"))), ""
			f := p.Function[len(p.Function)-1]
			must(fmt.Sscan(sent, &version, &f.Filename, &f.StartLine))
			series := summed(t, marshal(p))[0]
			series.Version = version
			m.Add("s", series)
		}
		var shown, exported []string
		for _, f := range m.Functions() {
			shown = append(shown, strings.TrimPrefix(f.Name, "<lambda> "))
		}
		for _, f := range must(m.Pprof()).Function {
			exported = append(exported, strings.TrimPrefix(f.Name, "<lambda> "))
		}
		if slices.Sort(exported); !slices.Equal(shown, c.want) || !slices.Equal(exported, c.want) {
			t.Errorf("%s: the functions are %q, and %q in a pprof; want %q", name, shown, exported, c.want)
		}
	}
}
