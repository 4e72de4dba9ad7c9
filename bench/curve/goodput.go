package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
)

// minute is one line of what test/drills/flood.py writes. Rates are in spans a second.
type minute struct {
	Offered, Taken float64
	RetryFor       string `json:"retry_for"`
}

// drawGoodput draws a dot for each minute of some floods.
func drawGoodput(lines io.Reader) (string, error) {
	var minutes []minute
	var mostOffered, mostTaken float64
	for in := json.NewDecoder(lines); in.More(); {
		var m minute
		if err := in.Decode(&m); err != nil {
			return "", err
		}
		minutes, mostOffered, mostTaken = append(minutes, m), max(mostOffered, m.Offered), max(mostTaken, m.Taken)
	}
	if len(minutes) == 0 {
		return "", errors.New("give the minutes of some floods on standard input")
	}
	const width, height, steps = 2 * panelWidth, 300, 4
	across, up := roundUp(mostOffered/steps)*steps, roundUp(mostTaken)
	x := func(v float64) float64 { return left + v/across*(width-left-right) }
	y := func(v float64) float64 { return height - foot - v/up*(height-foot-legendHeight-10) }
	var b strings.Builder
	fmt.Fprintf(&b, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="11" fill="#24292f"><rect width="%[1]d" height="%[2]d" fill="#fff"/>`+"\n", width, height)
	b.WriteString(`<text x="14" y="20" font-size="14">Thousands of spans a second taken, against those offered</text>` + "\n")
	fmt.Fprintf(&b, `<text x="14" y="38">Each dot is a minute, with <tspan fill="%s" font-weight="bold">senders that retry</tspan> or <tspan fill="%s" font-weight="bold">senders that give up</tspan>. Dashed: all is taken.</text>`+"\n", modelColor, samplingColor)
	for step := range steps + 1 {
		part := float64(step) / steps
		fmt.Fprintf(&b, `<path d="M%d %.1fH%d" stroke="#d8dee4"/><text x="%d" y="%.1f" text-anchor="end">%g</text>`, left, y(part*up), width-right, left-5, y(part*up)+4, part*up/1000)
		fmt.Fprintf(&b, `<text x="%.1f" y="%d" text-anchor="middle">%g</text>`+"\n", x(part*across), height-foot+16, part*across/1000)
	}
	all := min(across, up)
	fmt.Fprintf(&b, `<path d="M%.1f %.1fL%.1f %.1f" stroke="%s" stroke-dasharray="4 3"/>`+"\n", x(0), y(0), x(all), y(all), gateColor)
	for _, m := range minutes {
		color := modelColor
		if m.RetryFor == "1s" {
			color = samplingColor
		}
		fmt.Fprintf(&b, `<circle cx="%.1f" cy="%.1f" r="3" fill="%s" fill-opacity="0.7"/>`+"\n", x(m.Offered), y(m.Taken), color)
	}
	return b.String() + "</svg>\n", nil
}
