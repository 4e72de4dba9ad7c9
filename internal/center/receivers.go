package center

import (
	"cmp"
	"context"
	"net"
	"net/http"

	"tracefold/internal/center/analysis"
	"tracefold/internal/center/archive"
	"tracefold/internal/center/notify"
	"tracefold/internal/center/notify/alerts"
	"tracefold/internal/center/notify/remotewrite"
	"tracefold/internal/center/signin"
	"tracefold/internal/node/config"
)

// senders returns what to run for the receivers of series and of alerts that are configured.
func (c *center) senders() (all []func(context.Context), _ error) {
	if cfg := c.Config.RemoteWrite; cfg.URL != "" {
		sender, err := remotewrite.New(cfg, c.engine, c.live, c.Cluster, c.Store)
		if err != nil {
			return nil, err
		}
		all = append(all, sender.Run)
	}
	if cfg := c.Config.Alertmanager; len(cfg.URLs) > 0 {
		routes := http.NewServeMux()
		analysis.New(c.engine).Mount(routes) // with turns of its own, so that no page waits for a crowd of operators
		search := func(ctx context.Context, q archive.Query) (*archive.Results, error) {
			q.Bare = true // an alert has only the trace's id, and its link opens only for an investigator
			return c.archive.Search(signin.AsCenter(ctx, notify.Alertmanager), q)
		}
		cfg.CenterURL = cmp.Or(cfg.CenterURL, browserURL(c.Config))
		sender, err := alerts.New(cfg, alerts.Sources{Engine: c.engine, Analysis: routes, RealTraces: search}, c.Cluster)
		if err != nil {
			return nil, err
		}
		all = append(all, sender.Run)
	}
	return all, nil
}

// browserURL returns where operators most likely reach the center.
func browserURL(cfg config.Node) string {
	if cfg.SignIn.OIDC != nil {
		return cfg.SignIn.OIDC.URL
	}
	host, port, _ := net.SplitHostPort(cfg.HTTP) // the configuration is checked
	if len(cfg.SharedNames) > 0 {
		host = cfg.SharedNames[0]
	} else if host == "" || net.ParseIP(host).IsUnspecified() {
		host, _, _ = net.SplitHostPort(cfg.Peer)
	}
	if cfg.TLS.Serve {
		return "https://" + net.JoinHostPort(host, port)
	}
	return "http://" + net.JoinHostPort(host, port)
}
