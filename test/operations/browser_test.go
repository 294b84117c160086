package operations

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"
)

// browser is one tab of headless Chromium, driven through the DevTools protocol
// over a pair of pipes.
type browser struct {
	t        *testing.T
	commands *os.File
	replies  *os.File
	reader   *bufio.Reader
	session  string
	sent     int
	// complaints holds the page's exceptions, console output and failed requests.
	complaints []string
}

func findChromium(t *testing.T) string {
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	t.Fatal("this test needs chromium")
	return ""
}

func startBrowser(t *testing.T) *browser {
	command := exec.Command(findChromium(t), "--headless", "--remote-debugging-pipe", "--user-data-dir="+t.TempDir(),
		"--disable-background-networking", "--disable-component-update", "--no-first-run", "--no-proxy-server",
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--disable-gpu", "--hide-scrollbars")
	if os.Geteuid() == 0 {
		command.Args = append(command.Args, "--no-sandbox") // Chromium will not run as root with it
	}
	theirCommands, commands, errCommands := os.Pipe()
	replies, theirReplies, errReplies := os.Pipe()
	command.ExtraFiles = []*os.File{theirCommands, theirReplies}
	must(t, errors.Join(errCommands, errReplies, command.Start(), theirCommands.Close(), theirReplies.Close()))
	t.Cleanup(func() {
		commands.Close() // which ends it
		command.Wait()
		replies.Close()
	})
	b := &browser{t: t, commands: commands, replies: replies, reader: bufio.NewReader(replies)}
	tab := b.call("Target.createTarget", parameters{"url": "about:blank"})
	b.session = b.call("Target.attachToTarget", parameters{"targetId": tab.TargetID, "flatten": true}).SessionID
	b.call("Runtime.enable", nil)
	b.call("Log.enable", nil)
	b.call("Emulation.setDeviceMetricsOverride", parameters{"width": 1360, "height": 800, "deviceScaleFactor": 1.5, "mobile": false})
	return b
}

type parameters map[string]any

// result holds the fields that any of the methods in use returns.
type result struct {
	TargetID, SessionID string
	Result              struct{ Value any }
}

func (b *browser) call(method string, p parameters) result {
	b.t.Helper()
	b.sent++
	request, err := json.Marshal(struct {
		ID      int        `json:"id"`
		Method  string     `json:"method"`
		Params  parameters `json:"params,omitempty"`
		Session string     `json:"sessionId,omitempty"`
	}{b.sent, method, p, b.session})
	must(b.t, err)
	_, err = b.commands.Write(append(request, 0))
	must(b.t, errors.Join(err, b.replies.SetReadDeadline(time.Now().Add(patience))))
	for {
		text, err := b.reader.ReadBytes(0)
		must(b.t, err)
		var message struct {
			ID     int
			Method string
			Error  any
			Result result
		}
		must(b.t, json.Unmarshal(text[:len(text)-1], &message))
		switch {
		case message.Error != nil:
			b.t.Fatalf("%s: %v", method, message.Error)
		case message.ID == b.sent:
			return message.Result
		case message.Method == "Runtime.exceptionThrown" || message.Method == "Runtime.consoleAPICalled" || message.Method == "Log.entryAdded":
			b.complaints = append(b.complaints, string(text))
		}
	}
}

func (b *browser) evaluate(script string) any {
	b.t.Helper()
	return b.call("Runtime.evaluate", parameters{"expression": script, "returnByValue": true}).Result.Value
}

// await waits until the text of the element that a selector names matches a pattern.
func (b *browser) await(selector, pattern string) {
	b.t.Helper()
	eventually(b.t, func() error {
		text := fmt.Sprintf("document.querySelector(%q)?.textContent", selector)
		if b.evaluate(fmt.Sprintf("new RegExp(%q).test(%s)", pattern, text)) != true {
			return fmt.Errorf("%s says %q, want %q; the page's complaints: %s", selector, b.evaluate(text), pattern, b.complaints)
		}
		return nil
	})
}

func (b *browser) click(selector string) {
	b.t.Helper()
	b.await(selector, "^(?!undefined)")
	b.evaluate(fmt.Sprintf("document.querySelector(%q).click()", selector))
}
