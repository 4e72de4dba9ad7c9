package status

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"

	"tracefold/internal/center/notify"
	"tracefold/internal/node/access"
)

// printReceivers says how sending series and alerts goes, if the center does either.
func printReceivers(ctx context.Context, node access.Client, w io.Writer) error {
	var answer struct{ Receivers []notify.Health }
	var refused *access.StatusError
	if err := node.GetJSON(ctx, notify.Path, &answer); errors.As(err, &refused) && refused.Code == http.StatusNotFound {
		return nil // a center of release 0ab53f81 or earlier
	} else if err != nil {
		return err
	}
	for _, h := range answer.Receivers {
		fmt.Fprintf(w, "%s %s\n", map[string]string{notify.RemoteWrite: "Remote write to", notify.Alertmanager: "Alertmanager at"}[h.Kind], h.URL)
		switch {
		case h.Node == "":
			line(w, "sending", "no node has reported on it yet")
			continue
		case h.Error != "":
			line(w, "failing", "for %s, from %s: %s", since(h.FailingSince), h.Node, h.Error)
		default:
			line(w, "sending", "from %s", h.Node)
		}
		if h.Kind == notify.Alertmanager {
			line(w, "alerts", "%d firing", h.Firing)
		}
		var ages []string
		for _, region := range slices.Sorted(maps.Keys(h.SentUntil)) {
			ages = append(ages, fmt.Sprintf("%s until %s ago", region, since(h.SentUntil[region])))
		}
		if len(ages) > 0 {
			line(w, "sent", "%s", strings.Join(ages, ", "))
		}
		if h.Refusal != "" {
			line(w, "refused", "some samples, last %s ago: %s", since(h.RefusedAt), h.Refusal)
		}
		if len(h.UnknownLabels) > 0 {
			line(w, "labels", "no series has %s: no region has such a dimension", strings.Join(h.UnknownLabels, " or "))
		}
	}
	return nil
}
