package stacks

import (
	"strings"
	"testing"
)

// Each has «what differs» in two processes.
var generatedNames = []string{
	"a/Pool$$Lambda$lambda$submit$3$«1900000000.0x0000000000010000|1900007919.0x00000000000101c8».run",
	"a/Pool$$Lambda$«12+0x00007f1c00a01000.123456|97+0x00007e0000a02000.9876».run",
	"a/Pool$$Lambda_0x0000«7f1c00a01000|7e0000a02000».run",
	"a/Matcher/0x0000«000800c01000|7f1c00a01400».test",
	"a.Pool$$InjectedInvoker/0x0000«000800c01000|7f1c00a01400»::invoke",
	"jdk/proxy«2/$Proxy88|3/$Proxy104».get",
	"a/B$$EnhancerByGuice$$«9f3ac1|12bd».save",
	"a/B$ByteBuddy$«kQzXwPlm|A1b2C3d4».get", "a/B$HibernateProxy$«kQzXwPlm|A1b2C3d4».get", "a/B$auxiliary$«kQzXwPlm|A1b2C3d4».call",
	"a/B_$$_jvst«5a1_0|c3f_1».get",
	"script«1700000000000123|1700000555000456».run",
	"sqlite-3.45.1.0-«0f8fad5b-d9cb-469f-a165-70867728950e|7c9e6679-7425-40de-944b-e07fc1f90ae7»-libsqlitejdbc.so+0x1042",
	"#<Class:0x0000«7f8b1c0a3b28|55d0c8e1f2a0»>#call",
	"_app_views_users_show_html_erb_«_1234567890123456789_12340|__987654321098765432_560»",
	"<function retry at 0x«7f8b1c0a3b28|55d0c8e1f2a0»>",
	"load (/tmp/_MEI«a1b2c3|9x8y7z»/app.py:12)",
	"DynamicClass.lambda_method«12|345»(Closure, Object)",
	"julia_relax_«1234|5678»", "main::(eval «12|345»)",
	"jitted-«4242-17|977-305».so+0x80", "[worker tid=«4242|977»]", "thread (0x«7F1C00A01000|7E0000A02000»)",
}

func inTwoProcesses(marked string) (first, second string) {
	before, rest, _ := strings.Cut(marked, "«")
	parts, after, _ := strings.Cut(rest, "»")
	first, second, _ = strings.Cut(parts, "|")
	return before + first + after, before + second + after
}

func TestAGeneratedNameIsOneFunction(t *testing.T) {
	for _, marked := range generatedNames {
		a, b := inTwoProcesses(marked)
		for format, c := range map[string]Compacted{
			"pprof":  must(Compact(oneLeafEach(a, b), Meta{})),
			"folded": must(ParseFolded([]byte(a+" 1\n"+b+" 1"), Meta{})),
		} {
			if stored := seriesOf(t, c)[0].names; len(stored) != 1 || CountedAs(a) != sourceOf(stored[0]).name || CountedAs(stored[0]) != stored[0] {
				t.Errorf("%s: %s is stored as %q", format, marked, stored)
			}
		}
		old := &Series{Key: Key{Type: CPU}, Samples: 2, Nanos: 2, tree: tree{
			names: []string{Normalize(a), Normalize(b)}, nodes: []node{{}, {depth: 1, fn: 0, self: 1}, {depth: 1, fn: 1, self: 1}}}}
		if shown := stacksOf(old); shown[CountedAs(a)] != 2 {
			t.Errorf("as an earlier release stored it, %s shows as %v", marked, shown)
		}
	}
}

func TestFunctionsThatDifferInANumberStayApart(t *testing.T) {
	for _, marked := range []string{
		"a/Pool$$Lambda$lambda$submit$«3|4»$1900000000.0x0000000000010000.run", "a/Pool$$Lambda$lambda$submit$«3|4»/0x0000000000010000.run",
		"a/B.lambda$run$«0|1»", "a/B$«1|2».run", "main.handler.func«1|2»", "sha«256|512»_block", "libc.so.6+0x«10420000|20420000»", "0x«7f1c00a01000|7f1c00a02000»",
		"sub_0x«00401000|00402000».cold", "a/B$ByteBuddy$«Advice|Listener2».get", "Shop.<Pay>d__«12|13».MoveNext", "user$fn__«1234|1236».invoke",
		"sub at 0x«00401000|00402000»", "function: 0x«55d0c8e1f2a0|55d0c8e1f3c0»", "<function at 0x«7f8b1c0a3b28|7f8b1c0a4000»>",
	} {
		if a, b := inTwoProcesses(marked); CountedAs(a) == CountedAs(b) {
			t.Errorf("both of %s count as %s", marked, CountedAs(a))
		}
	}
}

// The figures are what 1672ed94 gives. A resend across an upgrade must find them.
func TestGeneratedNamesKeepTheirStoredFingerprint(t *testing.T) {
	var names []string
	for _, marked := range generatedNames {
		a, b := inTwoProcesses(marked)
		names = append(names, a, b)
	}
	pprof := Fingerprint(1, 2, must(Compact(oneLeafEach(names...), Meta{})).Body)
	folded := Fingerprint(1, 2, must(ParseFolded([]byte(strings.Join(names, " 1\n")+" 1"), Meta{})).Body)
	if pprof != 0x24c4fabcf77ecccb || folded != 0xea388692cf63073d {
		t.Errorf("the fingerprints are %#x and %#x", pprof, folded)
	}
}
