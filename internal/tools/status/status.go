// Package status prints how an installation is doing, from what a center or an
// edge answers.
package status

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"tracefold/internal/base/version"
	"tracefold/internal/center/query"
	"tracefold/internal/edge"
	"tracefold/internal/link"
	"tracefold/internal/node/access"
)

// recent is how far back windows are summed up.
const recent = time.Hour

// Center prints every region, as the center last heard of it.
func Center(ctx context.Context, node access.Client, w io.Writer) error {
	var answer struct {
		Regions    []query.Region
		Windows    []query.Window
		ShortFiles int `json:"short_files"`
		Version    version.Number
		Upgrade    string
	}
	if err := printBucket(ctx, node, w); err != nil { // first, as a center that cannot read its bucket may answer nothing else
		return err
	}
	for _, path := range []string{"regions", fmt.Sprint("windows?from=", time.Now().Add(-recent).Unix())} {
		if err := node.GetJSON(ctx, "/tracefold/v1/"+path, &answer); err != nil {
			return err
		}
	}
	if answer.ShortFiles > 0 || answer.Upgrade != "" {
		fmt.Fprintln(w, "The center")
		printCopiesAndUpgrade(w, answer.ShortFiles, answer.Upgrade)
	}
	for _, r := range answer.Regions {
		fmt.Fprintf(w, "Region %s\n", r.Name)
		printWindows(w, slices.DeleteFunc(slices.Clone(answer.Windows), func(win query.Window) bool { return win.Region != r.Name }))
		if r.Heartbeat == nil {
			line(w, "link", "the region has never reported")
			continue
		}
		beat := r.Heartbeat.Status
		line(w, "link", "%s of %s, from %s to %s; last heard %s ago", rate(beat.UsedBitsPerSecond), rate(beat.BitsPerSecond),
			beat.Shipper, r.Heartbeat.Center, since(r.Heartbeat.At))
		if answer.Version != 0 && beat.Version > answer.Version {
			line(w, "ahead", "at version %d, so its windows wait until the center has finished an upgrade from %d", beat.Version, answer.Version)
		}
		var progress edge.Progress
		if len(beat.Detail) > 0 {
			if err := json.Unmarshal(beat.Detail, &progress); err != nil {
				return err
			}
		}
		printRegion(w, edge.Status{
			Nodes: beat.Nodes, SpoolBytes: beat.SpoolBytes, SpoolLimit: beat.SpoolLimit, SpoolWindows: beat.SpoolWindows, Progress: progress,
		})
	}
	return printReceivers(ctx, node, w)
}

// Edge prints a region as one of its nodes sees it, which needs no link.
func Edge(ctx context.Context, node access.Client, w io.Writer) error {
	var st edge.Status
	if err := node.GetJSON(ctx, edge.StatusPath, &st); err != nil {
		return err
	}
	fmt.Fprintf(w, "Region %s, seen from %s\n", st.Region, st.Node)
	line(w, "windows", "committed until %s; last cut %s ago", st.NextWindow.Format(time.RFC3339), since(st.Time))
	printRegion(w, st)
	line(w, "disk", "%s of %s on this node", size(st.DiskBytes), size(st.DiskBudget))
	return nil
}

func printWindows(w io.Writer, windows []query.Window) {
	counts := map[string]int{}
	var latest query.Window
	for _, win := range windows {
		counts[string(win.State)]++
		if len(win.Incomplete) > 0 {
			counts["incomplete"]++
		}
		if win.Coarsened {
			counts["coarsened"]++
		}
		if win.AppliedAt != nil {
			latest = win
		}
	}
	var parts []string
	for _, state := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprint(counts[state], " ", state))
	}
	if len(windows) > 0 && counts["pending"] == len(windows) { // the region may be new
		parts = []string{"none delivered"}
	}
	line(w, "windows", "%s in the last hour", cmp.Or(strings.Join(parts, ", "), "none"))
	if latest.AppliedAt != nil {
		line(w, "latest", "ended %s ago, with %s spans in %s", since(latest.End), humanize.Comma(int64(latest.Spans)), size(latest.ModelBytes))
	}
}

