package redact

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// The endings are compared in lower case, and without dots, dashes and underscores. So apikey stands for X-Api-Key too.
var (
	secretEndings = []string{"authorization", "cookie", "cookies", "password", "passwords", "passwd", "passphrase", "secret", "token", "jwt",
		"credential", "credentials", "apikey", "apikeys", "privatekey", "secretkey", "accesskey", "accountkey", "subscriptionkey", "authkey",
		"licensekey", "applicationkey", "functionskey", "masterkey", "signingkey", "encryptionkey", "secretkeybase", "dbpass", "dbpwd", "mysqlpwd",
		"passwordconfirmation", "passwordconfirm", "clientassertion", "jwtassertion", "samlresponse", "codeverifier",
		"honeycombteam", "sentryauth", "registryauth", "basicauth", "rediscliauth"}
	// These tokens mark a place in a list or a stream, and open nothing.
	harmlessEndings = []string{"pagetoken", "nextpagetoken", "nexttoken", "paginationtoken", "continuationtoken", "resumetoken", "cancellationtoken", "firsttoken"}
	// These are credentials as parameters of URLs and connection strings, but have other meanings as attributes.
	parameterEndings = []string{"signature", "awsaccesskeyid", "jsessionid", "phpsessid"}
	parameterNames   = []string{"sig", "pwd", "pass", "auth"}
	// These are credentials only with some values.
	commonNames = []string{"code", "key"}
)

// Key reports whether all the text under an attribute's key, or under a header's name, is a credential.
func Key(key string) bool {
	return isSecretName(strings.TrimSuffix(key, "]")) || isOneCookie(key) // a form has user[password]
}

// NamesCredential reports whether a map's entry says that the entry beside it is a credential, as in {name: "X-Api-Key", value: "x"}.
// In a JSON Patch, the value goes under each part of its path.
func NamesCredential(key, text string) bool {
	if isOneOf(key, "path") && !strings.ContainsAny(text, spaces) {
		for part := range strings.SplitSeq(text, "/") {
			if Key(part) {
				return true
			}
		}
	}
	return isOneOf(key, "name", "key", "header") && !strings.ContainsAny(text, spaces) && Key(text)
}

// Beside returns the kind of the text under a key, in a map that has such an entry.
func (k Kind) Beside(key string) Kind {
	if isOneOf(key, "value", "values") {
		return Credential
	}
	return k.Under(key)
}

// isOneCookie knows the keys of senders that make an attribute of each cookie.
func isOneCookie(key string) bool {
	for _, prefix := range [...]string{"http.request.header.cookie.", "http.response.header.set-cookie.", "http.response.header.set_cookie."} {
		if n := len(prefix); len(key) >= n && key[n-1] == '.' && strings.EqualFold(key[:n], prefix) {
			return true
		}
	}
	return false
}

func isSecretName(name string) bool {
	if !mayMatter(name) {
		return false
	}
	if at := endingAt(name, "bin"); at > 0 { // gRPC's binary headers
		name = name[:at]
	}
	return hasEnding(name, secretEndings) && !slices.ContainsFunc(harmlessEndings, func(ending string) bool {
		at := endingAt(name, ending) // which must start a word, unlike that of STATUSPAGE_TOKEN
		return at == 0 || at > 0 && (!isLetter(name[at-1]) || name[at] < 'a' && name[at-1] >= 'a')
	})
}

func isSecretParameter(name string) bool {
	return hasEnding(name, parameterEndings) || isOneOf(name, parameterNames...) || strings.HasSuffix(name, "_PASS") || strings.HasSuffix(name, "_PWD")
}

// known has the words that the scanner knows, grouped by their last three letters. Nearly all others are turned down by those alone.
var (
	known       = [][]string{nil}
	lastLetters [1 << 15]uint8 // a place in known
)

