package stacks

import (
	"regexp"
	"strings"

	"tracefold/internal/span/redact"
)

// Frames hold more than the names of code. py-spy makes one of each process's command line, several profilers make one of
// each thread's name, and a script's file can be a URL. So names and files lose their credentials before a profile is stored.
// They do so again as they are counted and shown, for what releases up to 0ab53f81 stored.

// processFrame starts py-spy's frame for a process, which goes on with its id, a colon, and its command line in quotes.
const processFrame = "process "

// withoutCredentials blanks a function's name or file.
func withoutCredentials(text string) string {
	if strings.HasPrefix(text, processFrame) {
		head, command, _ := strings.Cut(text, `:"`)
		command, closed := strings.CutSuffix(command, `"`)
		if clean := redact.Text(command); clean != command {
			if closed {
				clean += `"`
			}
			return head + `:"` + clean
		}
	}
	if isPieceOfText(text) {
		return redact.Text(text)
	}
	return redact.Name.Redact(text)
}

// setting matches the start of "Password=x", and not Ruby's "password=" or C++'s "operator=(…)".
var setting = regexp.MustCompile(`^[\w ]+=[^ =(]`)

// isPieceOfText reports whether a frame is what a semicolon in folded text has cut off a command line or a thread's name.
func isPieceOfText(frame string) bool {
	return strings.HasPrefix(frame, " ") || strings.HasSuffix(frame, `"`) || strings.Contains(frame, " --") || strings.IndexByte(frame, '=') > 0 && setting.MatchString(frame)
}

// blanker blanks the texts of one profile, unless they are to stay as they were sent.
type blanker struct{ asSent, blanked bool }

func (b *blanker) blank(text string) string {
	if b.asSent {
		return text
	}
	clean := withoutCredentials(text)
	b.blanked = b.blanked || clean != text
	return clean
}

// compactBlanked reads a profile without its credentials. One that had any must keep the Fingerprint that earlier releases
// gave it, or its resend would count twice. So it is read again as it was sent, and its body gets the Content of that.
func compactBlanked(read func([]byte, Meta, *blanker) (Compacted, error), data []byte, meta Meta) (Compacted, error) {
	b := blanker{asSent: meta.TotalsOnly} // whose Body has no names
	c, err := read(data, meta, &b)
	if err != nil || !b.blanked {
		return c, err
	}
	meta.Spent = nil // the same work has just been within the limits
	asSent, err := read(data, meta, &blanker{asSent: true})
	if err != nil {
		return Compacted{}, err
	}
	c.AsSent = asSent.Body
	c.Body, err = withContent(c.Body, ContentOf(asSent.Body))
	return c, err
}
