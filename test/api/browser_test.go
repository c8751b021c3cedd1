package api_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

const browserTimeout = time.Minute

// browser controls one page of headless Chromium through the DevTools protocol, on a pair of pipes.
type browser struct {
	t                   *testing.T
	commands, responses *os.File
	reader              *bufio.Reader
	sessionID           string
	lastID              int
	// problems collects uncaught exceptions and violations of the content security policy.
	problems []string
	// operatorToken and readerToken are set for a simulated fleet.
	operatorToken, readerToken string
	// onEvent, if set, receives each event with its request ID, if any.
	onEvent func(method, requestID string)
}

type fields map[string]any

func startBrowser(t *testing.T) *browser {
	program := harness.RequireProgram(t, "chromium")
	// Child processes may still write to the profile after the kill, which would fail t.TempDir.
	profile, err := os.MkdirTemp("", "chromium")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(profile) })
	command := exec.Command(program, "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
		"--remote-debugging-pipe", "--user-data-dir="+profile, "--window-size=1400,1000")
	if os.Geteuid() == 0 {
		command.Args = append(command.Args, "--no-sandbox")
	}
	input, commands, inputErr := os.Pipe()
	responses, output, outputErr := os.Pipe()
	require.NoError(t, errors.Join(inputErr, outputErr))
	t.Cleanup(func() { _, _ = commands.Close(), responses.Close() })
	command.ExtraFiles = []*os.File{input, output}
	startProgram(t, command)
	require.NoError(t, errors.Join(input.Close(), output.Close()))

	b := &browser{t: t, commands: commands, responses: responses, reader: bufio.NewReader(responses)}
	target := decodeJSON[struct{ TargetID string }](t, b.call("Target.createTarget", fields{"url": "about:blank"}))
	b.sessionID = decodeJSON[struct{ SessionID string }](t, b.call("Target.attachToTarget", fields{"targetId": target.TargetID, "flatten": true})).SessionID
	b.call("Runtime.enable", fields{})
	b.call("Log.enable", fields{})
	return b
}

// send starts a command and returns its ID.
func (b *browser) send(method string, parameters fields) int {
	b.t.Helper()
	b.lastID++
	command := fields{"id": b.lastID, "method": method, "params": parameters}
	if b.sessionID != "" {
		command["sessionId"] = b.sessionID
	}
	encoded, err := json.Marshal(command)
	require.NoError(b.t, err)
	_, err = b.commands.Write(append(encoded, 0))
	require.NoError(b.t, errors.Join(err, b.responses.SetReadDeadline(time.Now().Add(browserTimeout))))
	return b.lastID
}

// call returns the result of a command as JSON.
func (b *browser) call(method string, parameters fields) string {
	b.t.Helper()
	id := b.send(method, parameters)
	for {
		text, err := b.reader.ReadString(0)
		require.NoError(b.t, err)
		message := decodeJSON[struct {
			ID                    int
			Method                string
			Params, Result, Error json.RawMessage
		}](b.t, text[:len(text)-1])
		switch {
		case message.Error != nil:
			b.t.Fatalf("%s: %s", method, message.Error)
		case message.ID == id:
			return string(message.Result)
		case message.Method == "Runtime.exceptionThrown", message.Method == "Log.entryAdded" && bytes.Contains(message.Params, []byte(`"source":"security"`)):
			b.problems = append(b.problems, string(message.Params))
		case b.onEvent != nil && message.Params != nil:
			b.onEvent(message.Method, decodeJSON[struct{ RequestID string }](b.t, string(message.Params)).RequestID)
		}
	}
}

// evaluate returns the value of a JavaScript expression as a string; empty if it throws.
func (b *browser) evaluate(expression string) string {
	b.t.Helper()
	response := b.call("Runtime.evaluate", fields{"expression": "String(" + expression + ")"})
	return decodeJSON[struct{ Result struct{ Value string } }](b.t, response).Result.Value
}

// waitForValue waits until a JavaScript expression, converted to a string, equals expected.
func (b *browser) waitForValue(expression string, expected any) {
	b.t.Helper()
	harness.WaitUntil(b.t, expression, func() error {
		if actual := b.evaluate(expression); actual != fmt.Sprint(expected) {
			return fmt.Errorf("result is %q, expected %v; problems: %v", actual, expected, b.problems)
		}
		return nil
	})
}

func (b *browser) waitForCount(selector string, expected int) {
	b.t.Helper()
	b.waitForValue(fmt.Sprintf("document.querySelectorAll(%q).length", selector), expected)
}

func (b *browser) waitForText(selector, expected string) {
	b.t.Helper()
	b.waitForValue(fmt.Sprintf("[...document.querySelectorAll(%q)].map((element) => element.textContent).find((text) => text.includes(%q)) !== undefined", selector, expected), true)
}

// submitName types into the dashboard's form and presses Enter.
func (b *browser) submitName(name string) {
	b.call("Runtime.evaluate", fields{"expression": `document.getElementById("name").focus(); document.getElementById("name").select()`})
	b.call("Input.insertText", fields{"text": name})
	b.call("Input.dispatchKeyEvent", fields{"type": "keyDown", "key": "Enter", "text": "\r", "windowsVirtualKeyCode": 13})
}

func (b *browser) expectNoProblems() {
	b.t.Helper()
	if len(b.problems) > 0 {
		b.t.Errorf("the browser reported %q, expected no problem", b.problems)
	}
}