func init() {
	words := slices.Concat(secretEndings, parameterEndings, parameterNames, sqlWords, commonNames, []string{"bin"})
	for word := range keywords {
		words = append(words, word)
	}
	for word, p := range maps.Clone(programs) {
		words, programs[word+".exe"] = append(words, word, word+".exe"), p
	}
	for _, start := range formStarts {
		makeNotable(start[:3], true)
	}
	for _, word := range words {
		makeNotable(word[len(word)-3:], false)
		place := markOf(word)
		if *place == 0 {
			*place, known = uint8(len(known)), append(known, nil)
		}
		known[*place] = append(known[*place], strings.NewReplacer("-", "", ".", "").Replace(word))
	}
}

func markOf(word string) *uint8 { return &lastLetters[hashOf(word[len(word)-3:])] }

// hashOf ignores the case of three letters.
func hashOf(three string) uint {
	return uint(three[0]&31)<<10 | uint(three[1]&31)<<5 | uint(three[2]&31)
}

func mayMatter(word string) bool {
	return len(word) >= 3 && *markOf(word) != 0 && hasEnding(word, known[*markOf(word)])
}

func hasEnding(name string, endings []string) bool {
	return slices.ContainsFunc(endings, func(ending string) bool { return endingAt(name, ending) >= 0 })
}

// endingAt returns where an ending starts in a name, or -1.
func endingAt(name, ending string) int {
	for i, j := len(name)-1, len(ending)-1; i >= 0; i-- {
		switch c := name[i]; {
		case c == '_' || c == '-' || c == '.':
		case lower(c) != ending[j]:
			return -1
		case j == 0:
			return i
		default:
			j--
		}
	}
	return -1
}

func isOneOf(word string, words ...string) bool {
	return slices.ContainsFunc(words, func(w string) bool { return len(w) == len(word) && strings.EqualFold(w, word) })
}

// flag says what follows a command's flag.
type flag uint8

const (
	passwordFlag flag = iota + 1
	loginFlag         // user:password
	oracleFlag        // user/password, or another option of an Oracle tool
)

// program has the flags that take a credential only in one command.
type program struct {
	flags     map[string]flag
	attached  string   // the flag that its value may follow without a space
	others    []string // the flags that only begin like that one
	joins     string   // the letters of flags that may stand before another in one word, as in -su
	isOracles bool     // it takes a login as user/password
	first     *program // of the same command line
}

// after returns p, which knows the flags of the line's first program too. Its name may only be a part of one of that one's arguments.
func (p program) after(earlier *program) *program {
	if earlier != nil {
		p.first = cmp.Or(earlier.first, earlier)
	}
	return &p
}

var (
	mysql = &program{attached: "-p"}
	dashP = &program{flags: map[string]flag{"-p": passwordFlag}, attached: "-p", others: []string{"-port", "-path", "-profile", "-project", "-provider", "-proxy"}}

	programs = map[string]*program{
		"mysql": mysql, "mysqldump": mysql, "mysqladmin": mysql, "mariadb": mysql, "mariadb-dump": mysql,
		"mongo": dashP, "mongosh": dashP, "mongodump": dashP, "mongorestore": dashP, "login": dashP,
		"curl":      {flags: map[string]flag{"-u": loginFlag, "--user": loginFlag, "-U": loginFlag, "--proxy-user": loginFlag, "-b": passwordFlag}, attached: "-u", joins: "sSkLvfiIgGN"},
		"sshpass":   {flags: dashP.flags, attached: "-p"},
		"redis-cli": {flags: map[string]flag{"-a": passwordFlag}},
		"sqlplus":   oracleTool, "sqlldr": oracleTool, "expdp": oracleTool, "impdp": oracleTool, "rman": oracleTool, "dgmgrl": oracleTool,
		"sqlcmd": {flags: map[string]flag{"-P": passwordFlag}, attached: "-P"},
	}
)

// flag says what follows an argument of a program, which is nil if it is not known.
func (p *program) flag(argument string) flag {
	switch {
	case !strings.HasPrefix(argument, "-") || strings.HasPrefix(argument, "--no-") || strings.ContainsAny(argument, "= "):
		return 0
	case isSecretName(argument) || argument == "--pass" || argument == "--pwd" || argument == "--requirepass":
		return passwordFlag
	case p == nil:
		return 0
	}
	return cmp.Or(p.flags["-"+strings.TrimLeft(argument[1:], p.joins)], p.first.flag(argument))
}
