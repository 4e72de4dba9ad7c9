// Command curve draws fidelity against the link's rate, as SVG. It reads the
// lines that `tracefold fidelity --workload ... --link ... --json` prints, one
// for each rate; docs/reference/fidelity.md has the whole command.
package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"

	"tracefold/internal/tools/fidelity"
	"tracefold/internal/tools/fidelity/trial"
)

const (
	columns                 = 3
	panelWidth, panelHeight = 300, 200
	left, right, top, foot  = 46, 22, 34, 30 // a panel's margins
	legendHeight            = 44

	modelColor, samplingColor, gateColor = "#1f6feb", "#d9730d", "#6e7781"
)

// panel is one small chart. Each line has a value for each rate, or is nil.
type panel struct {
	title                 string
	model, sampling, gate []float64
}

func main() {
	var results []trial.Result
	for in := json.NewDecoder(os.Stdin); in.More(); {
		var r trial.Result
		if err := in.Decode(&r); err != nil {
			log.Fatal(err)
		}
		results = append(results, r)
	}
	if len(results) < 2 {
		log.Fatal("give the results of at least two rates on standard input")
	}
	slices.SortFunc(results, func(a, b trial.Result) int { return cmp.Compare(b.LinkRate, a.LinkRate) })
	fmt.Print(draw(results))
}

// panels are in the order in which the model gives things up.
func panels(results []trial.Result) []panel {
	size, flagged := panel{title: "Second window, Mbit/s (dashed: half the link)"}, panel{title: "Services flagged as coarsened"}
	for _, r := range results {
		if len(r.Models) < 2 {
			log.Fatal("give --windows 2: the first model also carries all names and symbols")
		}
		size.model = append(size.model, float64(r.Models[1].LinkBytes)*8e-6/r.Window.Seconds())
		size.gate = append(size.gate, float64(r.LinkRate)/2e6)
		flagged.model = append(flagged.model, float64(r.FlaggedServices))
	}
	return []panel{
		size, flagged,
		measure(results, "profile_functions", "Worst function's share, points off", 100),
		measure(results, "attributes_past", "Attributes past their gate, %", 100),
		measure(results, "critical_path_slow", "Critical path in the slowest 1%, TV", 1),
		measure(results, "percentiles", "p50 and p99 of the worst key, % off", 100),
		measure(results, "shapes", "Whole-tree shapes missing, %", 100),
		measure(results, "edges", "Edges misplaced, %", 100),
		measure(results, "counts", "Span counts misplaced, %", 100),
	}
}

func measure(results []trial.Result, id, title string, scale float64) panel {
	p := panel{title: title}
	for _, r := range results {
		i := slices.IndexFunc(r.Rows, func(row fidelity.Row) bool { return row.ID == id })
		if i < 0 || r.Rows[i].All == nil || r.Rows[i].Sampling == nil {
			log.Fatalf("the result for %d bit/s lacks the measure %s", r.LinkRate, id)
		}
		row := r.Rows[i]
		p.model, p.sampling = append(p.model, scale**row.All), append(p.sampling, scale**row.Sampling)
	}
	return p
}

func draw(results []trial.Result) string {
	all := panels(results)
	width, height := columns*panelWidth, legendHeight+(len(all)+columns-1)/columns*panelHeight
	var b strings.Builder
	fmt.Fprintf(&b, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="11" fill="#24292f">`+"\n", width, height)
	fmt.Fprintf(&b, `<rect width="%d" height="%d" fill="#fff"/>`+"\n", width, height)
	fmt.Fprintf(&b, `<text x="14" y="26" font-size="14">Error against the link's rate in Mbit/s: <tspan fill="%s" font-weight="bold">the model</tspan>, flagged services included, and <tspan fill="%s" font-weight="bold">uniform sampling</tspan> at the same bytes</text>`+"\n", modelColor, samplingColor)
	for i, p := range all {
		fmt.Fprintf(&b, `<g transform="translate(%d %d)">`+"\n", i%columns*panelWidth, legendHeight+i/columns*panelHeight)
		p.draw(&b, results)
		b.WriteString("</g>\n")
	}
	return b.String() + "</svg>\n"
}

func (p panel) draw(b *strings.Builder, results []trial.Result) {
	ceiling := roundUp(slices.Max(slices.Concat(p.model, p.sampling, p.gate)))
	x := func(i int) int { return left + 14 + i*(panelWidth-left-right-14)/(len(results)-1) }
	y := func(v float64) float64 { return panelHeight - foot - v/ceiling*(panelHeight-foot-top) }
	fmt.Fprintf(b, `<text x="14" y="14" font-size="12" font-weight="bold">%s</text>`+"\n", p.title)
	for _, v := range []float64{0, ceiling / 2, ceiling} {
		fmt.Fprintf(b, `<path d="M%d %.1fH%d" stroke="#d8dee4"/><text x="%d" y="%.1f" text-anchor="end">%g</text>`+"\n", left, y(v), panelWidth-right, left-5, y(v)+4, v)
	}
	for i, r := range results {
		fmt.Fprintf(b, `<text x="%d" y="%d" text-anchor="middle">%g</text>`+"\n", x(i), panelHeight-foot+16, float64(r.LinkRate)/1e6)
	}
	line := func(values []float64, color, style string) {
		var points []string
		for i, v := range values {
			points = append(points, fmt.Sprintf("%d,%.1f", x(i), y(v)))
		}
		if points != nil {
			fmt.Fprintf(b, `<polyline points="%s" fill="none" stroke="%s" %s/>`+"\n", strings.Join(points, " "), color, style)
		}
	}
	line(p.gate, gateColor, `stroke-dasharray="4 3"`)
	line(p.sampling, samplingColor, `stroke-width="2"`)
	line(p.model, modelColor, `stroke-width="2"`)
	for i, v := range p.model {
		label := fmt.Sprintf("%.2g", v)
		if v >= 10 {
			label = fmt.Sprintf("%.0f", v)
		}
		fmt.Fprintf(b, `<circle cx="%d" cy="%.1f" r="3" fill="%s"/><text x="%[1]d" y="%.1[4]f" text-anchor="middle" fill="%[3]s">%[5]s</text>`+"\n", x(i), y(v), modelColor, y(v)-7, label)
	}
}

// roundUp returns the least round number that is at least v.
func roundUp(v float64) float64 {
	for power := 1.0; ; power *= 10 {
		for _, step := range []float64{1, 2, 3, 4, 6, 8} {
			if n := step * power / 100; n >= v {
				return n
			}
		}
	}
}
