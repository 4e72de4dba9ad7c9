package span

import (
	"regexp"
	"strings"
)

const hostPattern = `(\[[0-9a-fA-F:]+\]|[\w.-]+)`

// connectionForms find the host and the port in a database's connection string. The first that matches counts.
var connectionForms = []*regexp.Regexp{
	regexp.MustCompile(`^[\w:+.-]+://(?:[^;?]*@)?` + hostPattern + `(?::(\d+))?(?:[/?;,]|$)`),                                                // a URL, or JDBC's
	regexp.MustCompile(`(?i)(?:^|[; (])(?:host|server|data source)\s*=\s*(?:tcp:)?` + hostPattern + `(?:(?:[:,]|.*[; (]port\s*=\s*)(\d+))?`), // ADO.NET's and libpq's
	regexp.MustCompile(`^.*(?:@(?://)?|tcp\()` + hostPattern + `(?::(\d+))?[)/:]`),                                                           // Oracle's, and that of Go's MySQL driver
	regexp.MustCompile(`^` + hostPattern + `(?::(\d+))?(?:,[^@]*)?$`),                                                                        // only addresses, as for Redis
}

// serverOf returns the server that a connection string names, or "". It takes nothing else, since the rest may hold a password.
func serverOf(connection string) string {
	for _, form := range connectionForms {
		if m := form.FindStringSubmatch(connection); m != nil {
			return withPort(strings.Trim(m[1], "[]"), m[2])
		}
	}
	return ""
}
