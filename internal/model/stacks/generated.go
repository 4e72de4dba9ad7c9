package stacks

import (
	"regexp"
	"strings"
)

// Runtimes and frameworks name the code that they generate with a counter, an address or a random text, which differs in each process.
// Left in, that would show one function as many small ones.
//
// The names of a profile go into its Fingerprint, which is stored, so the list in names.go must never change.
// The rules here apply after that list and after the fingerprint is taken: as an edge merges profiles, and again in answers, for what was stored without them.

// variant is one way in which a name differs from process to process.
type variant struct {
	hint    string         // is in every name that the pattern matches, and is quicker to find
	pattern *regexp.Regexp // what lies between its two groups becomes "_"
}

func varies(hint, before, part, after string) variant {
	return variant{hint, regexp.MustCompile("(" + before + ")(?:" + part + ")(" + after + ")")}
}

const address = `0x[0-9a-fA-F]{8,16}`

// inClasses are the variants of the JVM's generated classes, which all have a "$".
var inClasses = []variant{
	varies("$$Lambda", `\$\$Lambda\$[\w$]+?`, `\$\d{4,}(?:[./+_]0x[0-9a-f]+)?(?:[./]\d+)?`, `\b`), // with its method's name
	varies("$$Lambda", `\$\$Lambda`, `_*[+_]0x[0-9a-f]+(?:[./]\d+)?`, `\b`),                       // as converters of JFR write it
	varies("$Proxy", `jdk[./]proxy`, `\d+`, `[./]`),
	varies("By", `\$\$(?:Enhancer|FastClass|KeyFactory)By\w+\$\$`, `[0-9a-f]+`, `\b`),
	varies("$ByteBuddy$", `\$ByteBuddy\$`, `[A-Za-z0-9]{8}`, `\b`),
	varies("$auxiliary$", `\$auxiliary\$`, `[A-Za-z0-9]{7,8}`, `\b`),
	varies("$Hibernate", `\$Hibernate(?:Basic)?(?:Proxy|Instantiator|AccessOptimizer)\$`, `[A-Za-z0-9]{8}`, `\b`),
	varies("$MockitoMock$", `\$MockitoMock\$`, `[A-Za-z0-9]{6,}`, `\b`),
	varies("_$$_j", `_\$\$_(?:jvst|javassist_)`, `[0-9a-f][0-9a-f_]*`, `\b`),
	varies("$Recompilation$", `\$Recompilation\$`, `\d+`, `\$`), // Nashorn
	varies("$eval", `\$eval`, `\d+`, `\b`),                      // Clojure
}

// inNumbers are the variants that have a digit.
var inNumbers = []variant{
	varies("0x", `\w`, `[./]`+address+`|\+`+address+`[./]\d+`, `\.|::|;`),  // the JVM's hidden classes
	varies("0x", `#<[\w:]+:`, address, `\b`),                               // objects of Ruby,
	varies("0x", `<\S+ [^>]*\S at `, address, `>`),                         // and those of Python that have a name too
	varies("-", `\b|_`, `[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}`, ``), // a UUID, as in unpacked libraries
	varies("Serializer_", `ASMSerializer_`, `\d+`, `_`),                    // Fastjson
	varies("lambda_method", `\blambda_method`, `\d+`, `\b`),                // .NET's compiled expressions
	varies("cript", `\b[Ss]cript`, `\d{13,}`, `\b`),                        // Groovy, by the time
	varies("_app_", `_app_\w+?_`, `_+\d{12,}_\d+`, `\b`),                   // templates of Rails
	varies("julia_", `^julia_.+`, `_\d+`, `$`),                             // Julia's compiled methods,
	varies("jfptr_", `^jfptr_.+`, `_\d+`, `$`),                             // and the wrappers
	varies("japi", `^japi[13]_.+`, `_\d+`, `$`),                            // that call them
	varies("(eval ", `\(eval `, `\d+`, `\)`),                               // Perl
	varies("_MEI", `[/\\]_MEI`, `\w{4,}`, `[/\\]`),                         // PyInstaller's folder
	varies("ipykernel_", `\bipykernel_`, `\d+`, `[/\\]`),                   // Jupyter's
	varies("go-build", `\bgo-build`, `\d+`, `[/\\]`),                       // that of go run
	varies("jit", `\bjit(?:ted)?-`, `\d+(?:-\d+)?`, `\.(?:so|dump)`),       // perf's files of compiled code
	varies("perf-", `\bperf-`, `\d+`, `\.map`),                             // and of its symbols
	varies("jna", `\bjna`, `\d{6,}`, `\.tmp`),                              // JNA's unpacked library
	varies("tid=", `^\[.*\btid=`, `\d+`, `\]`),                             // async-profiler's frames for threads
	varies("thread (", `^thread \(`, `0x[0-9A-Fa-f]+|\d+`, `\)`),           // py-spy's,
	varies("process ", `^process `, `\d+`, `:`),                            // and its frames for processes
}

// CountedAs returns the symbol under which a function is counted and shown, given the one that was sent.
func CountedAs(symbol string) string { return namesRaw.counted(symbol) }

// invariant returns a normalized symbol without the parts that differ from process to process, and without credentials.
func invariant(symbol string) string { return nameState(0).counted(symbol) }

// counted is CountedAs for a symbol in some state.
func (state nameState) counted(symbol string) string {
	if state&namesCounted != 0 || state&namesBlanked != 0 && isPlain(symbol) {
		return symbol
	}
	if state&namesRaw != 0 {
		symbol = Normalize(symbol)
	}
	if isOperation(symbol) {
		return symbol
	}
	if name, ok := strings.CutPrefix(symbol, overlapMark); ok {
		return overlapMark + state.invariantText(name)
	}
	s := sourceOf(symbol)
	if same := (source{state.invariantText(s.name), state.invariantText(s.file), s.depth}); same != s {
		return same.symbol()
	}
	return symbol
}

// isPlain reports whether a symbol has nothing that Normalize or a variant could change.
func isPlain(symbol string) bool {
	ascii, digits := scan(symbol)
	return ascii && !digits && len(symbol) <= maxName && strings.IndexByte(symbol, '$') < 0
}

func (state nameState) invariantText(text string) string {
	if state&namesBlanked == 0 {
		text = withoutCredentials(text)
	}
	apply := func(variants []variant) {
		for _, v := range variants {
			if strings.Contains(text, v.hint) {
				text = v.pattern.ReplaceAllString(text, "${1}_${2}")
			}
		}
	}
	if strings.IndexByte(text, '$') >= 0 {
		apply(inClasses)
	}
	if _, hasDigit := scan(text); hasDigit && text != "" {
		apply(inNumbers)
	}
	return text
}
