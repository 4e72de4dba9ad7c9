package test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tracefold/internal/testenv"
)

var screenshots = flag.String("screenshots", "", "a directory for pictures of the pages that the browser tests visit")

// patience is how long a page may take to show something. It is no promise of speed.
const patience = 2 * time.Minute

// browser is a tab of headless Chromium, whose scrollbars take up room. An exception, or a breach of the
// page's security policy, fails the test.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func newBrowser(t *testing.T) *browser {
	path := testenv.Program(t, "chromium")
	options := []chromedp.ExecAllocatorOption{chromedp.ExecPath(path), chromedp.WindowSize(1440, 1000), chromedp.StartTimeout(patience)}
	for _, name := range []string{
		"headless", "disable-gpu", "disable-quic", "no-first-run", "disable-background-networking", "disable-component-update", "disable-sync",
		"disable-dev-shm-usage",
	} {
		options = append(options, chromedp.Flag(name, true))
	}
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox)
	}
	allocator, stop := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(allocator)
	if err := chromedp.Do(ctx); err != nil {
		stop()
		t.Fatal(err)
	}
	messages, done := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(done)
		for m, err := range messages {
			if err != nil {
				return
			}
			if m.IsException() || m.Source == "security" {
				t.Errorf("the page says: %s", m)
			}
		}
	}()
	t.Cleanup(func() { closeTab(); stop(); <-done })
	return &browser{t, ctx}
}

func act[T any](b *browser, what string, a chromedp.Action[T]) T {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, patience+time.Second)
	defer cancel()
	v, err := chromedp.Run(ctx, a)
	// On a busy machine, a script can be sent to a page that has just been replaced. It has then not begun to run.
	for err != nil && strings.Contains(err.Error(), "Cannot find context with specified id") && ctx.Err() == nil {
		v, err = chromedp.Run(ctx, a)
	}
	if err != nil {
		page, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string](`location.href + "\n" + document.body.innerText`))
		b.t.Fatalf("%s: %v\n%s", what, err, page)
	}
	return v
}

// script formats JavaScript, with each %s as a literal.
func script(format string, args ...string) string {
	literals := make([]any, len(args))
	for i, arg := range args {
		literals[i], _ = json.Marshal(arg) // a string
	}
	return fmt.Sprintf(format, literals...)
}

func (b *browser) open(url string) {
	b.t.Helper()
	act(b, "open "+url, chromedp.Navigate(url))
}

func (b *browser) until(expression string) string {
	b.t.Helper()
	return act(b, expression, chromedp.Poll[string](expression, chromedp.WithPollingInterval(50*time.Millisecond), chromedp.WithPollingTimeout(patience)))
}

const settled = `!document.querySelector("[aria-busy=true]")`

// text waits until the page has its answers, and returns the text of the first element that a selector finds.
func (b *browser) text(selector string) string {
	b.t.Helper()
	return b.until(script(settled+` && document.querySelector(%s)?.textContent`, selector))
}

// sees requires some texts in the first element that a selector finds.
func (b *browser) sees(selector string, texts ...string) {
	b.t.Helper()
	got := b.text(selector)
	for _, want := range texts {
		if !strings.Contains(got, want) {
			b.t.Errorf("%s shows %q, want %q", selector, got, want)
		}
	}
}

// lacks is the opposite of sees.
func (b *browser) lacks(selector string, texts ...string) {
	b.t.Helper()
	got := b.text(selector)
	for _, text := range texts {
		if strings.Contains(got, text) {
			b.t.Errorf("%s shows %q in %q", selector, text, got)
		}
	}
}

func (b *browser) resize(width, height int64) {
	b.t.Helper()
	act(b, "resize", chromedp.EmulateViewport(width, height))
}

// awaits is sees, for a live page that may not show the text yet.
func (b *browser) awaits(selector, text string) {
	b.t.Helper()
	b.until(script(`document.querySelector(%s)?.textContent.includes(%s) && "yes"`, selector, text))
}

func (b *browser) count(selector string) int {
	b.t.Helper()
	b.text("main")
	return act(b, "count "+selector, chromedp.Evaluate[int](script(`document.querySelectorAll(%s).length`, selector)))
}

// click clicks the first element that a selector finds and that has some text.
func (b *browser) click(selector, text string) {
	b.t.Helper()
	b.until(script(settled+` && [...document.querySelectorAll(%s)].filter((e) => e.textContent.includes(%s)).slice(0, 1)
		.map((e) => { e.click(); return "clicked" })[0]`, selector, text))
}

// search types into the search box, and presses Enter.
func (b *browser) search(text, offered string) {
	b.t.Helper()
	act(b, "type "+text, chromedp.SendKeys(chromedp.CSS("#search"), text))
	b.awaits(".search .selected", offered)
	act(b, "press Enter", chromedp.KeyEvent("\r"))
}

func (b *browser) picture(name string) {
	b.t.Helper()
	if *screenshots == "" {
		return
	}
	b.text("main")
	time.Sleep(500 * time.Millisecond) // for charts to be drawn
	if err := os.WriteFile(filepath.Join(*screenshots, name+".png"), act(b, "screenshot", chromedp.FullScreenshot(100)), 0o644); err != nil {
		b.t.Error(err)
	}
}