func printRegion(w io.Writer, st edge.Status) {
	up, voters := 0, 0
	var notes, voting []string
	for _, n := range st.Nodes {
		if n.Voter {
			voters++
		}
		if n.Voter && n.Up && !n.Leaderless {
			voting = append(voting, n.Name)
		}
		if n.Up {
			up++
		}
		if state := nodeState(n, st.Leader); state != "" {
			notes = append(notes, "; "+n.Name+" "+state)
		}
	}
	line(w, "nodes", "%d of %d up%s", up, len(st.Nodes), strings.Join(notes, ""))
	if len(st.Nodes) > 1 && len(voting) == voters/2+1 {
		line(w, "voters", "none to spare: the region depends on %s", strings.Join(voting, " and "))
	}
	if l := st.Load; l.Node != "" {
		line(w, "load", "%d%% of the limit, by the %s of %s", l.Percent, strings.Replace(l.Of, "cpu", "CPU", 1), l.Node)
	}
	for _, name := range slices.Sorted(maps.Keys(st.Spared)) {
		line(w, "spared", "%s is slow, so the others do its work until it is well: %s", name, st.Spared[name])
	}
	if st.Copies == 1 {
		line(w, "copies", "one only: losing this node's disk loses what is not yet delivered")
	}
	printCopiesAndUpgrade(w, st.ShortFiles, st.Upgrade)
	left := ""
	if st.SpoolSeconds != nil {
		left = fmt.Sprintf("; room for %s more", time.Duration(min(*st.SpoolSeconds, 1e9))*time.Second)
	}
	line(w, "spool", "%s of %s in %d windows%s", size(st.SpoolBytes), size(st.SpoolLimit), st.SpoolWindows, left)
	sample := "there is no sample"
	if st.Real.SampleOneIn > 0 {
		sample = "the sample is 1 trace in " + humanize.Comma(st.Real.SampleOneIn)
	}
	line(w, "recall", "reaches back %s; %s", time.Duration(st.Real.RecallSeconds)*time.Second, sample)
	if st.CountedOnly > 0 {
		line(w, "overload", "only counts %.0f%% of its traces, and keeps no trees or values of those", math.Ceil(100*st.CountedOnly))
	}
	if why := cmp.Or(st.Pushback, st.Refusing); why != "" {
		line(w, "refusing", "%s", why)
	}
	if st.Stalled != "" {
		line(w, "stalled", "%s", st.Stalled)
	}
	if st.Awaited > 0 {
		line(w, "waiting", "for %d segments on nodes that are away; see `tracefold declare-lost`", st.Awaited)
	}
	for _, doubt := range st.Doubts {
		line(w, "", "%s", doubt)
	}
}

func printCopiesAndUpgrade(w io.Writer, shortFiles int, upgrade string) {
	if shortFiles > 0 {
		line(w, "copies", "%d stored files are short of a copy: replace no machine until this line is gone", shortFiles)
	}
	if upgrade != "" {
		line(w, "upgrade", "%s", upgrade)
	}
}

func nodeState(n link.Node, leader string) string {
	switch {
	case !n.Up:
		return "is away"
	case n.Draining:
		return "is draining"
	case n.Name == leader:
		return "leads"
	}
	return ""
}

func line(w io.Writer, label, format string, args ...any) {
	fmt.Fprintf(w, "  %-9s %s\n", label, fmt.Sprintf(format, args...))
}

func size(bytes int64) string         { return humanize.Bytes(uint64(bytes)) }
func rate(bits int64) string          { return humanize.SIWithDigits(float64(bits), 1, "bit/s") }
func since(t time.Time) time.Duration { return time.Since(t).Round(time.Second) }
