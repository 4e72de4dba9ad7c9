package former

import (
	"regexp"
	"strings"
)

var (
	// redisLogin matches a command that logs in, up to the user and the password.
	redisLogin = regexp.MustCompile(`(?i)^\s*(hello\s+\d+\s+(setname\s+\S+\s+)?)?auth\s+`)
	// redisSetup matches the other commands with which a client opens a connection.
	redisSetup = regexp.MustCompile(`(?i)^\s*(select \d+\s*$|(hello|client|ping|multi|readonly)\b)`)
	// redisHidden matches what clients record in place of the arguments.
	redisHidden = regexp.MustCompile(`^([?* ]*|\[\d+ other arguments\])$`)
)

// redisLogins blanks what follows AUTH in a database's statement. A pipeline has a command on each line.
// The search ends at the first line that does not open a connection, since a line of SQL may start with a table named auth.
func redisLogins(s string) string {
	f := finder{s: s}
	at := 0
	for line := range strings.Lines(s) {
		command := strings.TrimRight(line, spaces)
		if rest := strings.TrimLeft(command, spaces); len(command) == len(line) && rest != "" && lower(rest[0]) != 'a' && lower(rest[0]) != 'h' {
			break // most statements are one line, and are spared the patterns
		}
		if login := redisLogin.FindString(command); login != "" {
			if !redisHidden.MatchString(command[len(login):]) {
				f.add(at+len(login), at+len(command))
			}
		} else if command != "" && !redisSetup.MatchString(command) {
			break
		}
		at += len(line)
	}
	return f.result()
}
