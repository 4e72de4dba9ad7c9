package access

import (
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

// LocalOnly guards a port on loopback that asks for no credential. A browser on the same machine would
// let a page of any site use that port, so this answers 403 to the requests that such a page causes.
// names are further host names that the operator trusts, such as that of a proxy in front.
func LocalOnly(next http.Handler, names []string) http.Handler {
	trusted := func(addr string) bool {
		return IsLocal(addr) || slices.ContainsFunc(names, func(name string) bool { return strings.EqualFold(name, hostOf(addr)) })
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if problem := fromOtherSite(r, trusted); problem != "" {
			http.Error(w, problem+". This node has no token, so it serves only its own machine: "+
				"use localhost, or give the node a token_file, or list that name in its shared_names", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// fromOtherSite says what shows that a request comes from another site's page, or returns "".
func fromOtherSite(r *http.Request, trusted func(addr string) bool) string {
	// A site can point its own name at loopback, and its page may then read the answers. It cannot do so with an IP address.
	if r.Host != "" && !trusted(r.Host) {
		if _, err := netip.ParseAddr(hostOf(r.Host)); err != nil {
			return fmt.Sprintf("The request is for the host %.100q", r.Host)
		}
	}
	if origin := r.Header.Get("Origin"); origin != "" {
		if u, err := url.Parse(origin); err != nil || u.Host != r.Host && !trusted(u.Host) || u.Host == "" {
			return fmt.Sprintf("The request comes from a page of %.100q", origin)
		}
		return ""
	}
	// Images, scripts and frames are fetched without an Origin. Following a link to the UI is fine.
	if r.Header.Get("Sec-Fetch-Site") == "cross-site" && r.Header.Get("Sec-Fetch-Dest") != "document" {
		return "The request comes from a page of another site"
	}
	return ""
}

// IsLocal reports whether a host, with or without a port, can only mean this machine.
func IsLocal(addr string) bool {
	host := hostOf(addr)
	if host == "localhost" || strings.HasSuffix(host, ".localhost") {
		return true
	}
	ip, err := netip.ParseAddr(host)
	return err == nil && ip.IsLoopback()
}

func hostOf(addr string) string {
	return strings.TrimSuffix(strings.ToLower((&url.URL{Host: addr}).Hostname()), ".")
}
