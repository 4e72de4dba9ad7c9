package config

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/node/pki"
	"tracefold/internal/span"
)

// minSpoolBytes holds a few windows of one span each.
const minSpoolBytes = 4 << 10

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

var dnsPattern = regexp.MustCompile(`^[A-Za-z0-9_-]+(\.[A-Za-z0-9_-]+)*$`)

// minBudget is over any count of gigabytes that was typed without its unit.
const minBudget = 128 << 10

// problems gathers what is wrong with a configuration.
type problems []error

func (p *problems) need(ok bool, format string, args ...any) {
	if !ok {
		*p = append(*p, fmt.Errorf(format, args...))
	}
}

func (p *problems) name(field, value string) {
	p.need(namePattern.MatchString(value), "%s is %q: use 1 to 63 letters, digits, dots, dashes or underscores", field, value)
}

func (p *problems) address(field, value string) {
	_, port, err := net.SplitHostPort(value)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	p.need(err == nil, "%s is %q: write it as host:port", field, value)
}

// Check returns everything that is wrong with n.
func (n Node) Check() error {
	var p problems
	p.name("name", n.Name)
	if n.Installation != "" {
		p.name("installation", n.Installation)
	}
	p.need(n.DataDir != "", "data_dir is missing")
	p.need(n.TLS.CA != "" && n.TLS.Cert != "" && n.TLS.Key != "", "tls needs ca, cert and key; `tracefold init` makes them")
	p.address("peer", n.Peer)
	p.need(len(n.Voters)%2 == 1, "voters lists %d nodes: it needs an odd number, such as 1, 3 or 5", len(n.Voters))
	for _, v := range n.Voters {
		p.name("a voter's name", v.Name)
		p.address("a voter's peer", v.Peer)
		p.address("a voter's raft", v.Raft)
	}
	for name, addr := range n.Peers {
		p.name("a name under peers", name)
		p.address("an address under peers", addr)
	}
	if n.Raft != "" {
		p.address("raft", n.Raft)
	}
	for _, name := range n.SharedNames {
		err := CheckSharedName(name)
		p.need(err == nil, "%v", err)
	}
	p.need(n.Window >= time.Second && n.Window <= 10*time.Minute && n.Window%time.Second == 0,
		"window is %s: use whole seconds from 1s to 10m", n.Window)
	for key, size := range map[string]Bytes{"disk_bytes": n.DiskBytes, "memory_bytes": n.MemoryBytes} {
		p.need(size == 0 || size >= minBudget, "%s is only %d bytes: give a unit, as in %dGiB", key, size, size)
	}
	for key, age := range n.ages() {
		p.need(age == 0 || age >= time.Second, "%s is %s: give an age, such as 168h for a week", key, age)
	}
	p.need(n.Bucket == "" || isBucket(n.Bucket), "bucket must be a URL like https://HOST/NAME, without keys in it")
	p.need(n.Grace >= 0 && n.Grace <= 5*time.Minute, "grace is %s: use 0s to 5m", n.Grace)

	p.address("http", n.HTTP)
	p.need(n.Listen == "" || net.ParseIP(n.Listen) != nil, "listen is %q: give an IP address without a port, such as 0.0.0.0", n.Listen)
	switch n.Role {
	case pki.Edge:
		p.address("otlp_grpc", n.OTLPGRPC)
		p.name("region", n.Region)
		p.need(!n.HasRoles(), "sign_in and viewer_token_file do nothing on an edge: give them to every center node")
		p.need(n.RemoteWrite.URL == "" && len(n.Alertmanager.URLs) == 0, "remote_write and alertmanager do nothing on an edge: give them to every center node")
		p.need(len(n.Centers) > 0, "centers is empty: list the centers' link addresses")
		for _, addr := range n.Centers {
			p.address("an entry of centers", addr)
		}
		p.need(n.LinkRate == 0 || n.LinkRate >= MinLinkRate, "link_rate is %d bit/s: the least is %dkbit", n.LinkRate, MinLinkRate/1000)
		p.need(n.SpoolBytes == 0 || n.SpoolBytes >= minSpoolBytes, "spool_bytes is %d: the open windows need at least %d", n.SpoolBytes, minSpoolBytes)
		p.need(n.MaxError == 0 || n.MaxError >= model.MinError && n.MaxError < 1, "max_error is %v: use a share from %v, such as 0.05", n.MaxError, model.MinError)
		dropped, err := span.DroppedKeys(n.DropKeys)
		p.need(err == nil, "drop_keys: %v", err)
		p = append(p, span.CheckDimensions(n.Dimensions, dropped))
	case pki.Center:
		p.address("link", n.Link)
		p.signIn(n.SignIn)
		p.remoteWrite(n.RemoteWrite)
		p.alertmanager(n.Alertmanager)
		p.need(len(n.DropKeys) == 0, "drop_keys does nothing on a center: give it to every edge")
	default:
		p.need(false, "role is %q: use edge or center", n.Role)
	}
	return errors.Join(p...)
}

// Loopback reports whether only this machine can reach addr, a host:port.
func Loopback(addr string) bool {
	host, _, _ := net.SplitHostPort(addr)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// MinLinkRate is the slowest link that works: it must have room for TLS
// handshakes and heartbeats. A lower rate is raised to it.
const MinLinkRate = 64_000

// CheckSharedName fails unless a certificate can hold name.
func CheckSharedName(name string) error {
	if dnsPattern.MatchString(name) || net.ParseIP(name) != nil {
		return nil
	}
	return fmt.Errorf("the shared name %q is no DNS name: give it without a scheme or port", name)
}

// ages returns the settings for retention, by key.
func (n Node) ages() map[string]time.Duration {
	return map[string]time.Duration{
		"retain_models": n.RetainModels, "retain_sums": n.RetainSums, "retain_details": n.RetainDetails,
		"retain_by_window": n.RetainByWindow, "retain_by_ten_minutes": n.RetainByTenMinutes, "retain_by_hour": n.RetainByHour,
	}
}

func isBucket(address string) bool {
	u, err := url.Parse(address)
	return err == nil && (u.Scheme == "http" || u.Scheme == "https") && u.Host != "" && u.User == nil && u.RawQuery == "" && strings.Trim(u.Path, "/") != ""
}
