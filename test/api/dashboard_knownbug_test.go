//go:build knownbugs

package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/httpapi/apitest"
)

func TestKnownBugN644EscapeDoesNotCloseAConfirmation(t *testing.T) {
	page := openSimulatedFleet(t, 5, &apitest.Fleet{})
	page.openView("overview")
	page.evaluate(`import(location.origin + "/assets/actions.js").then(({ runAction }) =>
		runAction({ title: "Read", lines: [], method: "GET", path: "api/v1/servers" }))`)
	page.waitForCount("#action[open]", 1)
	// A page may keep a dialog open only after an input of the user, such as the click that opens it.
	page.call("Runtime.evaluate", fields{"userGesture": true, "expression": `addEventListener("keyup", () => { window.isKeyReleased = true; })`})
	for _, eventType := range []string{"rawKeyDown", "keyUp"} {
		page.call("Input.dispatchKeyEvent", fields{"type": eventType, "key": "Escape", "code": "Escape", "windowsVirtualKeyCode": 27})
	}
	page.waitForValue("window.isKeyReleased", true)
	require.Equal(t, "false", page.evaluate(`document.getElementById("action").open`), "N644: the dialog is open after Escape")
}
