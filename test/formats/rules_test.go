package formats

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

const versionsID = "group versions"

// breach is a difference from the last release that the group version does not cover.
type breach struct {
	was, now fact // was has no items if the release lacked it
	advice   string
}

func (b breach) String() string {
	was := "nothing"
	if b.was.items != nil {
		was = b.was.String()
	}
	return fmt.Sprintf("%s\n  the last release has:  %s\n  this build has:        %s", b.advice, was, b.now)
}

// breaches compares a build with the last release. It allows the facts in compatible, unless they are versions.
func breaches(released, build, compatible facts) (all []breach) {
	was, now := *released.named(versionsID), *build.named(versionsID)
	last, newest := was.number("newest"), now.number("newest")
	raised := newest > last
	if newest < last || newest > last+1 || now.number("oldest") > last || !raised && now.number("oldest") != was.number("oldest") {
		return []breach{{was, now, fmt.Sprintf("Keep the release's group versions, or set version.Oldest to %d and version.Newest to %d.", last, last+1)}}
	}
	for _, b := range differences(released, build) {
		switch {
		case b.now.kind == group:
		case b.now.kind == sample && !isSampleAt(b.now, last): // the release did not write a later one, and needs no earlier one
		case b.now.kind != format && slices.ContainsFunc(compatible, func(f fact) bool { return f.String() == b.now.String() }):
		case !raised:
			b.advice = fmt.Sprintf("This needs a new group version. Set version.Oldest to %d and version.Newest to %d, and write it only from then on.", last, last+1)
			all = append(all, b)
		default:
			if b.advice = unguarded(b.was, b.now, newest); b.advice != "" {
				all = append(all, b)
			}
		}
	}
	return all
}

// unguarded says what is wrong with a difference in a build that has raised the group version to newest.
func unguarded(was, now fact, newest int) string {
	isNew, isGone := was.items == nil, now.items[0] == gone
	switch {
	case isGone:
		return fmt.Sprintf("A group of version %d still needs this.", newest-1)
	case now.kind == format && isNew && now.number("since") != newest:
		return fmt.Sprintf("Set the new format's Since to %d, and write it only once version.Group has reached that.", newest)
	case now.kind == format && !isNew && (now.number("version") != was.number("version")+1 || now.number("since") != newest || now.number("oldest") > was.number("oldest")):
		return fmt.Sprintf("Give the format Version %d and Since %d, and an Oldest of at most %d.", was.number("version")+1, newest, was.number("oldest"))
	case now.kind == sample:
		return fmt.Sprintf("A group of version %d must get the bytes that it did. Look at the format's Now, or at version.Group, before writing new ones.", newest-1)
	case isNew:
	case now.kind == constant:
		return "Nodes of both builds compare this. Keep it, and add a constant that is used once version.Group has risen."
	case (now.kind == message || now.kind == key) && slices.ContainsFunc(was.items, func(item string) bool { return !slices.Contains(now.items, item) }):
		return fmt.Sprintf("A group of version %d still needs all that the release had here. Only add to it.", newest-1)
	case (now.kind == writer || now.kind == hash) && !now.gated:
		return "This function has changed, but looks at no version. Have it go by its format's Now, or by version.Group."
	}
	return ""
}

// differences returns what has changed, come or gone. A type or a function that only has another name or package is the same.
func differences(released, build facts) (all []breach) {
	among := func(list facts, f fact) bool {
		return slices.ContainsFunc(list, func(g fact) bool {
			return g.kind == f.kind && slices.Equal(g.items, f.items) && (g.name == f.name || g.kind != format && g.kind != sample && g.kind != constant)
		})
	}
	// Only what has lost its name can have been renamed, and only to a name that is new.
	lost := slices.DeleteFunc(slices.Clone(released), func(f fact) bool { return build.named(f.id()) != nil })
	added := slices.DeleteFunc(slices.Clone(build), func(f fact) bool { return released.named(f.id()) != nil })
	for _, was := range released {
		switch now := build.named(was.id()); {
		case now == nil && !among(added, was):
			all = append(all, breach{was: was, now: fact{kind: was.kind, name: was.name, items: []string{gone}}})
		case now != nil && !slices.Equal(was.items, now.items):
			all = append(all, breach{was: was, now: *now})
		}
	}
	for _, now := range added {
		if !among(lost, now) {
			all = append(all, breach{now: now})
		}
	}
	return all
}

func TestTheRules(t *testing.T) {
	const release = `group versions: oldest 1; newest 1
		format TFAB: version 3; oldest 2; since 0
		constant peer.version: "8"
		message link.Beat: A int; B string
		key link: "link/beat"
		writer store.encode: AppendUvarint(.Size)
		hash store.place: return Hash(_)
		sample model at 1: 0123`
	const raise = "newest 1>newest 2, "
	// A change is a list of replacements, each as FROM>TO. It breaches the rules at one fact, or at none.
	for change, want := range map[string]string{
		"link.Beat>link.Heartbeat, store.encode>codec.put": "",
		"version 3>version 4":                              "format TFAB",
		"TFAB>TFAC":                                        "format TFAB, format TFAC",
		"B string>B string; C bool omitempty":              "message link.Beat",
		"A int>A int; Harmless bool":                       "",
		"link/beat>link/heartbeat":                         "key link",
		"AppendUvarint>AppendVarint":                       "writer store.encode",
		"Hash(_)>Hash(_) + 1":                              "hash store.place",
		"0123>4567":                                        "sample model at 1",
		"newest 1>newest 3":                                versionsID,
		"oldest 1; newest 1>oldest 2; newest 2":            versionsID,

		raise + "version 3>version 4, since 0>since 2":                       "",
		raise + "version 3>version 4":                                        "format TFAB",
		raise + "version 3>version 5, since 0>since 2":                       "format TFAB",
		raise + "version 3; oldest 2; since 0>version 4; oldest 4; since 2":  "format TFAB",
		raise + "since 0>since 0\nformat TFAC: version 1; oldest 1; since 2": "",
		raise + "since 0>since 0\nformat TFAC: version 1; oldest 1; since 0": "format TFAC",
		raise + `"8">"9"`: "constant peer.version",
		raise + `B string>B string; C bool, "link/beat">"link/beat"; "link/ack"`: "",
		raise + "B string>C string":                                  "message link.Beat",
		raise + "AppendUvarint>AppendVarint":                         "writer store.encode",
		raise + "AppendUvarint(.Size)>AppendUvarint(.Size); Gated()": "",
		raise + "0123>0123\nsample model at 2: 4567":                 "",
		raise + "0123>4567\nsample model at 2: 4567":                 "sample model at 1",
	} {
		text := release
		for replacement := range strings.SplitSeq(change, ", ") {
			from, to, _ := strings.Cut(replacement, ">")
			text = strings.Replace(text, from, to, 1)
		}
		build := parseFacts(text)
		for i, f := range build {
			build[i].gated = slices.Contains(f.items, "Gated()")
		}
		var got []string
		for _, b := range breaches(parseFacts(release), build, parseFacts("message link.Beat: A int; Harmless bool; B string\nformat TFAB: version 4; oldest 2; since 0")) {
			got = append(got, b.now.id())
		}
		if strings.Join(got, ", ") != want {
			t.Errorf("%q breaches the rules at %q, want %q", change, got, want)
		}
	}
}
