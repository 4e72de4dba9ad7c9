package main

import (
	"bufio"
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"sort"
	"strings"
	"time"
)

// machine is what one folder holds: a node's samples and its log, or a sender's lines.
type machine struct {
	name    string
	samples []sample
	events  []event
	seconds []second
}

// second is a line of `tracefold load --seconds --json`.
type second struct {
	End      time.Time
	Start    time.Time // only the last line, which sums the run up, has it
	Spans    int64
	Requests int64
	P50      time.Duration `json:"ack_p50_ns"`
	P99      time.Duration `json:"ack_p99_ns"`
}

// event is a line of a log that says how far a node has got with a window.
type event struct {
	message string
	window  time.Time
	fields  map[string]string
}

func (e event) seconds(field string) float64 {
	d, _ := time.ParseDuration(e.fields[field]) // 0 if the line lacks it
	return d.Seconds()
}

var (
	logLine = regexp.MustCompile(`INFO (Sealed a shard|Merged slots|Committed a window|Took a delivery) (.*)`)
	field   = regexp.MustCompile(`(\w+)=("[^"]*"|\S+)`)
)

func parseEvent(line string) (e event, ok bool) {
	match := logLine.FindStringSubmatch(line)
	if match == nil {
		return e, false
	}
	e = event{message: match[1], fields: map[string]string{}}
	for _, f := range field.FindAllStringSubmatch(match[2], -1) {
		e.fields[f[1]] = strings.Trim(f[2], `"`)
	}
	window, err := time.Parse(time.RFC3339, e.fields["window"])
	e.window = window
	return e, err == nil
}

func readMachine(dir string) (*machine, error) {
	m := &machine{name: filepath.Base(dir)}
	// A process that is killed can leave half a line, which is skipped.
	for name, take := range map[string]func([]byte){
		"samples.jsonl": func(line []byte) {
			if s := (sample{}); json.Unmarshal(line, &s) == nil {
				m.samples = append(m.samples, s)
			}
		},
		"load.jsonl": func(line []byte) {
			if s := (second{}); json.Unmarshal(line, &s) == nil && s.Start.IsZero() {
				m.seconds = append(m.seconds, s)
			}
		},
		"node.log": func(line []byte) {
			if e, ok := parseEvent(string(line)); ok {
				m.events = append(m.events, e)
			}
		},
	} {
		if err := eachLine(filepath.Join(dir, name), take); err != nil && !os.IsNotExist(err) {
			return nil, err
		}
	}
	return m, nil
}

func eachLine(path string, take func([]byte)) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	lines := bufio.NewScanner(f)
	for lines.Buffer(nil, 1<<24); lines.Scan(); {
		take(lines.Bytes())
	}
	return lines.Err()
}

// between returns the machine's use from the sample at or before one time to that at or after another.
func (m *machine) between(from, to time.Time) use {
	if len(m.samples) == 0 {
		return use{}
	}
	a := m.samples[max(sort.Search(len(m.samples), func(i int) bool { return m.samples[i].At.After(from) })-1, 0)].use
	b := m.samples[sort.Search(len(m.samples)-1, func(i int) bool { return !m.samples[i].At.Before(to) })].use
	b.add(a, -1)
	return b
}

func (u *use) add(v use, times float64) {
	u.User, u.Kernel, u.Others = u.User+times*v.User, u.Kernel+times*v.Kernel, u.Others+times*v.Others
	u.Disk, u.Stolen, u.Idle, u.Sent = u.Disk+times*v.Disk, u.Stolen+times*v.Stolen, u.Idle+times*v.Idle, u.Sent+times*v.Sent
}

func (u use) all() float64 { return u.User + u.Kernel + u.Others + u.Disk + u.Stolen + u.Idle }
