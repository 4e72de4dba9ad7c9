package stacks

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"
)

// SampleTypes is Pyroscope's sample_type_config: what each of a pprof's sample types counts, by its name in lower case.
// Pyroscope's senders use it for types that they have named themselves.
type SampleTypes map[string]SampleType

// SampleType is what a sender says about one sample type.
type SampleType struct {
	Units       string `json:"units"` // "samples" for time; "objects", "bytes" and others for anything else
	DisplayName string `json:"display-name"`
}

// UnmarshalJSON reads the config with its texts in lower case, as a pprof's types are read.
func (types *SampleTypes) UnmarshalJSON(text []byte) error {
	return json.Unmarshal([]byte(strings.ToLower(string(text))), (*map[string]SampleType)(types))
}

// standardName returns the name under which to read a sample type. One that counts something
// other than time gets a name that means nothing, and one of the sender's own that counts samples is "samples".
func (types SampleTypes) standardName(name string) string {
	switch units := types[name].Units; {
	case isOtherUnit(units):
		return "other"
	case units != "samples" || timeType(name) >= 0 || name == "time" || slices.Contains(OtherTypes, name):
		return name
	}
	return "samples"
}

// isOtherUnit reports whether a sender's units are of something other than time.
func isOtherUnit(units string) bool { return units != "" && units != "samples" && nanosPer[units] == 0 }

var otherWord = regexp.MustCompile(`(^|[^a-z])(cycle|instruction|branch|miss|fault|migration|switch|alloc|inuse|heap|memory|object|byte|exception|lock|block|mutex|contention)`)

// countsOther reports whether the name of a pprof's counts says that they are not samples of time, as "cpu-cycles" does.
// Those that perf took by such events, named like "cpu-cycles_sample", are.
func countsOther(name string) bool {
	if timeType(name) >= 0 {
		return otherWord.MatchString(name) && !strings.Contains(name, "sample")
	}
	return otherWord.MatchString(name) || strings.Contains(name, "thread") || strings.Contains(name, "goroutine")
}

// timeType returns Wall if the sender shows its plain counts of samples as wall time, and otherwise "".
func (types SampleTypes) timeType() string {
	for name, t := range types {
		if types.standardName(name) == "samples" && timeType(t.DisplayName) == typeIndex(Wall) {
			return Wall
		}
	}
	return ""
}

// OtherTypes is what senders call profiles, or sample types, that never hold CPU or wall time.
// A profile under any other name must be read to find out.
var OtherTypes = []string{
	"memory", "mutex", "block", "goroutine", "goroutines", "goroutineleak", "goroutine_leak", "contentions", "delay",
	"alloc_objects", "alloc_space", "inuse_objects", "inuse_space",
}
