package stacks

import (
	"errors"
	"regexp"
	"strings"

	"tracefold/internal/base/reuse"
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

// blanker blanks the texts of one profile. Nearly no profile has a credential, so the first reading leaves
// them as they were sent, and only finds out whether any has one, which can be done for many texts at once.
type blanker struct {
	mode  blanking
	texts redact.Texts // that have not been looked at yet
	found bool
}

type blanking int

const (
	onlyLook blanking = iota
	leaveAlone
	blankAll
)

var blankers reuse.Pool[blanker]

func (b *blanker) blank(text string) string {
	const batch = 8 << 10 // bytes, which stay in the nearest cache
	switch {
	case b.mode == blankAll:
		return withoutCredentials(text)
	case b.mode == leaveAlone || b.found:
	case len(text) > batch || strings.HasPrefix(text, processFrame): // of which only a part is searched
		b.found = hasCredential(text)
	default:
		if b.texts.Add(text); b.texts.Bytes() > batch {
			b.look()
		}
	}
	return text
}

func (b *blanker) look() bool {
	b.found = b.found || b.texts.Any(hasCredential)
	b.texts.Reset()
	return b.found
}

func hasCredential(text string) bool { return withoutCredentials(text) != text }

// compactBlanked reads a profile without its credentials. One that had any must keep the Fingerprint that earlier releases
// gave it, or its resend would count twice. So its body gets the Content of the profile as it was sent.
func compactBlanked(read func([]byte, Meta, *blanker) (Compacted, error), data []byte, meta Meta) (Compacted, error) {
	b := blankers.Get()
	defer blankers.Put(b)
	if b.mode, b.found = onlyLook, false; meta.TotalsOnly { // whose Body has no names
		b.mode = leaveAlone
	}
	asSent, err := read(data, meta, b)
	if !b.look() || err != nil && !errors.Is(err, ErrUnknownTypes) { // which names them
		return asSent, err
	}
	b.mode, meta.Spent, meta.WantsAsSent = blankAll, nil, nil // the same work has just been within the limits
	c, err := read(data, meta, b)
	if err != nil {
		return Compacted{}, err
	}
	c.AsSent = asSent.AsSent
	c.Body, err = withContent(c.Body, ContentOf(asSent.Body))
	return c, err
}
